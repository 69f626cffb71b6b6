package route

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

func TestAShortQueryEndsNoLongOneInEitherOrder(t *testing.T) {
	for _, order := range [][2]time.Duration{{deadline, 10 * time.Second}, {10 * time.Second, deadline}} {
		r := newRig(Options{}, 1)
		r.stubs[0].tellsWon, r.stubs[0].delay = true, func() time.Duration { return 200 * ms }
		handles := map[time.Duration]uint64{}
		for _, d := range order {
			handles[d] = r.send(Query{Deadline: d})
			r.RunFor(5 * ms)
		}
		r.expect(t, handles[deadline], wire.DeadlineExceeded, true)
		r.expect(t, handles[10*time.Second], wire.Predicted, false)
	}
}

func TestQueriesWaitForAConnectionThatIsBackedUp(t *testing.T) {
	for _, size := range []int{bulkBytes, 4 << 20} {
		r := newRig(Options{}, 1)
		rows := wire.Rows{Count: size / 4096, Format: wire.Format{IDBytes: 4, Features: 1023}, IDs: make([]byte, size/1024), Features: make([]byte, size/1024*1023)}
		var handles []uint64
		for range 2 * maxUnsent / size {
			handles = append(handles, r.send(Query{Deadline: 10 * time.Second, Rows: rows}))
		}
		for _, h := range handles {
			r.expect(t, h, wire.Predicted, false)
		}
	}
}

func TestALongQueryWaitsOutAShortStallOfTheOnlyDispatcher(t *testing.T) {
	r := newRig(Options{}, 1)
	r.stubs[0].Pause()
	r.RunFor(300 * ms)
	long, short := r.send(Query{Deadline: 10 * time.Second}), r.send(Query{})
	r.expect(t, short, wire.Unavailable, true)
	r.stubs[0].Resume()
	r.expect(t, long, wire.Predicted, false)
}

func TestARouterFollowsAClusterThatIsFoundedAnew(t *testing.T) {
	r := newRig(Options{}, 1, 1)
	for _, m := range []config.Membership{
		{Cluster: "old", Version: 9, Dispatchers: r.membership.Dispatchers[:1]},
		{Cluster: "new", Version: 1, Dispatchers: r.membership.Dispatchers},
	} {
		r.membership = m
		r.stubs[0].Kill()
		r.start(0, 1)
		r.RunFor(time.Second)
		if r.Membership().Cluster != m.Cluster || len(r.Membership().Dispatchers) != len(m.Dispatchers) {
			t.Fatalf("it has %+v, want %+v", r.Membership(), m)
		}
	}
}

func TestABulkQueryOutlastsASlowFirstPing(t *testing.T) {
	r := newRig(Options{}, 1)
	rows := wire.Rows{Count: 100, Format: wire.Format{IDBytes: 4, Features: 999}, IDs: make([]byte, 400), Features: make([]byte, 399_600)}
	r.stubs[0].holder = wire.ThisAttempt
	r.SetDelay(func(_, _ node.Peer) time.Duration { return wire.MaxFirstTrip * 3 / 5 })
	r.RunFor(time.Second)
	h := r.send(Query{Deadline: 10 * time.Second, Rows: rows})
	r.RunFor(2 * time.Second)
	r.SetDelay(func(_, _ node.Peer) time.Duration { return 0 })
	r.RunFor(time.Second)
	r.expect(t, h, wire.Predicted, false)
}

// lossyEnv loses the first packet of each dial while lossy is set. The kernel would send it again after a second.
type lossyEnv struct {
	node.Env
	lossy bool
	last  *mutable
}

func (e *lossyEnv) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	if e.lossy {
		return unopened{}
	}
	e.last = &mutable{Handler: h}
	return e.Env.Dial(addr, role, e.last)
}

// mutable gets no frames once it is mute.
type mutable struct {
	node.Handler
	mute bool
}

func (h *mutable) Frame(c node.Conn, kind byte, body []byte) {
	if !h.mute {
		h.Handler.Frame(c, kind, body)
	}
}

type unopened struct{ node.Conn }

func (unopened) Pending() int { return 0 }
func (unopened) Close()       {}

// withALongQuery returns a rig whose main connection has one open, so that short queries go on a side.
func withALongQuery() (*rig, *lossyEnv) {
	r := newRig(Options{}, 1)
	env := &lossyEnv{Env: r.client}
	r.Close()
	r.Router = New(env, r.opts)
	r.RunFor(100 * ms)
	r.stubs[0].tellsWon, r.stubs[0].delay = true, func() time.Duration { return 5 * time.Second }
	r.send(Query{Deadline: 10 * time.Second})
	r.RunFor(ms)
	r.stubs[0].delay = nil
	return r, env
}

func TestASilentSideIsReplacedBeforeItGetsAQuery(t *testing.T) {
	r, env := withALongQuery()
	r.expect(t, r.send(Query{}), wire.Predicted, false)
	env.last.mute = true
	r.RunFor(300 * ms)
	r.expect(t, r.send(Query{}), wire.Predicted, false)
}

func TestASideWhoseDialWasLostIsDialledAgainSoon(t *testing.T) {
	r, env := withALongQuery()
	env.lossy = true
	r.send(Query{})
	r.RunFor(50 * ms)
	env.lossy = false
	r.RunFor(150 * ms)
	r.expect(t, r.send(Query{}), wire.Predicted, false)
}

// On a slow downlink with a deep queue, one connection's frames can wait for seconds behind another's.
func TestAConnectionIsKeptWhileBytesComeOnAnotherToItsDispatcher(t *testing.T) {
	for _, bytesCome := range []bool{true, false} {
		r := newRig(Options{}, 1)
		r.stubs[0].tellsWon, r.stubs[0].delay = true, func() time.Duration { return time.Second }
		h := r.send(Query{Deadline: 30 * time.Second})
		r.RunFor(10 * ms)
		r.stubs[0].Pause()
		for range 40 {
			r.RunFor(100 * ms)
			if bytesCome {
				(&link{router: r.Router, main: r.linkTo("addr0")}).Receiving(nil)
			}
		}
		r.stubs[0].Resume()
		r.RunFor(time.Second)
		if len(r.done[h]) != 1 || (r.done[h][0].Outcome == wire.Predicted) != bytesCome {
			t.Errorf("bytes come: %v; it ended as %+v", bytesCome, r.done[h])
		}
	}
}

func TestTwoDeadlinesInTurnNeedOneSideWhichPingsSeldom(t *testing.T) {
	r := newRig(Options{}, 1)
	s := r.stubs[0]
	s.tellsWon, s.delay = true, func() time.Duration { return 20 * ms }
	play := func() {
		for range 10 {
			for _, deadlines := range [][]time.Duration{{70 * ms, 50 * ms}, {50 * ms, 70 * ms}} {
				for _, deadline := range deadlines {
					r.send(Query{Deadline: deadline})
				}
				r.RunFor(75 * ms)
			}
		}
	}
	play()
	s.pinged = 0
	play()
	if sides, ticks := len(r.linkTo("addr0").sides), int(1500*ms/wire.PingEvery); sides != 1 || s.pinged > ticks+ticks/3 {
		t.Errorf("the main connection and %d sides made %d pings in %d ticks", sides, s.pinged, ticks)
	}
}

func TestABandReturnsToTheMainConnectionOnceItIsTheOnlyOne(t *testing.T) {
	r, _ := withALongQuery()
	for range 50 {
		r.expect(t, r.send(Query{}), wire.Predicted, false)
		r.RunFor(forgetAfter / 20)
	}
	if sides := r.linkTo("addr0").sides; len(sides) > 0 {
		t.Errorf("it still has %d sides", len(sides))
	}
}
