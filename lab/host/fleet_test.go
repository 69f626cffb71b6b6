package host

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/lab/cloud"
	"larkspur/lab/cut"
	"larkspur/lab/machine"
	"larkspur/lab/virtual"
)

// yard is a cloud's fleet, with hosts that only note their orders.
type yard struct {
	*virtual.World
	t       *testing.T
	cloud   *virtual.Node
	fleet   *Fleet
	running map[string]bool
}

type notingHost struct {
	*virtual.Node
	machines map[string]bool
	notices  map[string]time.Duration
}

func newYard(t *testing.T) *yard {
	y := &yard{World: virtual.NewWorld(1), t: t, running: map[string]bool{}}
	y.startCloud()
	return y
}

func (y *yard) startCloud() {
	y.cloud = y.Start(node.Peer{Role: node.Cloud, Name: "cloud"})
	y.fleet = NewFleet(y.cloud, 1)
	y.fleet.Running = func(name string) bool { return y.running[name] }
	if _, err := y.cloud.Listen("cloud", y.fleet.Accept); err != nil {
		y.t.Fatal(err)
	}
}

func (y *yard) addHost(name string, cores float64) *notingHost { return y.addHostIn("", name, cores) }

func (y *yard) addHostIn(zone Zone, name string, cores float64) *notingHost {
	h := &notingHost{y.Start(node.Peer{Role: node.Host, Name: name}), map[string]bool{}, map[string]time.Duration{}}
	session := h.Rand().Uint64()
	(&tether{env: h.Node, addr: "cloud", role: node.Cloud, opened: func(c node.Conn) {
		node.SendJSON(c, kindJoin, joining{session, cores, zone, slices.Collect(maps.Keys(h.machines))})
	}, frame: func(_ byte, body []byte) {
		var orders []machine.Order
		if err := json.Unmarshal(body, &orders); err != nil {
			y.t.Fatal(err)
		}
		for _, o := range orders {
			switch {
			case o.Boot != nil:
				h.machines[o.Machine] = true
			case o.BootsIn > 0:
				h.notices[o.Machine] = o.BootsIn
			case o.Kill:
				delete(h.machines, o.Machine)
			default:
				h.notices[o.Machine] = *o.Warn
			}
		}
	}}).start()
	y.RunFor(time.Second)
	return h
}

// inCloud runs fn in the cloud's turn, and lets its orders arrive.
func (y *yard) inCloud(fn func()) {
	y.cloud.Post(fn)
	y.RunFor(time.Second)
}

func (y *yard) boot(names ...string) {
	y.inCloud(func() {
		for _, name := range names {
			y.running[name] = true
			y.fleet.Start(cloud.Machine{Name: name})
		}
	})
}

func (y *yard) release(name string) {
	delete(y.running, name)
	y.inCloud(func() { y.fleet.Kill(name) })
}

func (y *yard) expect(h *notingHost, want ...string) {
	y.t.Helper()
	if got := slices.Sorted(maps.Keys(h.machines)); !slices.Equal(got, want) {
		y.t.Errorf("host %s runs %v, want %v", h.Self().Name, got, want)
	}
}

func TestAMachineWaitsForAHostInItsZone(t *testing.T) {
	y := newYard(t)
	a := y.addHostIn("a", "first", 64)
	y.inCloud(func() {
		for name, zone := range map[string]string{"a1": "a", "b1": "b", "b2": "b"} {
			y.running[name] = true
			y.fleet.Start(cloud.Machine{Name: name, Type: catalog.Type{Zone: zone}})
		}
	})
	b := y.addHostIn("b", "second", 1)
	y.expect(a, "a1")
	y.expect(b, "b1", "b2")
}

func TestWorkersArePlacedByCores(t *testing.T) {
	y := newYard(t)
	small, large := y.addHost("small", 2), y.addHost("large", 6)
	var names []string
	for i := range 400 {
		names = append(names, fmt.Sprint("m", i))
	}
	y.boot(names...)
	if len(small.machines) != 100 || len(large.machines) != 300 {
		t.Errorf("%d and %d machines", len(small.machines), len(large.machines))
	}
}

func TestACellKeepsToAFewHosts(t *testing.T) {
	const cells, machines = 10, 2000
	for _, scatter := range []bool{false, true} {
		y, membership, hosts, cores := newYard(t), config.Membership{}, []*notingHost{}, 0.0
		y.fleet.Scatter = scatter
		for i := range cells {
			membership.Dispatchers = append(membership.Dispatchers, config.Dispatcher{Name: fmt.Sprint("d", i)})
		}
		for i := range 13 {
			hosts, cores = append(hosts, y.addHost(fmt.Sprint("h", i), float64(2+i%3))), cores+float64(2+i%3)
		}
		cellOf := map[string]string{}
		y.inCloud(func() {
			for seat := range machines {
				name := fmt.Sprint("m", seat)
				cellOf[name] = membership.Preference("", seat)[0].Name
				y.fleet.Start(cloud.Machine{Name: name, Seat: seat, Membership: membership})
			}
		})
		for i, h := range hosts {
			served := map[string]bool{}
			for name := range h.machines {
				served[cellOf[name]] = true
			}
			if share := float64(len(h.machines)) / machines * cores / float64(2+i%3); share < 0.97 || share > 1.03 || len(served) > 4 != scatter {
				t.Errorf("scatter %v: host %d has %.2f of its share, in %d cells", scatter, i, share, len(served))
			}
		}
	}
}

func TestAMachineBootsWhereItsProcessWasStarted(t *testing.T) {
	y := newYard(t)
	hosts := []*notingHost{y.addHost("a", 1), y.addHost("b", 1), y.addHost("c", 1)}
	var names []string
	y.inCloud(func() {
		for i := range 30 {
			names = append(names, fmt.Sprint("m", i))
			y.fleet.Note(cloud.Entry{Event: cloud.Rented, Name: names[i], Until: time.Minute})
		}
	})
	slices.Reverse(names)
	y.boot(names...)
	for _, h := range hosts {
		y.expect(h, slices.Sorted(maps.Keys(h.notices))...)
		if len(h.machines) != 10 {
			t.Errorf("%d machines", len(h.machines))
		}
	}
}

func TestAMachineWaitsForAHost(t *testing.T) {
	y := newYard(t)
	y.boot("kept", "released")
	y.release("released")
	y.expect(y.addHost("h", 1), "kept")
}

func TestARestartedCloudFindsItsMachinesAgain(t *testing.T) {
	y := newYard(t)
	h := y.addHost("h", 1)
	y.boot("a", "b", "c")
	y.cloud.Kill()
	y.RunFor(time.Second)
	y.expect(h, "a", "b", "c")

	y.startCloud()
	y.fleet.Warn("a", time.Minute)
	y.release("b")
	y.release("c")
	y.expect(h, "a")
	if left := h.notices["a"]; left <= 59*time.Second || left > time.Minute {
		t.Errorf("the notice has %v left", left)
	}
}

func TestAHostCatchesUpAfterAPartition(t *testing.T) {
	y := newYard(t)
	h := y.addHost("h", 1)
	y.boot("old")
	h.Cut(cut.Rule{ID: 1})
	y.boot("sent")
	y.release("old")
	y.RunFor(2 * silenceTimeout)
	other := y.addHost("other", 0.01)
	y.boot("later")
	h.Heal(1)
	y.RunFor(2 * silenceTimeout)
	y.expect(h, "sent")
	y.expect(other, "later")
}

func TestMachinesDieWithTheirHost(t *testing.T) {
	y := newYard(t)
	h := y.addHost("h", 1)
	y.boot("a")
	h.Kill()
	h = y.addHost("h", 1)
	y.boot("b")
	y.expect(h, "b")
}
