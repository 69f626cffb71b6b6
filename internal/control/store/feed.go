package store

import (
	"cmp"
	"maps"
	"math"
	"reflect"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/plan"
)

// Pipelines feed their stages' models. With 1,000 queries a second of 500 products due in 60 ms, two equal shares of the time, and
// a second stage that scores the best 50:
//
//	the first model gets   1,000 a second more, of 500 products in 30 ms
//	the second model gets  1,000 a second more, of  50 products in 30 ms
//
// All of that follows from the rest of the settings, so FeedModels may be called at any time. A fallback adds nothing: it is
// called only when machines are short, and its room is its model's own demand.

// source is some of a pool's queries.
type source struct {
	qps     float64
	auto    bool
	classes []catalog.Class
	// clump is how many of them come together beyond the first, which adds to the square of their catalog.Workload's GapCV.
	clump float64
	// stages is how many calls in all must be in time for one of them to be of use.
	stages int
}

// FeedModels divides each pipeline's time among its stages, and brings the models' demands and declared workloads in line with the
// pipelines'. It reports whether that has changed the draft.
func (d *Draft) FeedModels() (changed bool) {
	sent := map[string][]source{}
	for _, p := range d.Settings().Pipelines {
		if !d.Settings().hasModelsOf(&p) {
			continue // which is a fault
		}
		if divided := d.Settings().divided(p); !slices.Equal(divided.Stages, p.Stages) {
			p, changed = divided, true
			*d.EditPipeline(p.Name) = p
		}
		clump := 0.0
		for i, stage := range p.Stages {
			calls := catalog.Workload{Classes: p.StageClasses(i)}
			sent[stage.Model] = append(sent[stage.Model], source{p.Traffic.DemandQPS, p.Traffic.Auto, calls.Classes, clump, len(p.Stages)})
			clump = max(1, min(queriesInBatch(d.Settings().profilesOf(stage.Model), &calls), p.Traffic.DemandQPS*calls.ShortestDeadline().Seconds())) - 1 // no more end together than arrive in their time
		}
	}
	for i := range d.Settings().Models {
		m := &d.Settings().Models[i]
		if was := d.Settings().TrafficOf(m); was.Direct != nil || sent[m.Name] != nil {
			changed = d.setTraffic(m, fed(*was, sent[m.Name])) || changed
		}
	}
	if s := d.Settings(); s.SharesMachines && (s.Direct != nil || len(sent) > 0) {
		changed = d.setTraffic(&s.Pooled()[0], s.fedPool()) || changed
		d.EditSettings().SumDemands()
	}
	return changed
}

func (d *Draft) setTraffic(m *Model, t Traffic) (changed bool) {
	if reflect.DeepEqual(d.Settings().TrafficOf(m), &t) {
		return false
	}
	*d.EditTraffic(m) = t
	return true
}

// divided returns a pipeline with the shares of its time that its models' profiles call for.
func (s *Settings) divided(p Pipeline) Pipeline {
	w := p.Traffic.Workload
	for _, stage := range p.Stages {
		w.Delay = w.Delay.AtLeast(s.TrafficOf(s.Model(stage.Model)).DeclaredWorkload().Delay)
	}
	p.Divide(&w, s.profilesOf)
	return p
}

// profilesOf returns the types as they run a model's heaviest version.
func (s *Settings) profilesOf(model string) (types []catalog.Type) {
	m := s.Model(model)
	for _, t := range new(s.PlanningSettings(m, m.Heaviest().Tag)).Lasting().Types {
		types = append(types, *t.Costing(m.Heaviest().Cost, 1))
	}
	return types
}

// queriesInBatch returns how many calls end together, on the type that is cheapest for them, in a batch that takes half of their time.
// The next stage gets those all at once. A GPU's 20 made that stage refuse a tenth of its load, until its cells expected them.
func queriesInBatch(types []catalog.Type, calls *catalog.Workload) float64 {
	half, size := calls.ShortestDeadline()/2, calls.MeanSize()
	queries, best := 1.0, 0.0
	for i := range types {
		t := &types[i]
		if value := t.Limit(half, size) / float64(max(1, t.Price)); value > best {
			queries, best = float64(t.CurveFor(size).Best(half)*sets.OneIf(!t.Whole))/size, value
		}
	}
	return max(1, queries)
}

// StageClasses returns the calls that a stage makes for the queries that callers are declared to send.
func (p *Pipeline) StageClasses(stage int) []catalog.Class {
	classes := slices.Clone(p.Traffic.Workload.Classes)
	for i := range classes {
		c := &classes[i]
		c.Deadline, c.Sizes = p.Time(stage, c.Deadline), slices.Clone(c.Sizes)
		for j := range c.Sizes {
			c.Sizes[j].Products = p.Rows(stage, c.Sizes[j].Products)
		}
	}
	return blend([]source{{qps: 1, classes: classes}})
}

// Staging returns plan.Request.Staging for a model's pool.
func (s *Settings) Staging(m *Model) time.Duration {
	seconds := 0.0 // each second
	for i := range s.Pipelines {
		if p := &s.Pipelines[i]; s.SharesMachines || p.Stages[0].Model == m.Name {
			for stage := range p.Stages {
				seconds += p.Traffic.DemandQPS * plan.StageTime((&catalog.Workload{Classes: p.StageClasses(stage)}).MeanSize())
			}
		}
	}
	demand := s.DemandQPS
	if !s.SharesMachines {
		demand = s.TrafficOf(m).DemandQPS
	}
	return time.Duration(seconds / max(1, demand) * float64(time.Second)).Round(time.Microsecond)
}

// fed returns a model's traffic with what pipelines send it, which may be nothing.
func fed(t Traffic, sent []source) Traffic {
	qps := 0.0
	for _, from := range sent {
		qps += from.qps
	}
	if auto := slices.ContainsFunc(sent, isAuto); qps != t.Piped.QPS || auto != t.Piped.Auto {
		t.SetPiped(qps, auto)
	}
	demand := t.DemandQPS
	declare(&t, t.DirectQPS(), sent)
	t.DemandQPS = demand
	return t
}

// fedPool returns a shared pool's traffic. Stages have less time than the pool's own classes, so it is planned for its models' calls too.
func (s *Settings) fedPool() Traffic {
	var sent []source
	direct, stages := 0.0, 0
	for i := range s.Pipelines {
		stages = max(stages, len(s.Pipelines[i].Stages))
	}
	if s.FirstSharer() != nil {
		direct = s.SharedQPS // an automatic demand's first rate will do, since such a pool follows the measured mix
	}
	for i := range s.Models {
		m := &s.Models[i]
		if t := m.Traffic; s.IsStage(m) {
			gaps := t.DeclaredWorkload().GapCV
			clump := gaps*gaps - t.Direct.GapCV*t.Direct.GapCV
			sent = append(sent, source{OwnDemand(m), t.FollowsLoad(), t.DeclaredWorkload().Classes, clump, stages})
		} else {
			direct += OwnDemand(m)
		}
	}
	t := s.Traffic
	declare(&t, direct, sent)
	return t
}

func isAuto(s source) bool { return s.auto }

// declare gives some traffic the declared mix of its direct queries and of other sources. The rated and planned mixes go with it,
// unless they have been measured to differ.
func declare(t *Traffic, directQPS float64, others []source) {
	was, classes, gaps := t.DeclaredWorkload().Classes, t.DirectWorkload().Classes, t.DirectWorkload().GapCV
	if t.Direct == nil && len(others) > 0 {
		reserveForStages(t, others)
	}
	t.Direct = nil
	if len(others) > 0 {
		all := append([]source{{qps: directQPS, auto: t.Auto, classes: classes}}, others...)
		t.Direct, classes, gaps = &catalog.Workload{Classes: classes, GapCV: gaps}, blend(all), clumped(gaps, all)
		nearGaps := math.Abs(gaps-t.Workload.GapCV) <= gapStep && t.Workload.GapCV >= t.Direct.GapCV
		if slices.ContainsFunc(all, isAuto) && nearGaps && nearlySame(was, classes) { // or every sample would have the pool planned again
			return
		}
	}
	if manifest.Same(was, classes) && gaps == t.DeclaredWorkload().GapCV && gaps == t.Workload.GapCV {
		return
	}
	t.Separate()
	t.Workload.GapCV, t.Declared.GapCV, t.Planned.GapCV = gaps, gaps, gaps
	if planned := *t.Planned; reflect.DeepEqual(planned.Classes, was) {
		planned.Classes = classes
		t.SetPlanned(planned)
	}
	if reflect.DeepEqual(t.Workload.Classes, was) {
		t.Workload.Classes = classes
	}
	t.Declared.Classes = classes
}

// reserveForStages raises the reserve of a pool that becomes a stage's. A pipeline's query is late if any of its calls is, and each has
// only part of the time to get over a stall. The leader gives back what the hosts turn out not to need.
func reserveForStages(t *Traffic, sources []source) {
	stages := slices.MaxFunc(sources, func(a, b source) int { return a.stages - b.stages }).stages
	if t.Reserve != nil && t.Reserve.Share < float64(stages)*plan.StartingReserve {
		t.Reserve = new(*t.Reserve)
		t.Reserve.Share = float64(stages) * plan.StartingReserve
	}
}

// gapStep is the grain of what clumps add to a GapCV.
const gapStep = 0.25

// clumped returns the GapCV of some sources, given that of their callers.
func clumped(gaps float64, sources []source) float64 {
	qps, clumps := 0.0, 0.0
	for _, from := range sources {
		qps, clumps = qps+from.qps, clumps+from.qps*from.clump
	}
	return gaps + gapStep*math.Round((math.Sqrt(gaps*gaps+clumps/qps)-gaps)/gapStep)
}

// blend returns the mix of several sources, with one class for each deadline.
func blend(sources []source) (classes []catalog.Class) {
	total, byDeadline := 0.0, map[time.Duration]map[int]float64{}
	for _, from := range sources {
		total += from.qps
	}
	for _, from := range sources {
		for _, c := range from.classes {
			if from.qps > 0 && byDeadline[c.Deadline] == nil {
				byDeadline[c.Deadline] = map[int]float64{}
			}
			for i := 0; i < len(c.Sizes) && from.qps > 0; i++ {
				byDeadline[c.Deadline][c.Sizes[i].Products] += from.qps / total * c.Share * c.Sizes[i].Weight
			}
		}
	}
	for _, deadline := range slices.Sorted(maps.Keys(byDeadline)) {
		c, shares := catalog.Class{Name: deadline.String(), Deadline: deadline}, byDeadline[deadline]
		for _, products := range slices.Sorted(maps.Keys(shares)) {
			c.Share, c.Sizes = c.Share+shares[products], append(c.Sizes, catalog.Size{Products: products, Weight: shares[products]})
		}
		for i := range c.Sizes {
			c.Sizes[i].Weight /= cmp.Or(c.Share, 1)
		}
		classes = append(classes, c)
	}
	return classes
}

// nearlySame reports whether two mixes have the same deadlines and sizes, and within a few percent the same products due at each deadline.
func nearlySame(a, b []catalog.Class) bool {
	const tolerance = 0.03 // of a query's products
	size := (&catalog.Workload{Classes: a}).MeanSize()
	return slices.EqualFunc(a, b, func(x, y catalog.Class) bool {
		sameSizes := slices.EqualFunc(x.Sizes, y.Sizes, func(i, j catalog.Size) bool { return i.Products == j.Products })
		return x.Deadline == y.Deadline && sameSizes && math.Abs(x.Share*x.MeanSize()-y.Share*y.MeanSize()) <= tolerance*size
	})
}
