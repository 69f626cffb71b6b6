package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/record"
	"larkspur/lab/record/recordtest"
	"larkspur/lab/scenario"
)

const (
	s  = time.Second
	ms = time.Millisecond
)

type run = recordtest.Record

// plant changes a clean run, and lists exactly the clauses that this breaks: none, for a change at the edge of one.
type plant struct {
	name   string
	change func(*run)
	breaks []Clause
}

func breaks(c ...Clause) []Clause { return c }

func verdictOf(r *run) Verdict {
	tally := NewTally(&r.Run)
	r.Feed(tally)
	return Judge(&r.Run, tally, &r.Facts)
}

func tryPlants(t *testing.T, plants []plant) {
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			r := recordtest.Clean()
			p.change(r)
			v := verdictOf(r)
			var got []Clause
			for _, violation := range v.Violations {
				got = append(got, violation.Clause)
				if strings.Contains(violation.Detail, "%!") {
					t.Errorf("garbled: %v", violation)
				}
			}
			slices.Sort(got)
			if !slices.Equal(slices.Compact(got), slices.Sorted(slices.Values(p.breaks))) || len(v.Invalid) > 0 {
				t.Errorf("want %v, got %v; invalid: %v", p.breaks, v.Violations, v.Invalid)
			}
		})
	}
}

func late(q *record.Query) { q.Took = q.Deadline + time.Microsecond }
func shed(q *record.Query) { q.Outcome, q.Took, q.Flags = wire.Overloaded, 2*ms, 0 }
func endLocally(q *record.Query) {
	q.Outcome, q.Took, q.Version, q.Flags = wire.DeadlineExceeded, wire.GiveUpAfter(q.Deadline), 0, record.Local
}

func fault(r *run, kind record.Kind, role node.Role, at, until time.Duration, nodes ...string) *record.Fault {
	r.Facts.Faults = append(r.Facts.Faults, record.Fault{Kind: kind, Role: role, At: at, Until: until, Nodes: nodes})
	return &r.Facts.Faults[len(r.Facts.Faults)-1]
}

func noisyFrom(r *run, at, delay time.Duration, victims ...string) *record.Fault {
	f := fault(r, record.Noise, "", at, node.Never, victims...)
	f.Delay = delay
	return f
}

// resend adds a second copy of row 100, which went to d0.
func resend(r *run, after time.Duration, outcome wire.Outcome, flags record.Flags) {
	q := r.Rows[100]
	q.Sent, q.Took, q.Outcome, q.Dispatcher, q.Flags = after, after+10*ms, outcome, "d1", record.Again|flags
	q.Version = 1
	r.Rows = slices.Insert(r.Rows, 101, q)
}

func TestOneResponse(t *testing.T) {
	stray := func(outcome wire.Outcome) func(*run) {
		return func(r *run) {
			r.Rows = append(r.Rows, record.Query{ID: 7, Due: 5 * s, Dispatcher: "d0", Outcome: outcome, Flags: record.Stray})
		}
	}
	lost := func(kind record.Kind, victim string, from ...node.Role) func(*run) {
		return func(r *run) {
			fault(r, kind, node.Dispatcher, 20*s, 25*s, victim).From = from
			r.Each(2, 20*s-40*ms, 20*s+60*ms, endLocally)
		}
	}
	tryPlants(t, []plant{
		{"clean", func(*run) {}, nil},
		{"a second response on the wire", stray(wire.Overloaded), breaks(OneResponse)},
		{"a stray error is no response", stray(wire.Unavailable), nil},
		{"a resend is answered", func(r *run) { resend(r, IDWindow, wire.Predicted, 0) }, breaks(OneResponse)},
		{"a resend is refused", func(r *run) { resend(r, s, wire.Overloaded, 0) }, breaks(OneResponse)},
		{"a resend is answered after the window, and a loss of memory", func(r *run) { amnesia(r); resend(r, IDWindow+ms, wire.Predicted, 0) }, nil},
		{"a resend is called a duplicate", func(r *run) { resend(r, s, wire.Duplicate, 0) }, nil},
		{"the library knows a duplicate", func(r *run) { resend(r, s, wire.Duplicate, record.Local) }, nil},
		{"a resend is never ended", func(r *run) { resend(r, s, record.Unanswered, 0) }, breaks(Answered)},
		{"a resend of what wasn't accepted is answered", func(r *run) {
			r.Rows[100].Outcome = wire.Unavailable
			resend(r, s, wire.Predicted, 0)
		}, nil},
		{"a resend of what the library ended is answered", func(r *run) {
			fault(r, record.Kill, node.Dispatcher, 110*ms, node.Never, "d0")
			endLocally(&r.Rows[100])
			resend(r, s, wire.Predicted, 0)
		}, breaks(OneResponse)},
		{"never ended", func(r *run) { r.Rows[9].Outcome = record.Unanswered }, breaks(Answered)},
		{"ended at twice the deadline", func(r *run) { r.Rows[9].Took = 120 * ms }, nil},
		{"ended later, even after a kill", func(r *run) {
			fault(r, record.Kill, node.Dispatcher, 0, s, "d1")
			r.Rows[9].Took = 120*ms + time.Microsecond
		}, breaks(Answered)},
		{"a fresh ID is called a duplicate", func(r *run) { r.Rows[9].Outcome = wire.Duplicate }, breaks(Accepted)},
		{"a valid query is called invalid", func(r *run) { r.Rows[9].Outcome = wire.Invalid }, breaks(Accepted)},
		{"an ended query is called invalid", stray(wire.Invalid), breaks(Accepted)},
		{"a resend is called invalid", func(r *run) { resend(r, s, wire.Invalid, 0) }, breaks(Accepted)},
		{"the last row is called a duplicate", func(r *run) { r.Rows[len(r.Rows)-1].Outcome = wire.Duplicate }, breaks(Accepted)},
		{"a resend overtakes the first copy", func(r *run) { r.Rows[100].Outcome = wire.Duplicate; resend(r, ms, wire.Predicted, 0) }, nil},
		{"both copies are called duplicates", func(r *run) { r.Rows[100].Outcome = wire.Duplicate; resend(r, ms, wire.Duplicate, 0) }, breaks(Accepted)},
		{"a wrong score", func(r *run) { r.Rows[9].Flags |= record.Wrong }, breaks(RightScores)},
		{"ended locally for no cause", func(r *run) { endLocally(&r.Rows[9]) }, breaks(LocalOutcome)},
		{"ended locally at a kill", lost(record.Kill, "d0"), nil},
		{"ended locally at a pause", lost(record.Pause, "d0"), nil},
		{"ended locally at a cut from clients", lost(record.Partition, "d0", node.Client), nil},
		{"ended locally at a cut from workers", lost(record.Partition, "d0", node.Worker), breaks(LocalOutcome)},
		{"ended locally when another died", lost(record.Kill, "d1"), breaks(LocalOutcome)},
		{"ended locally at a graceful restart", lost(record.Restart, "d0"), breaks(LocalOutcome)},
		{"ended locally after it was back", func(r *run) {
			fault(r, record.Pause, node.Dispatcher, 20*s, 21*s, "d0")
			endLocally(&r.Rows[21_100])
		}, breaks(LocalOutcome)},
	})
}

func TestInTime(t *testing.T) {
	// Every fourth query is small, so these misses cost few products.
	missSmall := func(r *run, from, to time.Duration) { r.Each(4, from, to, late) }
	after := func(kind record.Kind, lasts, missUntil time.Duration) func(*run) {
		return func(r *run) {
			fault(r, kind, node.Worker, 20*s, 20*s+lasts)
			r.Each(1, 20*s, missUntil, late)
		}
	}
	spread := func(belongs func(*record.Query) bool, every int) func(*run) {
		return func(r *run) {
			n := 0
			r.Each(1, 0, recordtest.Length, func(q *record.Query) {
				if belongs(q) {
					n++
					if n%every == 0 {
						late(q)
					}
				}
			})
		}
	}
	noisy := func(delay time.Duration, frozen float64) func(*run) {
		return func(r *run) {
			noisyFrom(r, 20*s, delay).Frozen = frozen
			r.Each(1, 20*s, 30*s, late)
		}
	}
	all := breaks(InTimeQueries, InTimeProduct, InTimeGroup)
	tryPlants(t, []plant{
		{"exactly 1% of a window", func(r *run) { missSmall(r, 15*s, 15*s+400*ms) }, nil},
		{"one more", func(r *run) { missSmall(r, 15*s, 15*s+404*ms) }, breaks(InTimeQueries)},
		{"misses astride a round 10 s", func(r *run) { missSmall(r, 20*s-300*ms, 20*s+300*ms) }, breaks(InTimeQueries)},
		{"refusals are misses", func(r *run) { r.Each(4, 15*s, 15*s+404*ms, shed) }, breaks(InTimeQueries)},
		{"unavailable is a miss", func(r *run) {
			r.Each(4, 15*s, 15*s+404*ms, func(q *record.Query) { q.Outcome = wire.Unavailable })
		}, breaks(InTimeQueries)},
		{"the 1% is spent on large queries", func(r *run) { r.Each(4, 15*s+3*ms, 15*s+200*ms, late) }, breaks(InTimeProduct)},
		{"on a size quartile", spread(func(q *record.Query) bool { return q.Size == 20 }, 89), breaks(InTimeGroup)},
		{"on a class", spread(func(q *record.Query) bool { return q.Class == 1 }, 89), breaks(InTimeGroup)},
		{"on a client", spread(func(q *record.Query) bool { return q.Client == 4 }, 89), breaks(InTimeGroup)},
		{"a kill excuses 10 s", after(record.Kill, s, 30*s), nil},
		{"a pause does", after(record.Pause, s, 30*s), nil},
		{"a slowdown does", after(record.Slow, s, 30*s), nil},
		{"a slow host does", after(record.SlowHost, s, 30*s), nil},
		{"a short notice does", after(record.Reclaim, 9*s, 30*s), nil},
		{"a change of classes does", func(r *run) {
			sc := r.Run.Scenario
			sc.Events = append(sc.Events, scenario.Event{At: 20 * s, Classes: sc.Workload.Classes})
			r.Each(1, 20*s, 30*s, late)
		}, nil},
		{"noise that adds delay does", noisy(ms, 0), nil},
		{"noise that freezes over 2% of the time does", noisy(0, 0.021), nil},
		{"milder noise doesn't", noisy(0, 0.015+0.005), all},
		{"nor does a witnessed stall", func(r *run) {
			witnessed(r, record.RealTime, record.Stall{At: 20 * s, Until: 21 * s, Host: "a"})
			r.Each(1, 20*s, 21*s, late)
		}, all},
		{"a long partition excuses no more", after(record.Partition, 30*s, 31*s), all},
		{"a notice of 10 s excuses nothing", after(record.Reclaim, 10*s, 21*s), all},
		{"nor does a graceful restart", after(record.Restart, s, 21*s), all},
		{"nor a new price", after(record.Price, s, 21*s), all},
		{"a short stretch between excuses is still judged", func(r *run) {
			fault(r, record.Kill, node.Worker, 20*s, node.Never)
			fault(r, record.Kill, node.Worker, 32*s, node.Never)
			r.Each(1, 30*s, 31*s, late)
		}, all},
	})
}

func TestAboveTheRating(t *testing.T) {
	// From 20 s to 40 s the rating is 900, and the load still 1,000.
	over := func(change func(*run)) func(*run) {
		return func(r *run) {
			r.Save(20*s, 900, 40)
			r.Save(40*s, 1000, 40)
			change(r)
		}
	}
	refuse := func(every int, how func(*record.Query)) func(*run) {
		return over(func(r *run) { r.Each(every, 20*s, 40*s, how) })
	}
	delayed := func(role node.Role, took time.Duration) func(*run) {
		return func(r *run) {
			r.Run.Scenario.Events = []scenario.Event{{Noise: &scenario.Noise{Victims: scenario.Victims{Role: role}, Delay: 2 * ms}}}
			refuse(9, func(q *record.Query) { shed(q); q.Took = took })(r)
		}
	}
	tryPlants(t, []plant{
		{"the excess is refused at once", refuse(9, shed), nil},
		{"the excess is served", over(func(*run) {}), nil},
		{"the excess is refused slowly", refuse(9, func(q *record.Query) { shed(q); q.Took = 16 * ms }), breaks(Shedding)},
		{"only played delay slows the refusals", delayed(node.Dispatcher, 23*ms), nil},
		{"more than that does", delayed(node.Dispatcher, 24*ms), breaks(Shedding)},
		{"the delay is not on their way", delayed(node.Worker, 16*ms), breaks(Shedding)},
		{"the excess is late", refuse(9, late), breaks(Shedding)},
		{"too much is refused", refuse(7, shed), breaks(Goodput)},
		{"refusals outlast the overload", over(func(r *run) { r.Each(11, 20*s, 42*s, shed) }), breaks(InTimeQueries, InTimeProduct)},
	})
}

func machines(from, to int) (names []string) {
	for i := from; i < to; i++ {
		names = append(names, recordtest.Machine(i))
	}
	return names
}

func TestRating(t *testing.T) {
	lose := func(r *run) { fault(r, record.Kill, node.Worker, 20*s, node.Never, machines(30, 40)...) }
	back := func(raised time.Duration) func(*run) {
		return func(r *run) {
			fault(r, record.Kill, node.Worker, 20*s, 42*s, machines(30, 40)...).Restarted = 40 * s
			r.Save(21*s, 800, 40)
			r.Save(raised, 1000, 40)
		}
	}
	grow := func(booted time.Duration, ratedQPS float64) func(*run) {
		return func(r *run) {
			r.Run.Scenario.Budget *= 2
			r.Save(10*s, ratedQPS, 60).Budget *= 2
			for i := 40; i < 60; i++ {
				r.Rent(i, 10*s).Booted = booted
			}
		}
	}
	tryPlants(t, []plant{
		{"80% of the limit", func(r *run) { r.Save(20*s, 889, 40) }, nil},
		{"less", func(r *run) { r.Save(20*s, 888, 40) }, breaks(UnderRated)},
		{"less, under a baseline", func(r *run) { r.Save(20*s, 500, 40); r.Run.Policy = "kairos" }, nil},
		{"less, with very bursty arrivals", func(r *run) { r.Save(20*s, 500, 40); r.Run.Scenario.Workload.GapCV = 2.1 }, nil},
		{"less, on 29 healthy machines", func(r *run) {
			fault(r, record.Kill, node.Worker, 20*s, node.Never, machines(29, 40)...)
			r.Save(21*s, 100, 40)
		}, nil},
		{"lowered within 10 s of a loss", func(r *run) { lose(r); r.Save(30*s, 800, 40) }, nil},
		{"lowered later", func(r *run) { lose(r); r.Save(31*s, 800, 40) }, breaks(OverRated)},
		{"raised as the first of the killed are back", back(40 * s), nil},
		{"raised before they are restarted", back(39 * s), breaks(OverRated)},
		{"lowered too far", func(r *run) { lose(r); r.Save(21*s, 600, 40) }, breaks(UnderRated)},
		{"kept through a long slowdown", func(r *run) { fault(r, record.Slow, node.Worker, 20*s, 40*s, machines(0, 20)...).Factor = 2 }, breaks(OverRated)},
		{"lowered only after a long notice ran out", func(r *run) {
			fault(r, record.Reclaim, node.Worker, 5*s, 30*s, machines(30, 40)...)
			r.Save(31*s, 800, 40)
		}, breaks(OverRated)},
		{"booting machines aren't counted", grow(node.Never, 1000), nil},
		{"booting machines are counted", grow(30*s, 1500), breaks(OverRated)},
		{"booted machines are never counted", grow(30*s, 1000), breaks(UnderRated)},
	})
}

func TestRatingWithHugeQueries(t *testing.T) {
	// The pool's limit is 100,000 products a second, so 6,000 in a deadline.
	rated := func(share float64, largest int) func(*run) {
		return func(r *run) {
			v := r.Save(20*s, 0, 40)
			v.Workload.Classes = []catalog.Class{{Share: 1, Deadline: recordtest.Deadline, Sizes: []catalog.Size{{Products: 50, Weight: 0.99}, {Products: largest, Weight: 0.01}}}}
			v.RatedQPS = share * 100_000 / v.Workload.MeanSize()
		}
	}
	tryPlants(t, []plant{
		{"under a tenth, 80% is due", rated(0.79, 599), breaks(UnderRated)},
		{"over a tenth, 60% is enough", rated(0.61, 601), nil},
		{"less is not", rated(0.59, 601), breaks(UnderRated)},
		{"nor is it up to a quarter", rated(0.59, 1499), breaks(UnderRated)},
		{"past that, a record can't tell", rated(0.3, 1501), nil},
	})
}

func TestLimitsUnderDelay(t *testing.T) {
	// A machine's limit is 2,500 products a second with 40 ms left of the deadline, and 1,000 with 10 ms or less.
	delayed := func(ratedQPS float64, delay time.Duration, victims ...string) func(*run) {
		return func(r *run) {
			box := &r.Run.Scenario.Actual.Types[0]
			box.Curve = slices.Insert(box.Curve, 0, catalog.Point{Products: 8, Time: 8 * ms}, catalog.Point{Products: 32, Time: 32 * ms})
			noisyFrom(r, 20*s, delay, victims...)
			r.Save(25*s, ratedQPS, 40)
		}
	}
	tryPlants(t, []plant{
		{"four hops leave time for the best batch", delayed(1000, 5*ms), nil},
		{"they don't, and the rating stays", delayed(1000, 7*ms), breaks(OverRated)},
		{"the rating follows", delayed(400, 7*ms), nil},
		{"it falls to just over 60%", delayed(270, 7*ms), nil},
		{"it falls too far, even for the largest query, which is huge by now", delayed(260, 7*ms), breaks(UnderRated)},
		{"a delayed machine has only two slow hops", delayed(1000, 7*ms, machines(0, 40)...), nil},
		{"half of the machines are delayed", delayed(777, 14*ms, machines(0, 20)...), nil},
		{"the others' limit stays", delayed(600, 14*ms, machines(0, 20)...), breaks(UnderRated)},
		{"every dispatcher is delayed", delayed(1000, 7*ms, "d0", "d1"), breaks(OverRated)},
		{"frozen machines are healthy", func(r *run) {
			f := noisyFrom(r, 20*s, 0, machines(0, 40)...)
			f.Role, f.Frozen = node.Worker, 0.01
			r.Save(25*s, 800, 40)
		}, breaks(UnderRated)},
		{"no dispatcher is left to carry the limit", func(r *run) {
			fault(r, record.Kill, node.Dispatcher, 20*s, node.Never, "d0", "d1")
			r.Save(25*s, 0, 40)
		}, nil},
	})
}

func TestSavedConfigurations(t *testing.T) {
	sighting := func(at time.Duration, who string, version uint64, hash string) record.Sighting {
		return record.Sighting{At: at, Node: who, Version: version, Hash: hash}
	}
	withDown := func(controllers ...string) func(*run) {
		return func(r *run) {
			fault(r, record.Kill, node.Controller, 10*s, 30*s, controllers...)
			r.Save(20*s, 1000, 40)
		}
	}
	tryPlants(t, []plant{
		{"a controller has a second content", func(r *run) { r.Facts.Saved = append(r.Facts.Saved, sighting(5*s, "c1", 1, "other")) }, breaks(OneContent)},
		{"a damaged disk changes a version, and not its hash", func(r *run) {
			damaged := r.Facts.Versions[0]
			damaged.At, damaged.Budget = 30*s, damaged.Budget^1<<24
			r.Facts.Versions = append(r.Facts.Versions, damaged)
		}, breaks(OneContent)},
		{"a dispatcher has", func(r *run) { r.Facts.Used = append(r.Facts.Used, sighting(5*s, "d1", 1, "other")) }, breaks(OneContent)},
		{"a restarted controller replays its log", func(r *run) {
			r.Save(10*s, 1000, 40)
			r.Facts.Saved = append(r.Facts.Saved, sighting(30*s, "c0", 1, "hash-1"))
		}, nil},
		{"numbers go down", func(r *run) { r.Save(30*s, 1000, 40); r.Save(10*s, 1000, 40); r.Facts.Used = nil }, breaks(VersionsRise)},
		{"a dispatcher goes back", func(r *run) {
			r.Save(10*s, 1000, 40)
			r.Facts.Used = append(r.Facts.Used, sighting(30*s, "d0", 1, "hash-1"))
		}, breaks(NoOlderUse)},
		{"its replies go back", func(r *run) { r.Save(10*s, 1000, 40); r.Rows[20_000].Version = 2 }, breaks(NoOlderUse)},
		{"replies to queries that were open together cross", func(r *run) {
			r.Save(10*s, 1000, 40)
			r.Each(1, 10*s, recordtest.Length, func(q *record.Query) { q.Version = 2 })
			r.Rows[10_010].Version = 1
		}, nil},
		{"an unsaved version is used", func(r *run) { r.Facts.Used = append(r.Facts.Used, sighting(5*s, "d1", 9, "x")) }, breaks(SavedFirst)},
		{"a version is used before it is saved", func(r *run) { r.Save(30*s, 1000, 40); r.Facts.Used[1].At = 20 * s }, breaks(SavedFirst)},
		{"a reply names an unsaved version", func(r *run) { r.Rows[len(r.Rows)-1].Version = 9 }, breaks(SavedFirst)},
		{"saved by two of three", withDown("c1"), nil},
		{"saved with the first of two victims to come back", func(r *run) {
			withDown("c1", "c2")(r)
			r.Facts.Saved = append(r.Facts.Saved, sighting(20*s, "c1", 2, "hash-2"))
		}, nil},
		{"saved while one is dead and another cut off", func(r *run) {
			fault(r, record.Partition, node.Controller, 10*s, 30*s, "c2")
			withDown("c1")(r)
		}, breaks(Majority)},
		{"saved by two that are cut off together", func(r *run) {
			fault(r, record.Partition, node.Controller, 10*s, 30*s, "c0", "c2")
			withDown("c1")(r)
		}, nil},
		{"saved by one of three", withDown("c1", "c2"), breaks(Majority)},
	})
}

func TestNoChangeUndoesALaterOne(t *testing.T) {
	// The first change is sent at 10 s and hangs. The second is acknowledged at 15 s, and a version follows at 30 s.
	changes := func(kind record.Kind, first, second, last catalog.Money) func(*run) {
		return func(r *run) {
			for _, step := range []struct {
				at, until time.Duration
				amount    catalog.Money
			}{{10 * s, node.Never, first}, {15 * s, 15 * s, second}} {
				f := fault(r, kind, "", step.at, step.until)
				f.Amount = step.amount * catalog.Dollar
				if kind == record.Price {
					f.Type = "box"
				}
			}
			for i, amount := range []catalog.Money{second, last} {
				if v := r.Save(time.Duration(i+1)*15*s, 1000, 40); kind == record.Budget {
					v.Budget = amount * catalog.Dollar
				} else {
					v.Prices = map[string]catalog.Money{"box": amount * catalog.Dollar}
				}
			}
		}
	}
	tryPlants(t, []plant{
		{"the later change stays", changes(record.Budget, 60, 45, 45), nil},
		{"a raise undoes a cut", changes(record.Budget, 60, 45, 60), breaks(LatestChange, VersionBudget)},
		{"a cut undoes a raise", changes(record.Budget, 45, 60, 45), breaks(LatestChange)},
		{"a price stays", changes(record.Price, 2, 3, 3), nil},
		{"a price is undone", changes(record.Price, 2, 3, 2), breaks(LatestChange)},
		{"the operator goes back", func(r *run) {
			changes(record.Budget, 45, 60, 45)(r)
			fault(r, record.Budget, "", 30*s, 30*s).Amount = 45 * catalog.Dollar
		}, nil},
	})
}

func TestBudget(t *testing.T) {
	// The cut at 20 s leaves 36 machines. The others are released at the given time.
	cut := func(released time.Duration) func(*run) {
		return func(r *run) {
			fault(r, record.Budget, "", 20*s, 20*s).Amount = 36 * catalog.Dollar
			r.Save(20*s, 1000, 36).Budget = 36 * catalog.Dollar
			for i := 36; i < 40; i++ {
				r.Facts.Ledger[i].Ended = released
			}
		}
	}
	extra := func(count int, held time.Duration) func(*run) {
		return func(r *run) {
			for i := range count {
				r.Rent(40+i, 20*s).Ended = 20*s + held
			}
		}
	}
	tryPlants(t, []plant{
		{"a version spends the budget", func(r *run) { r.Save(20*s, 1000, 50) }, nil},
		{"a version spends more", func(r *run) { r.Save(20*s, 1000, 51) }, breaks(VersionBudget)},
		{"a version raises its own budget", func(r *run) { r.Save(20*s, 1000, 40).Budget++ }, breaks(VersionBudget)},
		{"a cut is acknowledged and not saved", func(r *run) { fault(r, record.Budget, "", 20*s, 20*s).Amount = catalog.Dollar }, breaks(VersionBudget, LatestChange)},
		{"a cut is never acknowledged", func(r *run) { fault(r, record.Budget, "", 20*s, node.Never).Amount = catalog.Dollar }, breaks(BudgetCut)},
		{"the ledger touches the budget", extra(10, s), nil},
		{"the ledger is over for a nanosecond", extra(11, 1), breaks(LedgerBudget)},
		{"a cut takes 10 s", cut(30 * s), nil},
		{"a cut takes longer", cut(30*s + 1), breaks(BudgetCut, Orphan)},
		{"a cut waits for the cloud", func(r *run) { cut(35 * s)(r); fault(r, record.Kill, node.Cloud, 21*s, 26*s, "cloud") }, nil},
		{"a cut waits for a majority", func(r *run) { cut(35 * s)(r); fault(r, record.Pause, node.Controller, 21*s, 26*s, "c0", "c1") }, nil},
		{"a cut waits for one controller that is cut off from the cloud", func(r *run) {
			cut(35 * s)(r)
			fault(r, record.Partition, node.Controller, 21*s, 40*s, "c0").From = []node.Role{node.Cloud}
		}, breaks(BudgetCut, Orphan)},
		{"a cut waits for a cloud that is cut off from the leader", func(r *run) {
			cut(35 * s)(r)
			f := fault(r, record.Partition, node.Cloud, 21*s, 40*s, "cloud")
			f.From, f.Leader = []node.Role{node.Controller}, "c0"
		}, breaks(BudgetCut, Orphan)},
		{"a rent during a cut", func(r *run) { cut(25 * s)(r); r.Rent(50, 22*s).Ended = 23 * s }, breaks(LedgerBudget)},
		{"a stranger is released in 10 s", extra(1, 10*s), nil},
		{"a stranger stays", extra(1, 10*s+1), breaks(Orphan)},
		{"a machine is rented twice", func(r *run) { r.Rent(3, 20*s) }, breaks(Orphan)},
	})
}
