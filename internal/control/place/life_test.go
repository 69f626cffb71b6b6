package place

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/lab/long"
)

var showLists = flag.Bool("lists", false, "print what each machine holds at the end of a life")

// These are like the reference catalogs' types, for a deadline of 60 ms.
var (
	small   = Machine{Name: "small", MemoryGB: 16, Capacity: 9700, Batches: Batches{1, 290, 22}}
	mid     = Machine{Name: "mid", MemoryGB: 21, Capacity: 52500, Batches: Batches{4, 310, 20}}
	accel   = Machine{Name: "accel", MemoryGB: 16, Capacity: 72000, Batches: Batches{1, 1440, 520}}
	fastMid = Machine{Name: "fast-mid", MemoryGB: 21, Capacity: 122000, Batches: Batches{4, 530, 50}}
	gpu     = Machine{Name: "gpu", MemoryGB: 24, Capacity: 149000, Batches: Batches{1, 2600, 260}}
)

// stock is some machines of one type in each zone.
type stock struct {
	Machine
	inZone [3]int
}

// life plays a pool second by second. Loads take time, and a model gets a new version every 12 s.
type life struct {
	world
	cellsInZone int
	local       bool // callers prefer their own zone
	now         int
	loadedAt    map[string]int // by machine
	began       map[string]int // rollouts, by version
	order       []int

	slowestRollout, loadingSeconds, machineSeconds int
	// worst is the least capacity that a version had for its load. narrow is the most of its load that went to too few slots.
	worst, narrow float64
}

func newLife(t testing.TB, models int, zipf float64, cellsInZone int, local bool, stocks ...stock) *life {
	l := &life{world: world{TB: t}, cellsInZone: cellsInZone, local: local, loadedAt: map[string]int{}, began: map[string]int{}}
	l.order = rand.New(rand.NewPCG(1, 1)).Perm(models)
	l.rent(stocks...)
	capacity, sum := 0.0, 0.0
	for _, m := range l.machines {
		capacity += m.Capacity
	}
	for k := range models {
		sum += math.Pow(float64(k+1), -zipf)
	}
	for k := range models {
		name, load := fmt.Sprint(k+1), 0.9*capacity/sum*math.Pow(float64(k+1), -zipf)
		l.versions = append(l.versions, Version{
			ID: name, Model: name, MemoryGB: []float64{4, 1, 8, 0.5, 2}[k%5], MinZones: 2, Load: load, Planned: load,
			Queries: Queries{220, 1000, 18 * time.Millisecond},
		})
	}
	for i, list := range Next(l.machines, l.versions).Lists {
		for _, c := range list {
			l.machines[i].Copies = append(l.machines[i].Copies, Copy{ID: c.ID, State: Held})
		}
	}
	return l
}

func (l *life) rent(stocks ...stock) {
	for _, s := range stocks {
		for zone, n := range s.inZone {
			for i := range n {
				m := s.Machine
				m.Zone = fmt.Sprint(zone)
				m.Name, m.Cell = fmt.Sprint(m.Name, "-", zone, "-", i, "-", l.now), fmt.Sprint(zone, "-", i%l.cellsInZone)
				if l.local {
					m.Region = m.Zone
				}
				l.machines = append(l.machines, m)
			}
		}
	}
}

func (l *life) version(id string) *Version {
	return &l.versions[slices.IndexFunc(l.versions, func(v Version) bool { return v.ID == id })]
}

// play goes on for some seconds, and keeps the figures of those alone.
func (l *life) play(seconds int) {
	l.worst, l.narrow, l.slowestRollout, l.loadingSeconds, l.machineSeconds = math.Inf(1), 0, 0, 0, 0
	for range seconds {
		l.now++
		name := fmt.Sprint(1 + l.order[l.now/12%len(l.order)])
		if l.now%12 == 0 && !slices.ContainsFunc(l.versions, func(v Version) bool { return v.Model == name && v.Load == 0 }) {
			next := l.renew(slices.IndexFunc(l.versions, func(v Version) bool { return v.Model == name }))
			l.began[l.versions[next].ID] = l.now
		}
		l.last = Next(l.machines, l.versions)
		l.obey()
		l.judge()
		l.endRollouts()
	}
	l.Logf("at %d s: slowest rollout %d s, loading %.1f%% of the time, least capacity %.3f times the load, narrow %.2f, crossing %.3f",
		l.now, l.slowestRollout, 100*float64(l.loadingSeconds)/float64(l.machineSeconds), l.worst, l.narrow, l.crossing())
	if *showLists {
		for _, m := range l.machines {
			l.Log(m.Cell, m.Name, m.Copies)
		}
		l.Log(l.began)
	}
}

func (l *life) obey() {
	for i := range slices.Backward(l.machines) {
		m := &l.machines[i]
		m.Copies = l.last.Lists[i]
		l.machineSeconds++
		if next := slices.IndexFunc(m.Copies, func(c Copy) bool { return c.State == Loading }); next >= 0 {
			l.loadingSeconds++
			if l.loadedAt[m.Name] < l.now {
				l.loadedAt[m.Name] = l.now + 1 + int(2*l.version(m.Copies[next].ID).MemoryGB)
			} else if l.loadedAt[m.Name] == l.now {
				m.Copies[next].State = Held
			}
		}
		if l.last.Releasable[i] {
			l.machines = slices.Delete(l.machines, i, i+1)
		}
	}
}

func (l *life) endRollouts() {
	var ready []string
	for i, v := range l.versions {
		if began, active := l.began[v.ID]; active {
			l.slowestRollout = max(l.slowestRollout, l.now-began)
			if l.last.Ready[i] >= v.Planned {
				ready = append(ready, v.ID)
			}
		}
	}
	for _, id := range ready {
		l.version(id).Load = l.version(id).Planned
		l.versions = slices.DeleteFunc(l.versions, func(v Version) bool { return v.ID+"'" == id })
		delete(l.began, id)
	}
}

func (l *life) judge() {
	type place struct{ cell, id string }
	d, widths, sent := Divide(l.machines, l.versions), map[place]float64{}, map[place]float64{}
	for i, m := range l.machines {
		for id, share := range d.Shares[i] {
			widths[place{m.Cell, id}] += m.width(l.versions[0].Queries)
			sent[place{m.Cell, id}] += share * m.Capacity
		}
	}
	narrow := map[string]float64{}
	for at, width := range widths {
		if width < wideShare*l.versions[0].Largest {
			narrow[at.id] += sent[at]
		}
	}
	for i, v := range l.versions {
		if v.Load > 0 {
			l.worst, l.narrow = min(l.worst, d.Capacity[i]/v.Load), max(l.narrow, narrow[v.ID]/d.Capacity[i])
		}
	}
}

// crossing returns the share of the load that has no capacity in its own region, if callers are where the machines are.
func (l *life) crossing() (share float64) {
	inRegion, has, capacity, load := map[string]float64{}, map[[2]string]float64{}, 0.0, 0.0
	for i, shares := range Divide(l.machines, l.versions).Shares {
		m := l.machines[i]
		inRegion[m.Region] += m.Capacity
		capacity += m.Capacity
		for id, part := range shares {
			has[[2]string{m.Region, id}] += part * m.Capacity
		}
	}
	for _, v := range l.versions {
		load += v.Load
		for region, part := range inRegion {
			share += max(0, v.Load*part/capacity-has[[2]string{region, v.ID}])
		}
	}
	return share / load
}

// expectWell checks the latest play.
func (l *life) expectWell(leastCapacity float64) {
	l.Helper()
	if l.slowestRollout > 150 || l.worst < leastCapacity || l.narrow > 0 || l.crossing() > 0.01 {
		l.Error("a rollout was slow, a version lacked capacity or slots, or queries cross zones")
	}
}

func (l *life) usable() float64 {
	capacity := 0.0
	for _, m := range l.machines {
		capacity += m.Capacity
	}
	return Divide(l.machines, l.versions).Usable(l.versions) / capacity
}

func (l *life) lose(gone func(Machine) bool) { l.machines = slices.DeleteFunc(l.machines, gone) }

var lives = []struct {
	name          string
	models, cells int
	zipf          float64
	local         bool
	stocks        []stock
}{
	{"slow", 100, 3, 1, true, []stock{{small, [3]int{120, 120, 120}}, {mid, [3]int{32, 25, 12}}}},
	{"accelerated", 100, 3, 1, true, []stock{{small, [3]int{120, 120, 120}}, {accel, [3]int{17, 17, 11}}}},
	{"even", 100, 3, 0, true, []stock{{small, [3]int{120, 120, 120}}, {mid, [3]int{32, 25, 12}}}},
	{"steep", 20, 3, 2, true, []stock{{small, [3]int{60, 60, 60}}, {accel, [3]int{9, 9, 6}}}},
	{"tight-gpus", 100, 1, 1, false, []stock{{gpu, [3]int{7, 7, 7}}, {fastMid, [3]int{8, 8, 8}}}},
	{"gpus", 100, 3, 1, false, []stock{{gpu, [3]int{70, 70, 70}}, {fastMid, [3]int{78, 78, 78}}}},
}

func TestPoolsStayWellThroughRolloutsAndLosses(t *testing.T) {
	long.Test(t)
	for _, c := range lives {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			l := newLife(t, c.models, c.zipf, c.cells, c.local, c.stocks...)
			l.play(600)
			l.expectWell(1)

			t.Log("a zone is lost, and the others get more machines")
			l.lose(func(m Machine) bool { return m.Zone == "1" })
			l.play(45)
			first := len(l.machines)
			for _, s := range c.stocks {
				l.rent(stock{s.Machine, [3]int{(s.inZone[1] + 1) / 2, 0, s.inZone[1] / 2}})
			}
			last := len(l.machines)
			l.play(30)
			if usable := l.usable(); usable < 0.9 {
				t.Errorf("30 s later, %.2f of the capacity is of use", usable)
			}
			l.play(30)
			l.play(120)
			l.expectWell(1)

			t.Log("the zone returns, and those machines leave")
			for _, s := range c.stocks {
				l.rent(stock{s.Machine, [3]int{1: s.inZone[1]}})
			}
			l.play(15)
			for i := first; i < last; i++ {
				l.machines[i].Leaving = true
			}
			l.play(120)
			l.expectWell(0.85) // machines go once all but a trace of the load has capacity
			if slices.ContainsFunc(l.machines, func(m Machine) bool { return m.Leaving }) {
				t.Error("some are still there")
			}
		})
	}
}

// The pool of a million queries a second.
func BenchmarkTwelveThousandSlowMachines(b *testing.B) {
	found := func() *life {
		return newLife(b, 100, 1, 58, true, stock{small, [3]int{4000, 4000, 4000}}, stock{mid, [3]int{1050, 830, 380}})
	}
	l := found()
	for name, do := range map[string]func(){
		"founding": func() { found() }, "step": func() { Next(l.machines, l.versions) }, "division": func() { Divide(l.machines, l.versions) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
		})
	}
}

// A rating must count a machine 10 s after its boot, so new ones must be of use by about then.
func TestNewMachinesSoonHaveWork(t *testing.T) {
	for _, c := range lives[:3] {
		l := newLife(t, c.models, c.zipf, c.cells, c.local, c.stocks...)
		for i := range l.versions {
			l.versions[i].Load *= 1.7
			l.versions[i].Planned *= 1.7
		}
		l.now++
		l.rent(stock{mid, [3]int{40, 35, 25}})
		l.play(10)
		if usable := l.usable(); usable < 0.82 {
			t.Errorf("%s: %.2f of the capacity is of use", c.name, usable)
		}
	}
}
