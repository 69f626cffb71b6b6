package registrar

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/long"
	"larkspur/lab/virtual"
)

const ms = time.Millisecond

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

// asked is one reservation, with true times.
type asked struct {
	key          uint64
	at, by, when time.Duration
	verdicts     []Verdict
	hold         Hold
	keeps        bool // its hold isn't released at the verdict
}

type cluster struct {
	*virtual.World
	t            failer
	addrs        []string
	registrars   []*virtual.Node
	nodes        []*virtual.Node
	reservers    []*Reserver
	reservations []*asked
	servers      []*Server
	replacements []*Server // of the first ones; see replaceBehindAPartition
	maxKeys      int
	names        map[[2]string]string     // see point
	epoch        time.Duration            // the true wall clock as it began
	clocks       map[string]time.Duration // see setClocks
	disks        []*fakeDisk              // nil for a registrar that has none
	led          func() []*Server         // those that the leader reaches
}

func newCluster(t failer, seed uint64, registrars, reservers int) *cluster {
	return newClusterOn(t, seed, make([]*fakeDisk, registrars), reservers)
}

func newClusterOn(t failer, seed uint64, disks []*fakeDisk, reservers int) *cluster {
	return newClusterAt(t, seed, disks, reservers, 0)
}

func newClusterAt(t failer, seed uint64, disks []*fakeDisk, reservers int, epoch time.Duration) *cluster {
	registrars := len(disks)
	c := &cluster{World: virtual.NewWorld(seed), t: t, registrars: make([]*virtual.Node, registrars), disks: disks}
	c.servers, c.names = make([]*Server, registrars), map[[2]string]string{}
	c.epoch, c.clocks = epoch, map[string]time.Duration{}
	for i := range registrars {
		c.addrs = append(c.addrs, fmt.Sprint("registrar-", i))
		c.start(i, true)
	}
	for i := range reservers {
		c.join(node.Peer{Role: node.Dispatcher, Name: fmt.Sprint("dispatcher-", i)})
	}
	if disks[0] != nil {
		c.led = c.running
		c.lead(map[uint64]config.Handover{})
	}
	c.RunFor(10 * ms)
	return c
}

func (c *cluster) start(i int, fresh bool) *Server {
	c.registrars[i] = c.Start(node.Peer{Role: node.Registrar, Name: c.addrs[i]})
	o := Options{Listen: c.addrs[i], Fresh: fresh, MaxKeys: c.maxKeys}
	if c.disks[i] != nil {
		o.Disk, o.Host, o.Boot = c.disks[i], c.disks[i].host, 1+c.disks[i].reboots
		o.RebootsAs = c.disks[i].rebootsAs
	}
	s, err := New(resolver{c.registrars[i], c}, o)
	if err != nil {
		c.t.Fatalf("%v", err)
	}
	c.servers[i] = s
	return s
}

func (c *cluster) join(p node.Peer) {
	n := c.Start(p)
	c.nodes = append(c.nodes, n)
	c.reservers = append(c.reservers, NewReserver(resolver{n, c}, c.addrs, func(h uint64, v Verdict) {
		a := c.reservations[h]
		a.verdicts, a.when = append(a.verdicts, v), c.Now()
		if !a.keeps {
			a.hold.Release()
		}
	}))
}

// reservation stands for a query sent now, which the reserver may get to much later.
func (c *cluster) reserve(who int, key uint64, within time.Duration) *asked {
	return c.request(who, Request{Key: Key{Hash: key}}, 0, within)
}

// request is reserve for a query of that age.
func (c *cluster) request(who int, r Request, age, within time.Duration) *asked {
	a, handle := &asked{key: r.Key.Hash, at: c.Now() - age, by: c.Now() + within}, uint64(len(c.reservations))
	c.reservations = append(c.reservations, a)
	n, reserver := c.nodes[who], c.reservers[who]
	r.Attempt, r.SentAfter, r.By = uint32(handle), n.Now()-age, n.Now()+within
	n.Post(func() { reserver.Reserve(r, &a.hold, handle) })
	return a
}

// reserveNow is for tests of load, which share one hold among their keys.
func reserveNow(c *Reserver, h *Hold, key, handle uint64, by time.Duration) {
	c.Reserve(Request{Key: Key{Hash: key}, SentAfter: c.env.Now(), By: by}, h, handle)
}

func (c *cluster) expect(who int, key uint64, want Verdict, within time.Duration) {
	c.t.Helper()
	a := c.reserve(who, key, 100*ms)
	c.RunFor(150 * ms)
	if len(a.verdicts) != 1 || a.verdicts[0] != want || a.when-a.at > within {
		c.t.Fatalf("key %d: got %v after %v, want %v within %v", key, a.verdicts, a.when-a.at, want, within)
	}
}

func TestOneWinnerUntilTheKeyExpires(t *testing.T) {
	for _, registrars := range []int{1, 3, 5} {
		c := newCluster(t, 1, registrars, 2)
		c.expect(0, 7, Won, ms)
		c.expect(0, 7, Duplicate, ms)
		c.RunFor(LongestMemory - 400*ms)
		c.expect(1, 7, Duplicate, ms)
		c.RunFor(tickLength)
		c.expect(1, 7, Won, ms)
	}
}

// split has each reserver reach its own registrar first, as a race can. The others hear of it after late.
func (c *cluster) split(key uint64, late time.Duration) []*asked { return c.splitAged(key, late, 0) }

func (c *cluster) splitAged(key uint64, late, age time.Duration) (attempts []*asked) {
	for who, n := range c.nodes {
		rule := cut.Rule{ID: 1}
		for i, r := range c.registrars {
			if i != who {
				rule.Peers = append(rule.Peers, r.Self())
			}
		}
		n.Cut(rule)
		c.At(c.Now()+late, func() { n.Heal(1) })
		attempts = append(attempts, c.request(who, Request{Key: Key{Hash: key}}, age, 500*ms))
	}
	c.RunFor(time.Second)
	return attempts
}

func TestSplitVotesStillHaveOneWinner(t *testing.T) {
	for _, size := range [][2]int{{3, 2}, {3, 3}, {3, 4}, {5, 3}, {5, 6}} {
		c := newCluster(t, 1, size[0], size[1])
		var got [3]int
		for _, a := range c.split(7, 2*ms) {
			got[a.verdicts[0]]++
		}
		if got[Won] != 1 || (size[0] == 3 && got[Unknown] != 0) {
			t.Errorf("%d registrars: won, duplicate and unknown are %v", size[0], got)
		}
		c.expect(1, 7, Duplicate, 2*contestFor)
	}
}

func TestSlowSplitIsNeverAllDuplicates(t *testing.T) {
	for late := ms; late < 300*ms; late += 7 * ms {
		attempts := newCluster(t, 1, 3, 3).split(7, late)
		if !slices.ContainsFunc(attempts, func(a *asked) bool { return a.verdicts[0] != Duplicate }) {
			t.Errorf("with votes %v late, every attempt is a duplicate", late)
		}
	}
}

func TestASplitThatNoAttemptCanWinHasNoDuplicate(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.restartAll()
	for _, a := range c.splitAged(7, 2*ms, 2*LookBack) {
		if a.verdicts[0] != Unknown {
			t.Errorf("an attempt is %v", a.verdicts[0])
		}
	}
}

func TestCopyThatHoldsAMinorityOfAWonKeyIsADuplicate(t *testing.T) {
	for missed := range 3 {
		c := newCluster(t, 1, 3, 2)
		c.nodes[0].Cut(cut.Rule{ID: 1, Peers: []node.Peer{c.registrars[missed].Self()}})
		c.expect(0, 7, Won, ms)
		c.expect(1, 7, Duplicate, ms)
	}
}

func TestAClientWinsAKeyOnlyForTheCopyThatHasIt(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	ask := func(key uint64, attemptNumber uint32, want Verdict) {
		t.Helper()
		got, n := Unknown, c.nodes[1]
		tell := func(v Verdict) { got = v }
		r := Request{Key: Key{Hash: key}, Attempt: attemptNumber, SentAfter: n.Now(), By: n.Now() + 100*ms}
		n.Post(func() { c.reservers[1].ReserveForClient(r, false, tell) })
		c.RunFor(10 * ms)
		if got != want {
			t.Fatalf("key %d for attempt %d: got %v, want %v", key, attemptNumber, got, want)
		}
	}
	// Attempt 0 is granted key 7, and its dispatcher freezes until it is too late to use the grants, so it gives them back.
	c.reserve(0, 7, 100*ms)
	c.RunFor(virtual.Hop)
	c.nodes[0].Pause()
	ask(7, 5, Duplicate)
	ask(7, 0, Won)
	c.RunFor(time.Second)
	c.nodes[0].Resume()
	c.RunFor(10 * ms)
	c.expect(1, 7, Duplicate, ms)

	// Attempt 2's client is quicker than its own dispatcher.
	ask(8, 2, Won)
	c.expect(0, 8, Won, ms)
	c.expect(0, 8, Duplicate, ms)
}

func TestFrozenRegistrarCostsNoTimeAndLittleMemory(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.registrars[0].Pause()
	for key := range uint64(5000) {
		c.reserve(0, key, 100*ms)
		c.RunFor(ms)
		owed := 0
		for _, b := range c.reservers[0].links[0].owed {
			owed += len(b.reservations)
		}
		if owed > 440 {
			t.Fatalf("%d reservations are kept for the frozen registrar", owed)
		}
	}
	c.RunFor(10 * ms)
	for _, a := range c.reservations {
		if a.verdicts[0] != Won || a.when-a.at > batchEvery+ms {
			t.Fatalf("key %d: %v after %v", a.key, a.verdicts, a.when-a.at)
		}
	}
}

func TestFrozenRegistrarDelaysNoDuplicate(t *testing.T) {
	for frozen := range 3 {
		c := newCluster(t, 1, 3, 2)
		c.registrars[frozen].Pause()
		c.expect(0, 7, Won, ms)
		c.expect(1, 7, Duplicate, batchEvery+ms)
	}
}

func TestAHurriedReservationWithLittleTimeWaitsLittle(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	for key := range uint64(4000) {
		c.reserve(0, key, 32*ms)
		c.nodes[0].Post(c.reservers[0].Hurry)
		c.RunFor(25 * time.Microsecond)
	}
	c.RunFor(20 * ms)
	for _, a := range c.reservations {
		if a.verdicts[0] != Won || a.when-a.at > ms+2*virtual.Hop {
			t.Fatalf("key %d: %v after %v", a.key, a.verdicts, a.when-a.at)
		}
	}
}

func TestReservationsWaitForCompanyUnlessHurried(t *testing.T) {
	for _, hurried := range []bool{false, true} {
		c := newCluster(t, 1, 3, 1)
		for key := range uint64(4000) {
			c.reserve(0, key, 100*ms)
			if hurried {
				c.nodes[0].Post(c.reservers[0].Hurry)
			}
			c.RunFor(25 * time.Microsecond)
		}
		c.RunFor(20 * ms)
		longest, want := time.Duration(0), batchEvery+ms
		for _, a := range c.reservations {
			longest = max(longest, a.when-a.at)
			if !slices.Equal(a.verdicts, []Verdict{Won}) {
				t.Fatalf("key %d: %v", a.key, a.verdicts)
			}
		}
		if hurried {
			want = hurryEvery + ms
		}
		if longest > want || longest < want-ms {
			t.Errorf("hurried %v: the longest wait was %v, want about %v", hurried, longest, want)
		}
	}
}

func TestUnknownAtOnceWithoutAMajority(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.registrars[0].Kill()
	c.registrars[1].Kill()
	c.RunFor(ms)
	c.expect(0, 7, Unknown, 0)
	if c.reservers[0].Reachable() {
		t.Fatal("one registrar of three counts as reachable")
	}
}

func TestRestartedRegistrarsAbstain(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.expect(0, 7, Won, ms)
	for i := range 2 {
		c.registrars[i].Kill()
		c.start(i, false)
	}
	c.RunFor(LookBack - 250*ms)
	c.expect(1, 7, Unknown, ms)
	c.RunFor(200 * ms)
	c.expect(1, 8, Won, ms)
}

func TestRollingRestartLosesNoReservation(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	for i := range 3 {
		c.registrars[i].Kill()
		for s := c.start(i, false); !s.Voting(); c.RunFor(7 * ms) {
			c.reserve(0, uint64(len(c.reservations)), 100*ms)
		}
	}
	c.RunFor(10 * ms)
	for _, a := range c.reservations {
		if a.verdicts[0] != Won {
			t.Fatalf("the reservation made at %v ended %v", a.at, a.verdicts)
		}
	}
}

func TestRetryWinsAfterUnknown(t *testing.T) {
	for _, frozen := range []time.Duration{200 * ms, time.Second, 3 * time.Second} {
		c := newCluster(t, 1, 3, 2)
		c.registrars[0].Pause()
		c.registrars[1].Pause()
		c.expect(0, 7, Unknown, 100*ms)
		c.RunFor(frozen)
		c.registrars[0].Resume()
		c.registrars[1].Resume()
		c.RunFor(200 * ms)
		c.expect(1, 7, Won, ms)
	}
}

func TestGrantsReadAfterAPauseWinAndFreeNothing(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	first := c.reserve(0, 7, Patience)
	c.RunFor(virtual.Hop)
	c.nodes[0].Pause()
	c.RunFor(LongestMemory + time.Second)
	c.expect(1, 7, Won, ms)
	c.nodes[0].Resume()
	c.RunFor(10 * ms)
	if first.verdicts[0] != Unknown {
		t.Fatalf("the paused reserver got %v", first.verdicts)
	}
	c.expect(1, 7, Duplicate, ms)
}

func TestOnlyDispatchersMayReserve(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.join(node.Peer{Role: node.Client, Name: "client"})
	c.RunFor(time.Second)
	c.expect(1, 7, Unknown, 0)
	c.expect(0, 7, Won, ms)
}

func TestMostClientsFollowsTheLiving(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.reservers[0].SetClients(8)
	c.reservers[1].SetClients(2)
	c.RunFor(400 * ms)
	before := c.reservers[1].MaxClients()
	c.nodes[0].Pause()
	c.RunFor(reportFor + 300*ms)
	if before != 8 || c.reservers[1].MaxClients() != 2 {
		t.Fatalf("got %d and then %d, want 8 and then 2", before, c.reservers[1].MaxClients())
	}
}

func TestTheSurveyLeavesOutWhatIsNotReported(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.RunFor(400 * ms)
	if _, reporting := c.reservers[0].UsualStalls(); reporting != 0 {
		t.Fatal("the survey has figures that no one reported")
	}
	for _, least := range []float64{0, 0.25} {
		c.reservers[0].SetStalls(0.5, true)
		c.reservers[1].SetStalls(0.125, false)
		c.reservers[2].SetStalls(least, true)
		c.RunFor(400 * ms)
		if share, reporting := c.reservers[1].UsualStalls(); reporting != 2 || share < least || share > least+0.001 {
			t.Errorf("got stalls of %v from %d, want %v from 2", share, reporting, least)
		}
	}
}

func TestNoKeyIsWonTwiceUnderFaults(t *testing.T) {
	long.Test(t)
	spans := rapid.SampledFrom([]time.Duration{0, ms / 4, ms, 5 * ms, 120 * ms, 500 * ms, 2 * time.Second, Window, 8300 * ms, Recent + 300*ms})
	rapid.Check(t, func(t *rapid.T) {
		c := newCluster(t, rapid.Uint64().Draw(t, "seed"), 3, 3)
		anyNode := func() *virtual.Node {
			if i := rapid.IntRange(0, 5).Draw(t, "node"); i < 3 {
				return c.registrars[i]
			}
			return c.nodes[rapid.IntRange(0, 2).Draw(t, "claimer")]
		}
		for step := range 150 {
			switch i := rapid.IntRange(0, 2).Draw(t, "who"); rapid.IntRange(0, 15).Draw(t, "action") {
			case 15:
				if c.registrars[i].Alive() {
					c.registrars[i].Kill()
					c.At(c.Now()+spans.Draw(t, "down"), func() { c.start(i, false) })
				}
			case 14, 13:
				n := anyNode()
				n.Pause()
				c.At(c.Now()+spans.Draw(t, "pause"), n.Resume)
			case 12, 11:
				n := anyNode()
				n.Cut(cut.Rule{ID: step, Peers: []node.Peer{anyNode().Self(), anyNode().Self()}})
				c.At(c.Now()+spans.Draw(t, "cut"), func() { n.Heal(step) })
			case 10, 9, 8:
				c.RunFor(spans.Draw(t, "wait"))
			default:
				c.reserve(i, rapid.Uint64Range(0, 5).Draw(t, "key"), min(spans.Draw(t, "within")+3*ms, Patience))
			}
		}
		c.RunFor(3 * Recent)
		lastWon := map[uint64]time.Duration{}
		for _, a := range c.reservations {
			if len(a.verdicts) != 1 {
				t.Fatalf("key %d got verdicts %v", a.key, a.verdicts)
			}
			if a.verdicts[0] != Won {
				continue
			}
			if at, ok := lastWon[a.key]; (ok && a.at-at <= Window) || a.when > a.by {
				t.Fatalf("key %d, sent at %v, was won at %v; it was last won by a query sent at %v", a.key, a.at, a.when, at)
			}
			lastWon[a.key] = a.at
		}
		for who := range c.reservers {
			c.expect(who, uint64(100+who), Won, ms)
		}
	})
}

// BenchmarkReservation times one reserver, three registrars and the virtual network between them.
func BenchmarkReservation(b *testing.B) {
	for _, perSecond := range []int{2_000, 10_000, 100_000} {
		b.Run(fmt.Sprint(perSecond), func(b *testing.B) {
			c := newCluster(b, 1, 3, 0)
			n := c.Start(node.Peer{Role: node.Dispatcher, Name: "dispatcher"})
			reservations, won, hold := 0, 0, new(Hold)
			reserver := NewReserver(n, c.addrs, func(_ uint64, v Verdict) {
				if v == Won {
					won++
				}
			})
			node.Every(n, batchEvery, func() {
				for range perSecond / int(time.Second/batchEvery) {
					reserveNow(reserver, hold, n.Rand().Uint64(), 0, n.Now()+100*ms)
					reservations++
				}
			})
			c.RunFor(warmUp)
			reservations, won = 0, 0
			for b.Loop() {
				c.RunFor(100 * ms)
			}
			if won != reservations {
				b.Fatalf("won %d of %d", won, reservations)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(reservations), "ns/claim")
		})
	}
}
