package witness

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/lab/record"
)

const ms = time.Millisecond

func orderFor(hosts int, watch ...int) Order {
	o := Order{Token: 7, Watch: watch, MinStall: 30 * ms}
	for i := range hosts {
		o.Peers = append(o.Peers, Peer{Host: fmt.Sprint("h", i)})
	}
	return o
}

// pingFor runs a pinger for 2 s, a millisecond at a time. Trip gives a ping's round trip, or 0 if it is lost.
func pingFor(o Order, frozen func(now time.Duration) bool, trip func(to int, now time.Duration) time.Duration) (r Report, sent map[int]int) {
	var now time.Duration
	echoes, sent := map[time.Duration][]uint64{}, map[int]int{}
	p := newPinger(o, 0, func(to int, number uint64) {
		sent[to]++
		if took := trip(to, now); took > 0 {
			echoes[now+took] = append(echoes[now+took], number)
		}
	})
	var arrived []uint64
	for ; now < 2*time.Second; now += ms {
		arrived = append(arrived, echoes[now]...)
		if frozen != nil && frozen(now) {
			continue
		}
		for _, number := range arrived {
			p.echoed(number, now)
		}
		arrived = nil
		p.advance(now)
	}
	return p.take(now), sent
}

func quick(int, time.Duration) time.Duration { return ms }

func TestItsCostDoesNotGrowWithTheHosts(t *testing.T) {
	r, sent := pingFor(orderFor(140), nil, quick)
	for to := 1; to < 140; to++ {
		if sent[to] < 3 || sent[to] > 4 {
			t.Errorf("%d pings went to witness %d", sent[to], to)
		}
	}
	if r.Counts != (Counts{Trips: 500}) || sent[0] > 0 || len(r.Stalls) > 0 {
		t.Errorf("got %+v, and %d pings to itself", r, sent[0])
	}
}

func TestWatchedPathsGetExtraPingsWithinABudget(t *testing.T) {
	for hosts, want := range map[int]int{6: 100 + 63, 201: 3 + 10} {
		if r, sent := pingFor(orderFor(hosts, 1, 2, 3), nil, quick); sent[2] != want || r.Counts.Trips != 500 {
			t.Errorf("among %d hosts, a watched one got %d pings, want %d; %d were counted", hosts, sent[2], want, r.Counts.Trips)
		}
	}
}

func TestAStalledHostCountsThePingsThatItMissed(t *testing.T) {
	r, _ := pingFor(orderFor(1), func(now time.Duration) bool { return now >= 100*ms && now < 200*ms }, quick)
	if want := (Counts{Trips: 500, Over: [...]uint64{24, 23, 21, 16, 11}}); r.Counts != want {
		t.Errorf("got %+v, want %+v", r.Counts, want)
	}
	if want := []record.Stall{{At: 100 * ms, Until: 200 * ms, Host: "h0"}}; !slices.Equal(r.Stalls, want) {
		t.Errorf("got %+v, want %+v", r.Stalls, want)
	}
}

func TestStallsOfPaths(t *testing.T) {
	for name, c := range map[string]struct {
		to          int
		from, until time.Duration
		lost        bool
		want        []record.Stall
	}{
		"held up":         {1, 100 * ms, 200 * ms, false, []record.Stall{{At: 104 * ms, Until: 200 * ms, Host: "h0", Peer: "h1"}}},
		"held up briefly": {1, 100 * ms, 129 * ms, false, nil},
		"dropped":         {1, 100 * ms, 200 * ms, true, []record.Stall{{At: 104 * ms, Until: 192 * ms, Host: "h0", Peer: "h1"}}},
		"one packet lost": {1, 104 * ms, 105 * ms, true, nil},
		"not watched":     {2, 100 * ms, 200 * ms, false, nil},
	} {
		r, _ := pingFor(orderFor(3, 1), nil, func(to int, now time.Duration) time.Duration {
			switch {
			case to != c.to || now < c.from || now >= c.until:
				return ms
			case c.lost:
				return 0
			}
			return c.until - now
		})
		if !slices.Equal(r.Stalls, c.want) || r.Counts.Trips != 500 || r.Counts.Lost > r.Counts.Over[len(Bounds)-1] {
			t.Errorf("%s: got %+v", name, r)
		}
	}
}

func TestWitnessesEchoOnlyEachOther(t *testing.T) {
	o := orderFor(3)
	var conns []*net.UDPConn
	for i := range o.Peers {
		conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		conns, o.Peers[i].Addr = append(conns, conn), conn.LocalAddr().String()
	}
	began, reports, ended := time.Now(), make(chan Report, 100), make(chan error)
	for i, conn := range conns {
		own := o
		own.Self = i
		if i == 2 {
			own.Token++ // of another run
		}
		go func() {
			ended <- Run(conn, own, func() time.Duration { return time.Since(began) }, func(r Report) {
				if i == 0 {
					reports <- r
				}
			})
		}()
	}
	if _, err := conns[1].WriteTo([]byte("junk"), conns[0].LocalAddr()); err != nil {
		t.Error(err)
	}
	var sum Counts
	for sum.Trips < 150 {
		r := <-reports
		sum.Add(&r.Counts)
	}
	if sum.Lost == 0 || sum.Lost == sum.Trips {
		t.Errorf("got %+v, want about half to be lost", sum)
	}
	for _, conn := range conns {
		_ = conn.Close()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}
}

func TestBadOrdersAreRefused(t *testing.T) {
	for _, o := range []Order{orderFor(0), orderFor(2, 2), orderFor(2, -1), {Peers: []Peer{{}}}} {
		if o.Check() == nil {
			t.Errorf("%+v was taken", o)
		}
	}
}

func TestACoreThatOthersUseIsNoShield(t *testing.T) {
	var usable unix.CPUSet
	if err := unix.SchedGetaffinity(0, &usable); err != nil {
		t.Fatal(err)
	}
	core := 0
	for !usable.IsSet(core) {
		core++
	}
	if moveTo(core) == nil {
		t.Errorf("core %d was taken as the witness's own", core)
	}
}
