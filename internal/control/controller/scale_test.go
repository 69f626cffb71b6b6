package controller

import (
	"strconv"
	"testing"
	"time"

	"larkspur/internal/control/plan"
)

// BenchmarkIdleRound shows that a round's work doesn't grow with the pool.
func BenchmarkIdleRound(b *testing.B) {
	for name, machines := range map[string]int{"120 machines": 120, "12000 machines": 12000} {
		b.Run(name, func(b *testing.B) {
			s := settings(8*12000, 0)
			s.Pool = plan.Pool{"dear": machines}
			r := ready(b, s)
			r.RunFor(time.Second)
			l := r.leader().leader
			for b.Loop() {
				l.round()
			}
			r.expect(!l.busy && !l.hurried, "the rounds weren't idle")
		})
	}
}

// BenchmarkRoundInAReclaim times the leader's round while three machines in ten are warned.
func BenchmarkRoundInAReclaim(b *testing.B) {
	for _, machines := range []int{3700, 37000} {
		b.Run(strconv.Itoa(machines), func(b *testing.B) {
			s := settings(money(machines), 0)
			s.Catalog.Types[1].MaxCount, s.Pool = 0, plan.Pool{"cheap": machines}
			r := ready(b, s)
			r.reclaim(0.3, 2*time.Minute, time.Hour)
			r.RunFor(3 * time.Second)
			l := r.leader().leader
			for b.Loop() {
				l.round()
			}
			r.expect(!l.busy && !l.hurried, "the rounds weren't idle")
		})
	}
}
