package check

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/record"
)

func TestAChangeThatIsUndoneForAMomentIsNoticed(t *testing.T) {
	// A price of $3 is sent and acknowledged at 15 s. Versions with those prices are seen 100 ms apart from then.
	versions := func(prices ...catalog.Money) func(*run) {
		return func(r *run) {
			f := fault(r, record.Price, "", 15*s, 15*s)
			f.Type, f.Amount = "box", 3*catalog.Dollar
			r.Facts.Versions[0].Prices = map[string]catalog.Money{"box": catalog.Dollar}
			for i, price := range prices {
				r.Save(15*s+time.Duration(i)*100*ms, 1000, 40).Prices = map[string]catalog.Money{"box": price * catalog.Dollar}
			}
		}
	}
	tryPlants(t, []plant{
		{"an earlier version is reported late", versions(1, 3, 3), nil},
		{"the old price is back for one version", versions(3, 1, 3), breaks(LatestChange)},
		{"an earlier copy of the change was saved first", func(r *run) {
			for i, amount := range []catalog.Money{3, 1} {
				f := fault(r, record.Price, "", time.Duration(13+i)*s, node.Never)
				f.Type, f.Amount = "box", amount*catalog.Dollar
			}
			versions(3, 1, 3)(r)
		}, nil},
	})
}

func TestARolloutOrRollbackThatIsUndoneIsNoticed(t *testing.T) {
	var (
		none     record.Rollout
		canary   = record.Rollout{Version: "2", Phase: "canary", Goal: 0.05, To: 1}
		shifting = record.Rollout{Version: "2", Phase: "shifting", Goal: 1, To: 1}
		done     = record.Rollout{Version: "2", Phase: "done", Goal: 1, To: 1}
		short    = record.Rollout{Version: "2", Phase: "done", Goal: 0.5, To: 1}
		other    = record.Rollout{Version: "3", Phase: "shifting", Goal: 1, To: 1}
		back     = record.Rollout{Version: "2", Phase: "rolling back", To: 1}
		failed   = record.Rollout{Version: "2", Phase: "rolled back", To: 1, Cause: "its queries were late"}
		out      = record.Move{At: 10 * s, Until: 10 * s, Version: "2", To: 1}
		undo     = record.Move{At: 14 * s, Until: 14 * s}
		unheard  = record.Move{At: 14 * s, Until: node.Never}
	)
	// Versions are seen 2 s apart, from 10 s on.
	versions := func(moves []record.Move, states ...record.Rollout) func(*run) {
		return func(r *run) {
			r.Facts.Moves = moves
			for i, state := range states {
				r.Save(10*s+time.Duration(i)*2*s, 1000, 40).Rollout = state
			}
		}
	}
	tryPlants(t, []plant{
		{"out and back", versions([]record.Move{out, undo}, canary, shifting, back), nil},
		{"a rollback that is saved and never acknowledged", versions([]record.Move{out, unheard}, canary, shifting, back), nil},
		{"the leader gives a canary up", versions([]record.Move{out}, canary, failed), nil},
		{"the rollout is never saved", versions([]record.Move{out}, none), breaks(LatestChange)},
		{"the rollout is forgotten", versions([]record.Move{out}, canary, none, shifting), breaks(LatestChange)},
		{"the rollout stops short", versions([]record.Move{out}, canary, short), breaks(LatestChange)},
		{"another version takes its place", versions([]record.Move{out}, canary, other), breaks(LatestChange)},
		{"it is rolled back unasked", versions([]record.Move{out}, canary, back), breaks(LatestChange)},
		{"the leader's rollback is undone", versions([]record.Move{out}, canary, failed, shifting), breaks(LatestChange)},
		{"it is a canary again", versions([]record.Move{out}, canary, done, canary), breaks(LatestChange)},
		{"the leader takes it back once it is done", versions([]record.Move{out}, canary, done, failed), breaks(LatestChange)},
		{"it is tried again", versions([]record.Move{out, {At: 14 * s, Until: 14 * s, Version: "2", To: 1}}, canary, failed, shifting), nil},
		{"the rollback is undone", versions([]record.Move{out, undo}, canary, shifting, back, shifting), breaks(LatestChange)},
	})
}

func TestWhenACutNeedNotBeSaved(t *testing.T) {
	unsaved := func(more func(*run)) func(*run) {
		return func(r *run) {
			fault(r, record.Budget, "", 15*s, node.Never).Amount = catalog.Dollar
			more(r)
		}
	}
	tryPlants(t, []plant{
		{"the operator takes it back", unsaved(func(r *run) {
			fault(r, record.Budget, "", 24*s, node.Never).Amount = r.Facts.Versions[0].Budget
		}), nil},
		{"no controller has a majority", unsaved(func(r *run) {
			fault(r, record.Kill, node.Controller, 14*s, node.Never, "controller-0", "controller-1")
		}), nil},
	})
}
