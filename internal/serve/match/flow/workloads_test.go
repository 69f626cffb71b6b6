package flow_test

import (
	"testing"

	"larkspur/internal/control/plan"
	"larkspur/internal/control/plan/rehearsal"
	"larkspur/internal/serve/match/flow"
	"larkspur/lab/long"
	"larkspur/lab/scenario"
)

// boxes returns a scenario for a catalog with one type, which is called box and has those further keys.
func boxes(t *testing.T, kind, text string) *scenario.Scenario {
	t.Helper()
	return readBeside(t, "boxes.yaml", "name: boxes\ntypes: [{name: box, usd_per_hour: 0.1, "+kind+"}]\n",
		"name: boxes\ncatalog: boxes.yaml\nbudget_usd_per_hour: 100\ndispatchers: 2\n"+text)
}

// boxCell returns a cell of boxes, and its limit.
func boxCell(t *testing.T, count int, kind, classes string) (rehearsal.Cell, float64) {
	t.Helper()
	s := boxes(t, kind, "classes: "+classes+"\nload: [{at: 0s, qps: 1}, {at: 1s, qps: 1}]\n")
	cell := rehearsal.Cell{Catalog: &s.Catalog, Workload: &s.Workload, Policy: flow.New, Counts: []int{count}, Queries: 40_000}
	return cell, plan.Limit(&s.Catalog, &s.Workload, plan.Pool{"box": count})
}

// holds rehearses a cell of boxes at a share of its limit.
func holds(t *testing.T, load float64, count int, kind, classes string) {
	t.Helper()
	cell, limit := boxCell(t, count, kind, classes)
	if r := cell.Run(load * limit); !r.Held {
		t.Errorf("at %v of the limit, a window missed %.4f and a group %.4f", load, r.WorstWindow, r.WorstGroup)
	}
}

func TestNoisySlotsDoNotIdleForAGangWhenDeadlinesAreLong(t *testing.T) {
	holds(t, 0.93, 20, "slots: 8, curve: [[8, 3], [2000, 146]], noise_cv: 0.05", "[{name: a, share: 1, deadline: 1700ms, sizes: [[400, 2], [4000, 1]]}]")
}

func TestAGangCutsNoBatchThatWouldLoseMuchByIt(t *testing.T) {
	cell, limit := boxCell(t, 40,
		"slots: 2, curve: [[1, 0.5], [16, 2.86], [256, 66]], noise_cv: 0.05, burst: {sustained_share: 0.8, credit: 200ms, throttled_speed: 0.5}",
		"[{name: a, share: 1, deadline: 300ms, sizes: [[1000, 1]]}]")
	cell.Queries = 5000
	if share := cell.Run(1.2*limit).SustainedQPS / limit; share < 0.99 {
		t.Errorf("it served %.3f of the limit", share)
	}
}

func TestACallWithTimeToSpareQueuesBehindANoisyOne(t *testing.T) {
	holds(t, 0.975, 60, "curve: [[1, 5], [2048, 36]], noise_cv: 0.1", "[{name: a, share: 1, deadline: 150ms, sizes: [[800, 1]]}]")
}

func TestAnOverloadLeavesNoGapInGoodputWhenDeadlinesAreLong(t *testing.T) {
	long.Test(t)
	for name, traffic := range map[string]string{
		"one class":   "classes: [{name: a, share: 1, deadline: 4s, sizes: [[400, 4], [9000, 1]]}]",
		"in clumps":   "gap_cv: 2\nclasses: [{name: a, share: 1, deadline: 3500ms, sizes: [[500, 30], [10000, 1]]}]",
		"two classes": "classes: [{name: a, share: 0.3, deadline: 2s, sizes: [[400, 4], [5000, 1]]}, {name: b, share: 0.7, deadline: 200ms, sizes: [[300, 1]]}]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, boxes(t, "slots: 2, curve: [[1, 1], [512, 48]]", traffic+`
pool: {box: 60}
load: [{at: 0s, rated: 1}, {at: 5s, rated: 1}, {at: 5s, rated: 2}, {at: 18s, rated: 2}, {at: 18s, rated: 1}, {at: 30s, rated: 1}]
`))
		})
	}
}

func TestLongBatchesLeaveRoomForAShortDeadline(t *testing.T) {
	const classes = "[{name: a, share: 0.8, deadline: 20ms, sizes: [[10, 1], [100, 1]]}, {name: b, share: 0.2, deadline: 2s, sizes: [[2000, 1], [10000, 1]]}]"
	for name, kind := range map[string]string{
		"short batches":        "slots: 2, curve: [[1, 0.5], [2000, 200]], noise_cv: 0.01",
		"idle slots":           "slots: 2, curve: [[1, 6], [4000, 200]]",
		"batches that overrun": "slots: 2, curve: [[1, 1], [2000, 200]], noise_cv: 0.1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holds(t, 0.85, 30, kind, classes)
		})
	}
}

func TestABoxWithAKneeKeepsCreditForAShortDeadline(t *testing.T) {
	holds(t, 0.88, 10, "slots: 4, curve: [[8, 3.7], [250, 17], [2000, 112]], noise_cv: 0.02, burst: {sustained_share: 0.4, credit: 5s, throttled_speed: 0.5}",
		"[{name: a, share: 0.8, deadline: 15ms, sizes: [[70, 1]]}, {name: b, share: 0.2, deadline: 4s, sizes: [[10000, 1]]}]")
}

func TestSlotsThatIdleForAShortDeadlineAdmitNoLongOnes(t *testing.T) {
	keepsPromises(t, boxes(t, "curve: [[1, 4.2], [256, 18.5], [2048, 118]], speed_spread: 0.1", `
pool: {box: 48}
classes: [{name: a, share: 0.17, deadline: 200ms, sizes: [[100, 6], [1200, 1.5], [2200, 1]]}, {name: b, share: 0.83, deadline: 22ms, sizes: [[50, 1]]}]
load: [{at: 0s, rated: 2}, {at: 12s, rated: 2}]
`))
}

// A rehearsal hides a stall here, since it matches at every event and a dispatcher only once a turn.
func TestACurveThatRunsFarPastTheDeadlineKeepsNoBatchFromABusyMachine(t *testing.T) {
	keepsPromises(t, boxes(t, "slots: 2, curve: [[1, 1], [4000, 540]], noise_cv: 0.1", `
pool: {box: 30}
classes: [{name: a, share: 1, deadline: 19ms, sizes: [[20, 1], [60, 1]]}]
load: [{at: 0s, rated: 1}, {at: 11s, rated: 1}]
`))
}

// The simulator's link has no jitter. These batches are almost noisy enough for a slot to wait for each result.
func TestALinkQuieterThanTheRehearsedOneCostsNoCapacity(t *testing.T) {
	long.Test(t)
	r := keepsPromises(t, boxes(t, "slots: 2, curve: [[8, 3.4], [256, 13.1], [512, 24.6], [1024, 50.2]], noise_cv: 0.1", `
pool: {box: 100}
classes:
  - {name: a, share: 0.42, deadline: 685ms, sizes: [[1500, 1]]}
  - {name: b, share: 0.44, deadline: 110ms, sizes: [[700, 1]]}
  - {name: c, share: 0.14, deadline: 46ms, sizes: [[1100, 1]]}
load: [{at: 0s, rated: 1}, {at: 30s, rated: 1}]
`))
	if r.InTimeShare < 0.9995 {
		t.Errorf("%.4f were in time", r.InTimeShare)
	}
}
