package controller

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/store"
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
			s := settings(catalog.Money(machines), 0)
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

// founded returns a rig that is founded with many models, whose shares follow Zipf's law. As in scenarios/many-models.yaml,
// its catalog has nine types.
func founded(t tester, models int) *rig {
	s, shares := withoutReserve(settings(catalog.Money(20*models), 100*float64(models))), []store.ModelShare(nil)
	for i := range 7 {
		dearer := s.Catalog.Types[0]
		dearer.Name, dearer.Price = fmt.Sprint("dearer-", i), dearer.Price+catalog.Money(i+1)*catalog.Dollar
		s.Catalog.Types = append(s.Catalog.Types, dearer)
	}
	for i := range models {
		shares = append(shares, store.ModelShare{ModelID: catalog.ModelID{Model: fmt.Sprint("m", i), Version: "1"}, Share: 1 / float64(i+1)})
	}
	plain := s.Catalog
	s.ListModels(shares)
	r := newRigOn(t, 1, s, nil, func(r *rig) { r.sold = &plain })
	r.await("the first pools", 20*time.Second, r.steady)
	r.RunFor(2 * time.Second)
	return r
}

// BenchmarkModels times the leader's work in a cluster of many models.
func BenchmarkModels(b *testing.B) {
	for _, models := range []int{16, 64, 200, 1000} {
		b.Run(strconv.Itoa(models), func(b *testing.B) {
			r := founded(b, models)
			l, summary := r.leader().leader, r.dispatchers[0].summarize(false)
			b.Run("idle round", func(b *testing.B) {
				for b.Loop() {
					l.round()
				}
				r.expect(!l.busy && !l.hurried, "the rounds weren't idle")
			})
			b.Run("idle round that reads the gauges", func(b *testing.B) {
				for b.Loop() {
					l.gauges.next = 0
					l.round()
				}
				r.expect(!l.busy && !l.hurried, "the rounds weren't idle")
			})
			b.Run("summary of every model", func(b *testing.B) {
				for b.Loop() {
					l.hear("d0", &summary)
				}
			})
			b.Run("saving one demand", func(b *testing.B) {
				for b.Loop() {
					d := store.NewDraft(&l.state.Config)
					d.EditTraffic(d.Settings().Model("m1")).DemandQPS++
					d.Note("a new demand")
					l.opts.OnSaved = nil // the rig's own checks
					r.must(l.state.SaveDraft(d))
				}
			})
		})
	}
}
