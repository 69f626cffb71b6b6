package route

import (
	"fmt"
	"math"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// withIntake has a router at the first of three equal cells. The others' gateways take in the given products a second.
func withIntake(others ...wire.Intake) *rig {
	r := newRig(Options{Home: "addr0"}, 2e6, 2e6, 2e6)
	node.Every(r.client, 10*ms, func() {
		for _, l := range r.links {
			for i, in := range others {
				if l.addr == r.membership.Dispatchers[i+1].Addr {
					l.intake = in
				}
			}
		}
	})
	return r
}

// shares returns the part of the products sent meanwhile that each cell got.
func (r *rig) shares(send func()) (shares []float64) {
	for _, s := range r.stubs {
		s.products = 0
	}
	send()
	total := 0
	for _, s := range r.stubs {
		total += s.products
	}
	for _, s := range r.stubs {
		shares = append(shares, float64(s.products)/float64(total))
	}
	return shares
}

func TestQueriesLeaveHomeOnlyAsFarAsBalanceNeeds(t *testing.T) {
	const gap, intake = 200 * time.Microsecond, 1e6 // r.load then sends that intake
	for name, c := range map[string]struct {
		others []wire.Intake
		want   []float64
	}{
		"even clients":          {[]wire.Intake{intake, intake}, []float64{1, 0, 0}},
		"all clients here":      {[]wire.Intake{0, 0}, []float64{1. / 3, 1. / 3, 1. / 3}},
		"one gateway has none":  {[]wire.Intake{intake, 0}, []float64{2. / 3, 0, 1. / 3}},
		"the others are busier": {[]wire.Intake{2 * intake, intake}, []float64{1, 0, 0}},
	} {
		r := withIntake(c.others...)
		r.load(10_000, gap)
		got := r.shares(func() { r.load(10_000, gap) })
		for i := range got {
			if math.Abs(got[i]-c.want[i]) > 0.03 {
				t.Errorf("%s: the cells got %.3f, want %.3f", name, got, c.want)
				break
			}
		}
	}
}

func TestABurstAtOneGatewayIsSharedAtOnce(t *testing.T) {
	r := withIntake()
	r.RunFor(time.Second)
	if got := r.shares(func() { r.load(1, ms) }); got[0] != 1 {
		t.Errorf("a lone query left home: %v", got)
	}
	if got := r.shares(func() { r.load(2000, time.Microsecond) }); got[0] > 0.4 {
		t.Errorf("the cells got %.3f", got)
	}
}

// The callers send evenly, and the gateway's loop takes a turn only once in 10 ms.
func TestQueriesThatWaitedForALongTurnStayAtHome(t *testing.T) {
	const turn, size, intake = 10 * ms, 200, 1.8e6
	const gap = size * time.Second / intake
	r, key := withIntake(intake, intake), uint64(0)
	play := func() {
		for range 100 {
			r.client.Post(func() {
				for waited := turn; waited >= gap; waited -= gap {
					key++
					r.Send(&Query{Key: key, Due: r.client.Now() - waited, Deadline: 60 * ms, Rows: wire.Rows{Count: size}})
				}
			})
			r.RunFor(turn)
		}
	}
	play()
	if got := r.shares(play); got[0] < 0.97 {
		t.Errorf("the cells got %.3f", got)
	}
}

func TestAHomeWithoutMachinesKeepsNothing(t *testing.T) {
	r := withIntake()
	r.stubs[0].status.Weight = 0
	r.RunFor(200 * ms)
	if got := r.shares(func() { r.load(100, ms) }); got[0] != 0 {
		t.Errorf("the cells got %.3f", got)
	}
}

// Every gateway's load begins at once, and this one hears so from one of the others 100 ms before the other.
func TestAStepAtEveryGatewayLoadsTheCellsEvenlyAndSoonStaysAtHome(t *testing.T) {
	for name, c := range map[string]struct {
		gap             time.Duration
		intake          wire.Intake
		meanwhileAtHome float64
	}{
		"within the cell's capacity": {200 * time.Microsecond, 1e6, 0.8},
		"twice the cell's capacity":  {50 * time.Microsecond, 4e6, 0.3},
	} {
		perReview, others := int(wire.PingEvery/c.gap), make([]wire.Intake, 2)
		r := withIntake(others...)
		r.RunFor(time.Second)
		r.load(perReview/2, c.gap)
		others[0] = c.intake
		if got := r.shares(func() { r.load(2*perReview, c.gap) }); math.Abs(got[1]-got[2]) > 0.05 || got[0] < c.meanwhileAtHome {
			t.Errorf("%s: while the reports were on their way, the cells got %.3f", name, got)
		}
		others[1] = c.intake
		r.load(2*perReview, c.gap)
		if got := r.shares(func() { r.load(2*perReview, c.gap) }); got[0] < 0.97 {
			t.Errorf("%s: once they had come, the cells got %.3f", name, got)
		}
	}
}

// Each cell has 4,000 products a second for a version of which it is sent 3,000, in queries of 200 that come at random.
func TestAQuietVersionsQueriesStayAtHome(t *testing.T) {
	const weight, intake, size = 4000, 3000, 200
	r := newRig(Options{}, 2e6, 2e6)
	for i, s := range r.stubs {
		split, addr := &quietStub{stub: s, weight: weight, intake: intake}, fmt.Sprint("quiet", i)
		if _, err := s.Listen(addr, func(node.Conn) node.Handler { return split }); err != nil {
			t.Fatal(err)
		}
		r.membership.Dispatchers[i].Addr = addr
	}
	router := New(r.client, Options{Seeds: []string{"quiet0"}, Home: "quiet0", Done: func(*Result) {}})
	r.RunFor(time.Second)
	got := r.shares(func() {
		for key := range uint64(600) {
			r.RunFor(time.Duration(r.client.Rand().ExpFloat64() * size / intake * float64(time.Second)))
			r.client.Post(func() {
				router.Send(&Query{Key: key + 1, Due: r.client.Now(), Deadline: 60 * ms, Rows: wire.Rows{Count: size}, ModelVersion: wire.Target("ads", "1")})
			})
		}
	})
	if got[0] < 0.95 {
		t.Errorf("the cells got %.3f", got)
	}
}

// quietStub is a stub with a small weight for the second of twoModels.
type quietStub struct {
	*stub
	weight float64
	intake wire.Intake
}

func (s *quietStub) Opened(c node.Conn) {
	s.stub.Opened(c)
	node.SendJSON(c, wire.KindRoutes, twoModels)
	(&wire.Shares{Whole: true, List: []wire.Share{{Target: wire.OtherVersions}, {Target: wire.Target("ads", "1"), Weight: s.weight, Intake: s.intake}}}).Send(c)
}
