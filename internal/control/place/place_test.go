package place

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/lab/known"
)

// world carries steps out, and checks the invariant at each.
type world struct {
	testing.TB
	machines []Machine
	versions []Version
	rand     *rand.Rand
	broken   string // a version that never loads
	last     Step
	loads    int // ordered so far
	atOnce   int // the most machines that have served while they loaded
}

// newWorld has machines in three zones, and versions whose loads follow Zipf's law and fill 90% of them.
func newWorld(t testing.TB, seed uint64, machines, versions int) *world {
	w := &world{TB: t, rand: rand.New(rand.NewPCG(seed, 0))}
	for range machines {
		w.addMachine()
	}
	sum := 0.0
	for k := range versions {
		sum += 1 / float64(k+1)
	}
	for k := range versions {
		load := 0.9 * float64(machines) / sum / float64(k+1)
		w.versions = append(w.versions, Version{ID: fmt.Sprint("v", k), MemoryGB: []float64{4, 1, 8, 0.5, 2}[k%5], MinZones: 2, Load: load, Planned: load})
	}
	return w
}

func (w *world) addMachine() {
	n := len(w.machines)
	zone := fmt.Sprint(n % 3)
	w.machines = append(w.machines, Machine{Cell: zone, Zone: zone, MemoryGB: []float64{24, 21}[n%2], Capacity: []float64{1.1, 0.9}[n%2]})
}

// vary gives the machines several kinds and cells, and the versions queries that some must split.
func (w *world) vary(r *rand.Rand) {
	const scale = 1.0 / 30000 // to a capacity of about 1
	for i := range w.machines {
		m, like := &w.machines[i], []Machine{small, mid, accel}[r.IntN(3)]
		m.Cell += fmt.Sprint("-", r.IntN(2))
		m.Region, m.Capacity, m.Batches = m.Zone, scale*like.Capacity, Batches{like.Slots, scale * like.Full, scale * like.Overhead}
	}
	for i := range w.versions {
		w.versions[i].Queries = Queries{220 * scale, 600 * scale, 18 * time.Millisecond}
	}
}

// zonesOf counts the zones in which machines hold a version.
func (w *world) zonesOf(id string) int {
	zones := map[string]bool{}
	for _, m := range w.machines {
		if slices.Contains(m.Copies, Copy{ID: id, State: Held}) {
			zones[m.Zone] = true
		}
	}
	return len(zones)
}

func (w *world) homeless(v Version) bool {
	return v.Load > 0 && !slices.ContainsFunc(w.machines, func(m Machine) bool {
		return !m.Leaving && slices.ContainsFunc(m.Copies, func(c Copy) bool { return c.ID == v.ID })
	})
}

// step takes one step, after which some machines finish a load. It reports whether anything is still moving.
func (w *world) step() (moving bool) {
	w.Helper()
	sizes, zones := map[string]float64{}, map[string]int{}
	for _, v := range w.versions {
		sizes[v.ID], zones[v.ID] = v.MemoryGB, min(v.MinZones, w.zonesOf(v.ID))
	}
	if slices.ContainsFunc(w.versions, w.homeless) { // which may cost others all but their last copy
		for id := range zones {
			zones[id] = min(1, zones[id])
		}
	}
	w.last = Next(w.machines, w.versions)
	for i, list := range w.last.Lists {
		m, used := &w.machines[i], 0.0
		for _, c := range list {
			if c.State != Failed {
				used += sizes[c.ID]
			}
			if !slices.Contains(m.Copies, c) {
				w.loads++
			}
		}
		if used > m.MemoryGB {
			w.Fatalf("a machine of %v GB is to hold %v", m.MemoryGB, used)
		}
		moving = moving || !slices.Equal(list, m.Copies)
		m.Copies = list
	}
	for id, had := range zones {
		if has := w.zonesOf(id); has < had {
			w.Fatalf("%s went from %d zones to %d", id, had, has)
		}
	}
	return w.load() || moving
}

func (w *world) load() (loading bool) {
	slowed := 0
	for _, m := range w.machines {
		i := slices.IndexFunc(m.Copies, func(c Copy) bool { return c.State == Loading })
		if i > 0 {
			slowed++
		}
		switch {
		case i < 0:
			continue
		case w.rand.IntN(3) == 0:
		case m.Copies[i].ID == w.broken:
			m.Copies[i].State = Failed
		default:
			m.Copies[i].State = Held
		}
		loading = true
	}
	w.atOnce = max(w.atOnce, slowed)
	return loading
}

func (w *world) settle() {
	w.Helper()
	w.loads, w.atOnce = 0, 0
	for range 500 {
		if !w.step() {
			return
		}
	}
	w.Fatal("the pool never came to rest")
}

// worstPart returns the least capacity that any version has for each unit of its load.
func (w *world) worstPart() float64 {
	worst := 1e9
	for i, capacity := range Divide(w.machines, w.versions).Capacity {
		if v := w.versions[i]; v.Load > 0 {
			worst = min(worst, capacity/v.Load)
		}
	}
	return worst
}

// renew lists a version that is to take another's load, and returns its index.
func (w *world) renew(i int) int {
	next := w.versions[i]
	next.ID, next.Model, next.Load = next.ID+"'", cmp.Or(next.Model, next.ID), 0
	w.versions = append(w.versions, next)
	return len(w.versions) - 1
}

func TestAnyHistoryKeepsTheInvariantAndComesToRest(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playHistory(t, seed) })
	}
}

// Histories from this seed on have stock callers.
const firstUnsteered = 10_000

func TestAnyHistoryOfUnsteeredModelsKeepsTheInvariantAndComesToRest(t *testing.T) {
	for seed := range uint64(75) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playHistory(t, firstUnsteered+2*seed+1) })
	}
}

func TestKnownIssueAPoolWithFarTooLittleMemoryComesToRest(t *testing.T) {
	known.Issue(t, "versions that lack a zone can take the same room from each other in turn")
	playHistory(t, 1263)
}

// playHistory changes a random pool in a dozen ways, and lets it settle.
func playHistory(t *testing.T, seed uint64) {
	t.Helper()
	r := rand.New(rand.NewPCG(seed, 1))
	machines := 2 + r.IntN(16)
	w := newWorld(t, seed, machines, 1+r.IntN(4*machines)) // up to more than fits twice
	if seed%2 == 1 {
		w.vary(r)
	}
	for i := range w.versions {
		w.versions[i].Unsteered = seed >= firstUnsteered
	}
	for range 12 {
		i, m := r.IntN(len(w.versions)), r.IntN(len(w.machines))
		switch v := &w.versions[i]; r.IntN(5) {
		case 0:
			v.Load = r.Float64() * float64(machines) / 4
			v.Planned = v.Load
		case 1:
			w.machines[m].Leaving = true
		case 2:
			w.machines[m].Copies = nil
		case 3:
			w.addMachine()
		case 4:
			next := w.renew(i)
			w.settle()
			w.versions[next].Load = w.versions[next].Planned
			w.versions = slices.Delete(w.versions, i, i+1)
		}
		for range r.IntN(10) {
			w.step()
		}
	}
	w.settle()
	for i, shares := range Divide(w.machines, w.versions).Shares {
		sum := 0.0
		for _, share := range shares {
			sum += share
		}
		if sum > 1+rounding {
			t.Errorf("machine %d has %v of its time given out", i, sum)
		}
	}
}

func TestAFirstPoolIsPlacedInOneStepWithRoomForEveryLoad(t *testing.T) {
	for _, machines := range []int{43, 430} {
		w := newWorld(t, 1, machines, 100)
		for i, list := range Next(w.machines, w.versions).Lists {
			for _, c := range list {
				w.machines[i].Copies = append(w.machines[i].Copies, Copy{ID: c.ID, State: Held})
			}
		}
		if w.step() {
			t.Errorf("%d machines got %d more loads", machines, w.loads)
		}
		if worst := w.worstPart(); worst < 1.08 { // of 1/0.9
			t.Errorf("on %d machines a version has %.3f times its load", machines, worst)
		}
		for _, v := range w.versions {
			if w.zonesOf(v.ID) < 2 {
				t.Errorf("%s is in one zone", v.ID)
			}
		}
	}
}

func TestCopiesFollowTheLoad(t *testing.T) {
	w := newWorld(t, 1, 43, 100)
	w.settle()
	a, b := &w.versions[2], &w.versions[59]
	a.Load, a.Planned, b.Load, b.Planned = b.Load, b.Load, a.Load, a.Load
	before := w.worstPart()
	w.settle()
	if after := w.worstPart(); before >= 1 || after < 1.05 {
		t.Errorf("the worst version had %.2f times its load, and then %.2f", before, after)
	}
}

func TestABusyVersionIsLoadedOnAFewMachinesAtATime(t *testing.T) {
	w := newWorld(t, 1, 43, 100)
	w.settle()
	next := w.renew(0)
	w.step()
	if w.last.Ready[next] != 0 {
		t.Errorf("it is ready for %v before it is loaded", w.last.Ready[next])
	}
	w.settle()
	if w.last.Ready[next] != w.versions[0].Load || w.loads < 13 || w.atOnce > 8 {
		t.Errorf("it is ready for %v after %d loads, %d at once", w.last.Ready[next], w.loads, w.atOnce)
	}
}

func TestSmallCopiesMoveSoThatALargeVersionFits(t *testing.T) {
	w := newWorld(t, 1, 6, 0)
	for i := range 9 { // which leaves each machine 4 GB
		id := fmt.Sprint("small", i)
		w.versions = append(w.versions, Version{ID: id, MemoryGB: 4, MinZones: 2, Load: 0.1, Planned: 0.1})
		for _, m := range []*Machine{&w.machines[2*i%6], &w.machines[(2*i+1)%6]} {
			m.MemoryGB, m.Copies = 16, append(m.Copies, Copy{ID: id, State: Held})
		}
	}
	w.versions = append(w.versions, Version{ID: "large", MemoryGB: 8, MinZones: 2, Planned: 0.1})
	w.settle()
	if w.zonesOf("large") != 2 {
		t.Errorf("the machines hold %v", w.last.Lists)
	}
}

func TestAVersionThatFailsToLoadGoesNoFurther(t *testing.T) {
	w := newWorld(t, 1, 12, 5)
	w.settle()
	next := w.renew(0)
	w.broken = w.versions[next].ID
	w.settle()
	tried := 0
	for _, m := range w.machines {
		if slices.Contains(m.Copies, Copy{ID: w.broken, State: Failed}) {
			tried++
		}
	}
	if tried != 1 || w.last.Ready[next] != 0 {
		t.Errorf("%d machines tried it, and it is ready for %v", tried, w.last.Ready[next])
	}
}

func TestMachinesAreReleasedOnlyOnceTheirCopiesAreElsewhere(t *testing.T) {
	w := newWorld(t, 1, 46, 100)
	w.settle()
	for i := range 6 {
		w.machines[i].Leaving = true
	}
	for range 100 {
		w.step()
		for i, releasable := range slices.Backward(w.last.Releasable) {
			if releasable {
				w.machines = slices.Delete(w.machines, i, i+1)
			}
		}
		for _, v := range w.versions {
			if w.zonesOf(v.ID) < 2 {
				t.Fatalf("%s was left in %d zones", v.ID, w.zonesOf(v.ID))
			}
		}
	}
	if len(w.machines) != 40 {
		t.Errorf("%d machines are left", len(w.machines))
	}
}

func BenchmarkAPoolAtRest(b *testing.B) {
	w := newWorld(b, 1, 600, 1000)
	for i, list := range Next(w.machines, w.versions).Lists {
		for _, c := range list {
			w.machines[i].Copies = append(w.machines[i].Copies, Copy{ID: c.ID, State: Held})
		}
	}
	for b.Loop() {
		Next(w.machines, w.versions)
		Divide(w.machines, w.versions)
	}
}

func TestAVersionWithQueriesAndNoCopyIsTriedPastOneFailure(t *testing.T) {
	w := newWorld(t, 1, 6, 1)
	w.machines[0].Copies = []Copy{{ID: "v0", State: Failed}}
	w.settle()
	if w.zonesOf("v0") == 0 {
		t.Errorf("the machines hold %v", w.last.Lists)
	}
}
