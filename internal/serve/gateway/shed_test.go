package gateway

import (
	"testing"
	"time"
)

// Shed sets the share of queries that are shed, until the next review.
func (g *Gateway) Shed(share float64) {
	g.forwarder.shedder.threshold.Store(uint32(share * (1<<32 - 1)))
}

// TurnAway is Shed for the share that is turned away.
func (g *Gateway) TurnAway(share float64) {
	g.forwarder.shedder.awayThreshold.Store(uint32(share * (1<<32 - 1)))
}

func TestATenantWithinItsShareIsNotTurnedAway(t *testing.T) {
	s := new(shedder)
	s.awayThreshold.Store(1 << 31)
	for range 100 {
		if s.turnsAway(0) || !s.turnsAway(2) {
			t.Fatal("the share isn't scaled")
		}
	}
}

func (s *shedder) share() float64 { return s.away() + (1-s.away())*float64(s.threshold.Load())/(1<<32) }
func (s *shedder) away() float64  { return float64(s.awayThreshold.Load()) / (1 << 32) }

func TestAFloodThatRefusalsAloneWouldFillTheCPUWithIsTurnedAway(t *testing.T) {
	s, backlog := &shedder{deadline: 60 * time.Millisecond}, time.Duration(0)
	play(s, &backlog, 5, 3*time.Second)
	if got := play(s, &backlog, 5, 3*time.Second); got < 0.4 {
		t.Errorf("goodput is %.2f", got)
	}
}

// play offers that multiple of what the CPU can answer, where a refusal costs a quarter of an answer, or a tenth if it is turned away.
// It returns the
// share of the CPU that went to answers which lagged by under a quarter of the deadline.
func play(s *shedder, backlog *time.Duration, load float64, length time.Duration) (goodput float64) {
	for range length / reviewEvery {
		answers := load * (1 - s.share())
		work := answers + load*(s.share()-s.away())/4 + load*s.away()/10
		busy := min(work+float64(*backlog)/float64(reviewEvery), 1)
		*backlog = max(*backlog+time.Duration((work-1)*float64(reviewEvery)), 0)
		if *backlog < s.deadline/4 {
			goodput += answers * float64(reviewEvery) / float64(length)
		}
		s.adjust(time.Millisecond+*backlog, reviewEvery, busy)
	}
	return goodput
}

func TestSheddingKeepsTheCPUBusyWithAnswersAndEndsWithItsCause(t *testing.T) {
	for _, load := range []float64{1.1, 1.8, 2.5} {
		s, backlog := &shedder{deadline: 60 * time.Millisecond}, time.Duration(0)
		play(s, &backlog, load, 2*time.Second)
		best := (1 - load/4) / (1 - 1.0/4)
		if got := play(s, &backlog, load, 3*time.Second); got < 0.95*best {
			t.Errorf("at a load of %v, goodput is %.2f, and could be %.2f", load, got, best)
		}
		play(s, &backlog, 0.6, 700*time.Millisecond)
		if s.share() > 0 {
			t.Errorf("after a load of %v, %.2f is still shed", load, s.share())
		}
	}
}

func TestTheBurstAfterAStallIsNotShed(t *testing.T) {
	s, backlog := &shedder{deadline: 60 * time.Millisecond}, 20*time.Millisecond
	for range 10 {
		play(s, &backlog, 0.5, reviewEvery)
		if s.share() > 0 {
			t.Fatalf("%.2f is shed", s.share())
		}
	}
}

func TestLagWithCPUToSpareIsNotShed(t *testing.T) {
	s := &shedder{deadline: 60 * time.Millisecond}
	for range 100 {
		s.adjust(3*s.target(), reviewEvery, 0.7)
		if s.share() > 0 || s.dropsAfter(s.deadline/2, s.deadline) {
			t.Fatalf("%.2f is shed", s.share())
		}
	}
}

func TestAStarvedProcessShedsThoughItLooksIdle(t *testing.T) {
	s := &shedder{deadline: 60 * time.Millisecond}
	for range 20 {
		s.adjust(s.deadline, reviewEvery, 0.3)
	}
	if s.share() < 0.5 {
		t.Errorf("%.2f is shed", s.share())
	}
}
