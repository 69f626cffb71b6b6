package dispatch_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/cut"
	"larkspur/lab/hollow"
	"larkspur/lab/long"
	"larkspur/lab/machine"
)

var zoneNames = [3]string{"a", "b", "c"}

// zonedRig has its dispatchers in three zones in turn.
type zonedRig struct {
	*rig
	zoneOf  map[string]string // by dispatcher
	callers []*caller
}

// caller sends Poisson load of 200 products a query.
type caller struct {
	zone    string
	router  *route.Router
	qps     float64
	sender  uint32   // as in route.Query
	targets []uint64 // that it takes in turn
	counted
}

// counted has a caller's queries, and what else its router has read.
type counted struct {
	sent, inTime, left int // left counts those that the router sent out of its zone
	byCell             map[string]int
	pings, pingBytes   int // of the answers
}

func (o *counted) share(n int) float64 { return float64(n) / float64(o.sent) }

func newZonedCells(t *testing.T, cells int) *zonedRig {
	t.Helper()
	r := &zonedRig{rig: newCells(t, 1), zoneOf: map[string]string{}}
	for i := range cells {
		name, zone := fmt.Sprint("d", i), zoneNames[i%len(zoneNames)]
		options := dispatch.Options{Listen: name, Zone: zone, Controllers: []string{"127.0.0.1:7000"}, CheckFormat: hollow.CheckFormat}
		d, err := dispatch.New(r.start(node.Dispatcher, name), options)
		must(t, err)
		r.dispatchers[name], r.zoneOf[name] = d, zone
		r.snapshot.Membership.Dispatchers = append(r.snapshot.Membership.Dispatchers, config.Dispatcher{Name: name, Addr: d.Addr(), Zone: zone})
	}
	r.world.RunFor(500 * ms)
	return r
}

// zoneLimit is the queries a second that a zone of newZones can score.
const zoneLimit = 2 * 5 * 4 * 65.6

// newZones has two cells in each zone, and one caller there: a Go client, or the gateway of the zone's first dispatcher.
func newZones(t *testing.T, gateways bool) *zonedRig {
	t.Helper()
	r := newZonedCells(t, 6)
	for seat := range 30 {
		r.addMachine(*r.snapshot.Catalog.Type("mid"), seat)
	}
	for i, zone := range zoneNames {
		if home := r.snapshot.Membership.Dispatchers[i]; gateways {
			r.addCaller(r.nodes[home.Name], zone, route.Options{Seeds: []string{home.Addr}, Home: home.Addr})
		} else {
			r.addClient(zone)
		}
	}
	r.world.RunFor(time.Second)
	return r
}

func (r *zonedRig) addClient(zone string) *caller {
	env := r.start(node.Client, fmt.Sprint("client", len(r.callers)))
	return r.addCaller(env, zone, route.Options{Seeds: []string{r.dispatchers["d0"].Addr()}, Zone: zone})
}

func (r *zonedRig) addCaller(env node.Env, zone string, o route.Options) *caller {
	c := &caller{zone: zone, targets: []uint64{0}, counted: counted{byCell: map[string]int{}}}
	var dues []time.Duration
	o.Done = func(res *route.Result) {
		c.sent++
		c.byCell[res.Dispatcher]++
		if res.Outcome == wire.Predicted && env.Now()-dues[res.Handle] <= deadline {
			c.inTime++
		}
		if r.zoneOf[res.Dispatcher] != zone {
			c.left++
		}
	}
	c.router = route.New(meteredEnv{env, c}, o)
	var next node.Timer
	next = env.NewTimer(func() {
		if c.qps == 0 {
			next.Set(env.Now() + 10*ms)
			return
		}
		dues = append(dues, env.Now())
		c.router.Send(&route.Query{
			Handle: uint64(len(dues) - 1), Key: env.Rand().Uint64(), Due: env.Now(), Deadline: deadline, Reserved: o.Home != "",
			ModelVersion: c.targets[len(dues)%len(c.targets)], Rows: wire.Rows{Count: 200}, Sender: c.sender,
		})
		next.Set(env.Now() + time.Duration(env.Rand().ExpFloat64()/c.qps*float64(time.Second)))
	})
	next.Set(env.Now())
	r.callers = append(r.callers, c)
	return c
}

// meteredEnv counts the answers to a caller's pings.
type meteredEnv struct {
	node.Env
	caller *caller
}

func (e meteredEnv) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	return e.Env.Dial(addr, role, meteredHandler{h, e.caller})
}

type meteredHandler struct {
	node.Handler
	caller *caller
}

func (h meteredHandler) Frame(c node.Conn, kind byte, body []byte) {
	if kind == wire.KindStatus {
		h.caller.pings++
	}
	if kind != wire.KindReply && kind != wire.KindWon {
		h.caller.pingBytes += len(body)
	}
	h.Handler.Frame(c, kind, body)
}

// load gives each caller a multiple of a zone's limit, and counts outcomes for a while.
func (r *zonedRig) load(span time.Duration, loads ...float64) {
	for i, load := range loads {
		r.callers[i].qps = load * zoneLimit
	}
	for _, c := range r.callers {
		c.counted = counted{byCell: map[string]int{}}
	}
	r.world.RunFor(span)
}

// origins adds up the dispatchers' latest summaries.
func (r *zonedRig) origins() map[string]config.ZoneLoad {
	all := map[string]config.ZoneLoad{}
	for _, s := range r.summaries {
		for _, z := range s.Zones {
			sum := all[z.Zone]
			all[z.Zone] = config.ZoneLoad{Queries: sum.Queries + z.Queries, Products: sum.Products + z.Products, Crossed: sum.Crossed + z.Crossed}
		}
	}
	return all
}

func eachKindOfCaller(t *testing.T, test func(*testing.T, *zonedRig)) {
	for name, gateways := range map[string]bool{"Go clients": false, "gateways": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newZones(t, gateways))
		})
	}
}

// expect checks that every caller has 99% in time, and that about the given shares of their queries have left their zones.
func (r *zonedRig) expect(when string, left ...float64) {
	r.t.Helper()
	for i, want := range left {
		if c := r.callers[i]; c.share(c.inTime) < 0.99 || math.Abs(c.share(c.left)-want) > want/10 {
			r.t.Errorf("%s, zone %s has %.4f in time, and %.3f left it, not %.3f", when, c.zone, c.share(c.inTime), c.share(c.left), want)
		}
	}
}

func TestAZoneSpillsJustItsExcessWhileItHasOne(t *testing.T) {
	eachKindOfCaller(t, func(t *testing.T, r *zonedRig) {
		r.load(2*time.Second, 0.85, 0.85, 0.2)
		r.load(time.Second)
		r.expect("with room", 0, 0, 0)
		r.load(3*time.Second, 1.5, 0.85, 0.2)
		if a := r.callers[0]; a.share(a.inTime) < 0.995 {
			t.Errorf("as its load steps up, zone a has %.4f in time", a.share(a.inTime))
		}
		r.load(2 * time.Second)
		r.expect("at 1.5 times its limit", 1./3, 0, 0)
		var a, b config.ZoneLoad
		for range 40 { // one summary's ratio has a deviation of 0.1
			r.load(uplink.SummaryEvery)
			for zone, sum := range map[string]*config.ZoneLoad{"a": &a, "b": &b} {
				z := r.origins()[zone]
				sum.Queries, sum.Products, sum.Crossed = sum.Queries+z.Queries, sum.Products+z.Products, sum.Crossed+z.Crossed
			}
		}
		ratio, crossed := float64(a.Queries)/float64(b.Queries), float64(a.Crossed)/float64(a.Products)
		if math.Abs(ratio-1.5/0.85) > 0.06 || math.Abs(crossed-1./3) > 0.07 || b.Crossed > 0 {
			t.Errorf("the summaries say %+v and %+v", a, b)
		}
		r.load(4*time.Second, 0.85, 0.85, 0.2)
		r.load(time.Second)
		r.expect("afterwards", 0, 0, 0)
	})
}

func TestAPoolThatIsShortIsEquallyShortInEveryZone(t *testing.T) {
	eachKindOfCaller(t, func(t *testing.T, r *zonedRig) {
		r.load(3*time.Second, 2.6, 1.2, 0.7)
		r.load(2 * time.Second)
		byCell, all := map[string]int{}, 0
		for _, c := range r.callers {
			all += c.sent
			for cell, n := range c.byCell {
				byCell[cell] += n
			}
		}
		for cell := range r.zoneOf {
			if got := float64(byCell[cell]*len(r.zoneOf)) / float64(all); math.Abs(got-1) > 0.05 {
				t.Errorf("%s got %.3f of its share", cell, got)
			}
		}
	})
}

func TestASilentZoneCostsTheOthersNothing(t *testing.T) {
	eachKindOfCaller(t, func(t *testing.T, r *zonedRig) {
		r.load(time.Second, 0.85, 0.85, 0)
		for _, name := range []string{"d2", "d5", "r2"} {
			r.nodes[name].Cut(cut.Rule{ID: 1})
		}
		r.load(4 * time.Second)
		for _, c := range r.callers[:2] {
			if c.inTime != c.sent || c.left > 0 {
				t.Errorf("of zone %s's %d queries, %d were in time, and %d left it", c.zone, c.sent, c.inTime, c.left)
			}
		}
	})
}

func TestAClientWhoseZoneHasNoCellUsesTheOthers(t *testing.T) {
	r := newZones(t, false)
	r.addClient("d")
	r.world.RunFor(time.Second)
	r.nodes["d0"].Kill()
	r.nodes["d3"].Kill()
	r.world.RunFor(time.Second)
	r.load(2*time.Second, 1, 0.3, 0.3, 0.5)
	r.expect("without zone a's cells", 1, 0, 0, 1)
}

// The tenant sends 1.1 times its zone's limit, which is within its half of the pool.
func TestATenantInOneZoneGetsItsShareOfAFloodedPool(t *testing.T) {
	r := newZones(t, true)
	s := &r.snapshot
	s.Tenants, s.RatedPart = config.Tenants{{Name: config.DefaultTenant}, {Name: "web", Weight: 1}, {Name: "bulk", Weight: 1}}, 0.9
	s.Workload.Classes = []catalog.Class{{Share: 1, Deadline: deadline, Sizes: []catalog.Size{{Products: 200, Weight: 1}}}}
	s.Tenants[1].Issue("web")
	s.Tenants[2].Issue("bulk")
	r.publishToAll()
	for _, c := range r.callers {
		c.sender = s.Tenants[2].Sender()
	}
	home := r.dispatchers["d3"].Addr()
	web := r.addCaller(r.nodes["d3"], "a", route.Options{Seeds: []string{home}, Home: home})
	web.sender = s.Tenants[1].Sender()
	r.world.RunFor(time.Second)
	r.load(time.Second, 0, 0, 0, 1.1)
	r.load(10*time.Second, 2, 2, 2) // one window of promise 2
	if b := r.origins()["b"]; web.share(web.inTime) < 0.99 || b.Crossed > b.Products/20 {
		t.Errorf("it has %.4f in time, and of the flood's %d products in zone b, %d crossed", web.share(web.inTime), b.Products, b.Crossed)
	}
}

// addModels lists models that each have one machine in each of some cells, and returns their targets.
func (r *zonedRig) addModels(models int, cellsOf func(model int) int) (targets []uint64) {
	s, kind := &r.snapshot, *r.snapshot.Catalog.Type("mid")
	s.Membership.Version++
	s.Catalog.Types, s.Membership.Layouts, s.RatedQPS = nil, map[string]config.Layout{}, 1
	for i := range models {
		name := fmt.Sprint("m", i)
		tagged := kind
		tagged.Name = catalog.Tagged(kind.Name, name+"/1")
		s.Catalog.Types = append(s.Catalog.Types, tagged)
		s.Models = append(s.Models, config.Model{Name: name, Workload: &s.Workload, Versions: []config.ModelVersion{{Version: "1", Tag: name + "/1", Weight: config.WholeWeight}}})
		s.Membership.Layouts[name+"/1"] = config.Layout{Slot: i, Cells: cellsOf(i)}
		targets = append(targets, wire.Target(name, ""))
	}
	r.publishToAll()
	r.world.RunFor(100 * ms)
	for i := range models {
		for seat := range cellsOf(i) {
			name := fmt.Sprint("m", i, "-", seat)
			runs := catalog.ModelID{Model: fmt.Sprint("m", i), Version: "1"}
			machine.New(r.start(node.Worker, name), machine.Spec{Name: name, Type: kind, Seat: seat, Membership: s.Membership, Runs: runs})
		}
	}
	r.world.RunFor(time.Second)
	return targets
}

func TestConnectionsAndPingsStaySmallAmongManyVersions(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newZonedCells(t, 69)
	targets := r.addModels(300, func(int) int { return 3 })
	one, all := r.addClient("a"), r.addClient("a")
	one.targets, all.targets = targets[7:8], targets
	r.world.RunFor(time.Second)
	r.load(2*time.Second, 0.01, 1)
	r.expect("at first", 0, 0)
	r.load(3 * time.Second)
	r.expect("later", 0, 0)
	for c, links := range map[*caller]int{one: config.MinSubset + 1, all: 69 / 3} {
		t.Logf("%d models: %d connections, and %d bytes for each of %d pings", len(c.targets), c.router.Live(), c.pingBytes/c.pings, c.pings)
		if c.router.Live() > links || c.pingBytes/c.pings > 300 {
			t.Errorf("a client of %d models should have %d connections, and 300 bytes for each ping", len(c.targets), links)
		}
	}
}
