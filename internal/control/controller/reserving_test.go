package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/reserve"
	"larkspur/internal/serve/uplink"
)

const reserveDemand = 4000

// withReserve returns a rig that keeps a reserve, as a new cluster does.
func withReserve(t *testing.T, budget int) *rig {
	t.Helper()
	t.Parallel()
	return ready(t, settings(catalog.Money(budget), reserveDemand))
}

// offer plays a load for a time. missed gives the share that is missed with so many machines serving.
func (r *rig) offer(d time.Duration, qps float64, missed func(machines int) float64, others ...config.Offered) {
	n := uint64(qps * uplink.SummaryEvery.Seconds() / float64(len(r.dispatchers)))
	for end := r.Now() + d; r.Now() < end; r.RunFor(time.Second) {
		usual := config.Offered{Deadline: r.deadline, Queries: n, Products: n * uint64(r.size), Missed: uint64(missed(len(r.running)) * float64(n))}
		r.odd = append([]config.Offered{usual}, others...)
	}
}

func always(share float64) func(int) float64 { return func(int) float64 { return share } }

func under(needed int) func(int) float64 {
	return func(machines int) float64 { return 0.015 * float64(max(0, needed-machines)) }
}

func (r *rig) reserve() reserve.State { return r.saved().ReserveState() }

func TestTheReserveIsRentedKeptByTheNextLeaderAndGivenBack(t *testing.T) {
	r := withReserve(t, 100)
	first := r.latest()
	hosts := under(first.Machines + 3)
	r.offer(20*time.Second, reserveDemand, hosts)
	r.expect(r.reserve().Phase == reserve.Growing && r.latest().Machines >= first.Machines+3, "nothing was rented: %+v", r.reserve())

	r.nodes[r.leading()].Kill()
	r.offer(45*time.Second, reserveDemand, hosts)
	r.expect(r.reserve().Phase == reserve.Holding && hosts(len(r.running)) == 0, "the next leader has %+v", r.reserve())
	rating := r.leader().state.Rating
	r.expect(rating.QPS < 1.03*reserveDemand && rating.QPS >= plan.MinShare*rating.LimitQPS, "the rating is %+v", rating)

	r.offer(10*time.Minute, reserveDemand, always(0))
	r.expect(r.reserve().Share == 0 && r.latest().Machines <= first.Machines && r.latest().RatedQPS >= reserveDemand, "it is still %+v", r.reserve())
}

func TestAReserveThatDoesNotHelpIsGivenBack(t *testing.T) {
	r := withReserve(t, 100)
	first := r.latest()
	r.offer(100*time.Second, reserveDemand, always(0.03))
	r.expect(r.reserve().Phase == reserve.Futile && r.billed == first.Spend && strings.Contains(r.story(), "didn't help"), "%+v", r.reserve())

	r.change(edits.Edit{InTime: new(0.9995)})
	r.expect(r.reserve().Phase == reserve.Holding, "a new target kept what was found for the old one")
}

func TestTheBudgetLimitsTheReserve(t *testing.T) {
	r := withReserve(t, 44)
	r.offer(2*time.Minute, reserveDemand, under(50))
	rating := r.leader().state.Rating
	r.expect(r.reserve().Phase == reserve.Limited && r.latest().Machines == 44, "%+v", r.reserve())
	r.expect(rating.QPS < reserveDemand && rating.QPS >= plan.MinShare*rating.LimitQPS, "the rating is %+v", rating)
}

func TestMissesThatAreNotTheHostsRentNothing(t *testing.T) {
	for name, play := range map[string]func(r *rig){
		"load above the demand": func(r *rig) { r.offer(time.Minute, 1.15*reserveDemand, always(0.1)) },
		"impossible queries": func(r *rig) {
			r.offer(time.Minute, reserveDemand, always(0), config.Offered{Deadline: time.Millisecond / 2, Queries: 20, Products: 2000, Missed: 20})
		},
		"slow registrars": func(r *rig) {
			for range 60 {
				var s config.Summary
				s.Misses[wire.MissID] = 0.05 * reserveDemand
				r.leader().leader.hearTraffic("d0", &s)
				r.offer(time.Second, reserveDemand, always(0.05))
			}
		},
		"a lower target": func(r *rig) {
			r.change(edits.Edit{InTime: new(0.99)})
			r.offer(time.Minute, reserveDemand, always(0.007))
		},
		"a lost dispatcher": func(r *rig) {
			r.offer(5*time.Second, reserveDemand, always(0))
			r.dispatchers[0].node.Kill()
			r.dispatchers[0].boot()
			r.offer(9*time.Second, reserveDemand, always(0.2))
			r.offer(30*time.Second, reserveDemand, always(0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := withReserve(t, 100)
			first := r.latest()
			play(r)
			r.expect(r.reserve() == reserve.Initial() && r.latest().Spend == first.Spend, "it became %+v", r.reserve())
		})
	}
}

func TestOnlyLateAnswersLowerTheRatingInAnOverload(t *testing.T) {
	for c, falls := range map[struct{ late, busy float64 }]bool{{0.002, 0.1}: false, {0.03, 0.1}: true, {0.03, 0.7}: false} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			const load, refused = 1.5 * reserveDemand, 0.33
			late := c.late
			r := withReserve(t, 100)
			first := r.latest()
			r.edit = func(s *config.Summary) {
				n := load * s.Span.Seconds() / float64(len(r.dispatchers))
				s.Outcomes[wire.Overloaded], s.Late, s.Busy = uint64(refused*n), uint64(late*n), c.busy
			}
			r.offer(9*time.Second, load, always(refused+late))
			r.expect(r.latest().RatedQPS < 0.97*first.RatedQPS == falls, "the rating went from %.0f to %.0f", first.RatedQPS, r.latest().RatedQPS)
		})
	}
}

func TestAReleaseOfSpareMachinesHidesNoMisses(t *testing.T) {
	r := withReserve(t, 100)
	const demand = 0.9 * reserveDemand
	r.offer(5*time.Second, demand, always(0))
	r.change(edits.Edit{DemandQPS: new(demand)})
	r.offer(9*time.Second, demand, always(0.02))
	r.expect(r.reserve().Share > plan.StartingReserve, "9 s into the misses, it is %+v", r.reserve())
}
