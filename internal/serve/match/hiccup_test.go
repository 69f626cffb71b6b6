package match_test

import (
	"testing"
	"time"

	"larkspur/internal/serve/match"
)

// Short answers make small batches, of which a hiccup of a few milliseconds is a large part.
func TestHiccupsOfABusyMachineAreNotTakenForAKnee(t *testing.T) {
	d := newDriver(box(1, 0), box(1, 0), 1)
	for range 30 {
		d.speed = 1
		d.run(2*time.Second, 200)
		d.speed = 1.5
		d.run(50*time.Millisecond, 200)
	}
	d.speed = 1
	d.run(time.Second, 200)
	if got := d.Strength(); got < 0.9 {
		t.Errorf("a machine that loses 1%% of its time counts for %.0f%% of its profile", 100*got)
	}
}

func TestHiccupsLowerAListedKneeOnlyOnce(t *testing.T) {
	kind := box(0.8, 200*time.Millisecond)
	d := newDriver(kind, kind, 1)
	for range 30 {
		d.speed = 1.5
		d.run(70*time.Millisecond, 200)
		d.speed = 1
		d.run(2*time.Second, 200)
	}
	if got := d.Strength(); got < 0.85 {
		t.Errorf("it counts for %.0f%% of its profile", 100*got)
	}
}

func TestAStallOfALightModelLeavesItsMachineAsItWas(t *testing.T) {
	const stall = 100 * time.Millisecond
	for name, c := range map[string]struct{ slots, rounds int }{
		"one stall of every slot": {4, 1},
		"two stalls in a row":     {1, 2},
	} {
		kind := box(1, 0)
		kind.Slots = c.slots
		light := *kind
		light.Curve = kind.Curve.Costing(0.3, 1)
		m, now := match.NewMachine(kind, &match.Link{}, 0), time.Second
		for range c.rounds {
			var tickets []match.Ticket
			for range c.slots {
				tickets = append(tickets, m.BookAs(&light, now, 10, 1))
			}
			for _, ticket := range tickets {
				m.Finish(ticket, now, now+stall)
			}
			now += stall
		}
		if m.Strength() < 0.99 || m.Slowness() > 4 {
			t.Errorf("after %s it counts for %.0f%%, and expects batches to take %.0f times as long", name, 100*m.Strength(), m.Slowness())
		}
	}
}

func TestANearlyIdleMachineThatStaysSlowIsSoonRatedSo(t *testing.T) {
	d := newDriver(box(1, 0), box(1, 0), 2)
	for d.now < 4*time.Second {
		d.run(time.Millisecond, 10)
		d.probeIfCold()
		d.now += 500 * time.Millisecond
	}
	if got := d.Strength(); got > 0.55 {
		t.Errorf("at half its speed it counts for %.0f%%", 100*got)
	}
}

func TestTwoColdBatchesDoNotMarkAnIdleMachineAsSlow(t *testing.T) {
	d := newDriver(box(1, 0), box(1, 0), 1)
	d.run(time.Second, 1000)
	d.speed = 3
	for range 2 {
		d.now += time.Minute
		d.run(time.Nanosecond, 1)
	}
	if got := d.Strength(); got < 0.5 {
		t.Errorf("a machine that twice lost 6 ms after an idle minute counts for %.0f%% of its profile", 100*got)
	}
}

// probeIfCold does as a dispatcher does after each result.
func (d *driver) probeIfCold() {
	if d.MayBeCold() {
		ticket, start := d.Book(d.now, 16, 1), d.now
		d.now += match.Scale(d.Type.Curve.Time(16), d.speed)
		d.FinishProbe(ticket, start, d.now)
	}
}

func TestAMachineThatIsColdOnEveryQueryKeepsItsRating(t *testing.T) {
	d := newDriver(box(1, 0), box(1, 0), 1)
	for range 100 {
		d.now, d.speed = d.now+3*time.Second, 3
		d.run(time.Nanosecond, 1)
		d.speed = 1
		d.probeIfCold()
		if got := d.Strength(); got < 0.95 {
			t.Fatalf("at %v it counts for %.0f%% of its profile", d.now, 100*got)
		}
	}
}
