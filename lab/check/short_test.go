package check

import (
	"math"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/lab/record"
	"larkspur/lab/record/recordtest"
)

// takeShort lets class 0, which has two thirds of the queries, take half of its list.
func takeShort(r *run) { r.Run.Scenario.Workload.Classes[0].MayDrop = 0.5 }

// shorten drops a share of a query's list, if its class is 0.
func shorten(share float64) func(*record.Query) {
	return func(q *record.Query) {
		if q.Class == 0 {
			q.Unscored = uint16(share * float64(q.Size))
		}
	}
}

func TestShortAnswers(t *testing.T) {
	// Row 3 is of class 0, and row 11 of class 1. Both have 300 products.
	drop := func(row int, products uint16) func(*run) {
		return func(r *run) { takeShort(r); r.Rows[row].Unscored = products }
	}
	tryPlants(t, []plant{
		{"one scores its caller's share", drop(3, 150), nil},
		{"one product fewer", drop(3, 151), breaks(RightScores)},
		{"more than its list", drop(3, 301), breaks(RightScores)},
		{"its class didn't ask", drop(11, 1), breaks(RightScores)},
		{"no class asks", func(r *run) { r.Rows[3].Unscored = 1 }, breaks(RightScores)},
		{"its scores are wrong", func(r *run) { drop(3, 10)(r); r.Rows[3].Flags |= record.Wrong }, breaks(RightScores)},
		{"it spends the ID", func(r *run) { drop(100, 5)(r); resend(r, s, wire.Predicted, 0) }, breaks(OneResponse)},
		{"at the rating they are misses", func(r *run) { takeShort(r); r.Each(4, 15*s, 15*s+700*ms, shorten(0.1)) }, breaks(InTimeQueries)},
	})
}

// overloaded has a rating of 890 from 20 s to 40 s, while the load stays 1,000.
func overloaded(changes ...func(*run)) func(*run) {
	return func(r *run) {
		takeShort(r)
		r.Save(20*s, 890, 40)
		r.Save(40*s, 1000, 40)
		for _, change := range changes {
			change(r)
		}
	}
}

func inOverload(every int, change func(*record.Query)) func(*run) {
	return func(r *run) { r.Each(every, 20*s, 40*s, change) }
}

func TestShortAnswersAboveTheRating(t *testing.T) {
	barely := func(r *run) { r.Run.Scenario.Workload.Classes[0].MayDrop = 0.1 }
	refuse := inOverload(19, func(q *record.Query) { shed(q); q.Unscored = 0 })
	tryPlants(t, []plant{
		{"their products count", overloaded(inOverload(1, shorten(0.2))), nil},
		{"too much is dropped", overloaded(inOverload(1, shorten(0.3))), breaks(Goodput)},
		{"they are late", overloaded(inOverload(1, shorten(0.1)), inOverload(41, late)), breaks(Shedding)},
		{"queries are refused while others could be shortened", overloaded(refuse), breaks(ShortenFirst)},
		{"or shortened further", overloaded(inOverload(1, shorten(0.1)), refuse), breaks(ShortenFirst)},
		{"the others are as short as they may be", overloaded(barely, inOverload(1, shorten(0.1)), refuse), nil},
		{"the others are for another model", overloaded(inModels(2), inOverload(1, func(q *record.Query) { q.Model = uint16(q.Class) }), inOverload(19, func(q *record.Query) {
			if q.Class == 1 {
				shed(q)
			}
		}), rateModels(1, 400, 400)), nil},
	})
}

func TestAnsweredSharesCountShortAnswersAndOverloads(t *testing.T) {
	r := recordtest.Clean()
	overloaded(inOverload(1, shorten(0.1)), inOverload(25, late))(r)
	fault(r, record.Kill, "worker", 45*s, 46*s)
	r.Each(1, 45*s, 55*s-time.Millisecond, late)
	if v := verdictOf(r); math.Abs(v.LowestAnsweredShare-0.96) > 1e-9 || v.LowestModelShare != v.LowestAnsweredShare {
		t.Errorf("got %v and %v, want 0.96", v.LowestAnsweredShare, v.LowestModelShare)
	}
}
