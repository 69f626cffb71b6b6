package hostgate_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/serve/hostgate"
)

const ms, us, deadline = time.Millisecond, time.Microsecond, 60 * time.Millisecond

// sender offers queries at a rate, in Poisson arrivals.
type sender struct {
	hostgate.Party
	rate     float64
	deadline time.Duration

	next              time.Duration
	admitted, refused int
	unread            int // by a loop that can leave queries so
}

func newSender(id uint64, share, rate float64) *sender {
	return &sender{Party: hostgate.Party{ID: id, Share: share}, rate: rate, deadline: deadline}
}

func (s *sender) refusedShare() float64 { return float64(s.refused) / float64(s.admitted+s.refused) }

// loop models an event loop. As on a dispatcher, it pays half of a query's cost at once, and half when its scores come.
type loop struct {
	*hostgate.Gate
	rand            *rand.Rand
	answer, refusal time.Duration // what each costs
	leavesUnread    bool
	now, worked     time.Duration
	scoring         []time.Duration // when each open query's scores come
	longestTurn     time.Duration
}

func newLoop(seed uint64, answer, refusal time.Duration) *loop {
	l := &loop{Gate: hostgate.New(), rand: rand.New(rand.NewPCG(seed, 0)), answer: answer, refusal: refusal}
	l.SetDeadline(deadline)
	return l
}

// run counts anew, and takes turns for that long.
func (l *loop) run(span time.Duration, senders ...*sender) {
	const pace, eachTurn = 2 * ms, 50 * us
	l.longestTurn = 0
	for _, s := range senders {
		s.admitted, s.refused, s.unread = 0, 0, 0
	}
	for end := l.now + span; l.now < end; {
		turn := eachTurn
		for ; len(l.scoring) > 0 && l.scoring[0] <= l.now; l.scoring = l.scoring[1:] {
			turn += l.answer / 2
		}
		for _, s := range senders {
			turn += l.read(s)
		}
		l.worked += turn
		l.Review(l.now+turn, l.worked)
		l.now, l.longestTurn = l.now+max(turn, pace), max(l.longestTurn, turn)
	}
}

func (l *loop) read(s *sender) (took time.Duration) {
	if s.next == 0 {
		s.next = l.now
	}
	for ; s.next <= l.now; s.next += time.Duration(l.rand.ExpFloat64() / s.rate * float64(time.Second)) {
		if l.leavesUnread && !l.MayRefuse(s.Party) {
			s.unread++
		} else if l.HasRoom(s.Party, l.now-s.next, s.deadline) {
			l.Charge(s.Party, 1, s.deadline)
			l.scoring = append(l.scoring, l.now+deadline/2+time.Duration(l.rand.Int64N(int64(deadline/4))))
			s.admitted, took = s.admitted+1, took+l.answer/2
		} else {
			l.ChargeRefusal(s.Party, hostgate.Refusal(0))
			s.refused, took = s.refused+1, took+l.refusal
		}
	}
	return took
}

func (l *loop) limit() float64 { return 1 / l.answer.Seconds() }

// If a refusal takes r of an answer's CPU, a load of L times the limit leaves at most (1 - rL) / (1 - r) of it.
func TestAFloodGetsAllTheCPUThatItsRefusalsLeaveInShortTurns(t *testing.T) {
	for seed := range uint64(40) {
		draw := rand.New(rand.NewPCG(seed, 1))
		answer, r, load := time.Duration(8+draw.IntN(120))*us, 0.02+0.13*draw.Float64(), 1.1+2*draw.Float64()
		l := newLoop(seed, answer, time.Duration(r*float64(answer)))
		flood := newSender(1, 1, load*l.limit())
		l.run(time.Second, flood)
		l.run(time.Second, flood)
		if left, most := float64(flood.admitted)/l.limit(), (1-r*load)/(1-r); left < 0.92*most || l.longestTurn > deadline/4 {
			t.Errorf("%v a query, r %.2f, load %.1f: %.2f of the limit is left, of %.2f, in turns of up to %v", answer, r, load, left, most, l.longestTurn)
		}
		flood.rate = 0.7 * l.limit()
		l.run(200*ms, flood)
		l.run(time.Second, flood)
		if flood.refused > 0 {
			t.Errorf("%v a query: %d were refused after the flood", answer, flood.refused)
		}
	}
}

func TestAHostThatTurnsTwiceAsSlowAdmitsHalfAsMuch(t *testing.T) {
	l := newLoop(1, 20*us, us)
	s := newSender(1, 1, 0.9*l.limit())
	l.run(time.Second, s)
	l.answer *= 2
	l.run(500*ms, s)
	l.run(time.Second, s)
	if math.Abs(float64(s.admitted)/l.limit()-0.95) > 0.05 || l.longestTurn > deadline/6 {
		t.Errorf("it admits %d a second, in turns of up to %v", s.admitted, l.longestTurn)
	}
}

func TestTheBurstAfterAStallIsNotRefusedWhileThereIsCPUToSpare(t *testing.T) {
	for _, c := range []struct {
		load  float64
		stall time.Duration
	}{{0.33, 5 * ms}, {0.33, 30 * ms}, {0.45, 30 * ms}, {0.7, 20 * ms}, {0.33, 40 * ms}} {
		for _, inATurn := range []time.Duration{0, 1} {
			l := newLoop(1, 13*us, us)
			s := newSender(1, 1, c.load*l.limit())
			for range 8 {
				l.run(250*ms, s)
				if s.refused > 0 {
					t.Fatalf("%+v: %d were refused", c, s.refused)
				}
				l.now, l.worked = l.now+c.stall, l.worked+inATurn*c.stall
			}
		}
	}
}

func TestAPartyWithinItsShareLosesNothingToAFlood(t *testing.T) {
	for _, floodsDeadline := range []time.Duration{deadline / 4, deadline, 10 * deadline} {
		l := newLoop(1, 20*us, us)
		flood, other := newSender(1, 0.25, 3*l.limit()), newSender(2, 0.75, 0.5*l.limit())
		flood.deadline = floodsDeadline
		l.run(2*time.Second, flood, other)
		l.run(time.Second, flood, other)
		if other.refused > 0 || float64(flood.admitted) < 0.25*l.limit() {
			t.Errorf("beside a flood with %v, %d were refused, and the flood got %d", floodsDeadline, other.refused, flood.admitted)
		}
	}
}

func TestATenantsFloodLeavesHeadroomOnlyWhileOthersUseTheLoop(t *testing.T) {
	l := newLoop(1, 20*us, us)
	l.KeepHeadroom()
	flood, other := newSender(1, 0.25, 3*l.limit()), newSender(2, 0.75, 0.5*l.limit())
	busy := func(senders ...*sender) float64 {
		l.run(2*time.Second, senders...)
		before := l.worked
		l.run(time.Second, senders...)
		return (l.worked - before).Seconds()
	}
	if shared := busy(flood, other); math.Abs(shared-0.85) > 0.03 || other.refused > 0 {
		t.Errorf("the loop was %.2f busy beside another tenant, which had %d refused", shared, other.refused)
	}
	if alone := busy(flood); alone < 0.95 {
		t.Errorf("the loop was %.2f busy with the flood alone", alone)
	}
}

func TestFloodsShareTheLoopByWeightAndPayForTheirOwnRefusals(t *testing.T) {
	l := newLoop(1, 20*us, 5*us)
	a, b := newSender(1, 0.25, 0.5*l.limit()), newSender(2, 0.75, l.limit())
	l.run(time.Second, a, b)
	l.run(time.Second, a, b)
	took := func(s *sender) float64 { return float64(4*s.admitted + s.refused) }
	if math.Abs(took(b)/took(a)-3) > 0.15 {
		t.Errorf("they took %v and %v", took(a), took(b))
	}
}

func TestABurstOfPatientQueriesIsAdmittedAndTakesNoRoomFromUrgentOnes(t *testing.T) {
	l := newLoop(1, 20*us, us)
	urgent, patient := newSender(1, 1, 0.1*l.limit()), newSender(1, 1, 1.5*l.limit())
	patient.deadline = 10 * time.Second
	l.run(time.Second, urgent)
	l.run(100*ms, urgent, patient)
	if patient.refused > 0 || urgent.refusedShare() > 0.01 {
		t.Errorf("%d patient queries were refused, and %d urgent ones", patient.refused, urgent.refused)
	}
}

func TestOnlyAStandingQueueRefusesWhatIsOverdue(t *testing.T) {
	l := newLoop(1, 20*us, us)
	flood, other := newSender(1, 0.5, 0.5*l.limit()), newSender(2, 0.5, 100)
	l.run(time.Second, flood, other)
	if !l.HasRoom(flood.Party, deadline/2, deadline) {
		t.Error("a late query was refused while no queue stood")
	}
	flood.rate = 2 * l.limit()
	l.run(time.Second, flood, other)
	if !l.IsOverdue(flood.Party, deadline/5, deadline) || l.IsOverdue(flood.Party, deadline/7, deadline) || l.IsOverdue(other.Party, deadline/5, deadline) {
		t.Error("only the flood's queries should be overdue, after a sixth of their deadline")
	}
}

func TestOnlyAFloodThatIsTooLargeToRefuseIsLeftUnread(t *testing.T) {
	for load, want := range map[float64]bool{2: false, 4: true, 20: true} {
		l := newLoop(1, 20*us, 5*us)
		l.leavesUnread = true
		flood, other := newSender(1, 0.5, load*l.limit()), newSender(2, 0.5, 100)
		l.run(time.Second, flood, other)
		l.run(time.Second, flood, other)
		if (flood.unread > 0) != want || float64(flood.admitted) < 0.22*l.limit() || other.unread+other.refused > 0 {
			t.Errorf("at %v times the limit: the flood had %+v, and the other %+v", load, *flood, *other)
		}
	}
}

func TestAnIdleLoopTakesABurst(t *testing.T) {
	for _, usual := range []time.Duration{deadline, 20 * time.Second} {
		for _, wasLoaded := range []bool{false, true} {
			l := newLoop(1, 25*us, 5*us)
			l.SetDeadline(usual)
			if wasLoaded {
				l.run(time.Second, newSender(1, 1, 2*l.limit()))
			}
			l.run(max(5*time.Second, 3*usual))
			p := hostgate.Party{ID: 1, Share: 1}
			for i := range 600 { // 15 ms of work
				if !l.HasRoom(p, 0, usual) {
					t.Fatalf("with a deadline of %v, and an earlier load %t, it took %d queries", usual, wasLoaded, i)
				}
				l.Charge(p, 1, usual)
			}
		}
	}
}
