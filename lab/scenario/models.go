package scenario

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/control/settings"
	"larkspur/internal/control/store"
)

// MaxModels is how many models a scenario may have.
const MaxModels = 1000

// minRefreshGap bounds how often the operator gives a command.
const minRefreshGap = 100 * time.Millisecond

// refreshStream keeps the order of refreshes apart from the seed's other draws.
const refreshStream = 0x72656672657368

// Models describes several models, which all have the catalog's curves. Files number them from 1. Everywhere else a
// model is known by its index, which is from 0.
type Models struct {
	Population
	// MemoryGB is dealt out to the models in turn. It is empty if the file gives no sizes.
	MemoryGB []float64 `json:"memory_gb,omitempty"`
	// MinZones is the fewest zones that each must serve from.
	MinZones int     `json:"min_zones"`
	Load     Loading `json:"load"`
	// RefreshEvery is how often each gets a new version. 0 means never.
	RefreshEvery time.Duration `json:"refresh_every,omitempty"`
}

// Loading is what it costs a running machine to load a model.
type Loading struct {
	Fixed        time.Duration `json:"fixed,omitempty"`
	PerGB        time.Duration `json:"per_gb,omitempty"`
	SlowsCallsBy float64       `json:"slows_calls_by"`
}

// Loading returns what it costs a running machine to load a model. Without the key models it costs nothing.
func (s *Scenario) Loading() Loading {
	if s.Models == nil {
		return Loading{}
	}
	return s.Models.Load
}

// SwapShares has two models trade their shares of the load, linearly and unannounced.
type SwapShares struct {
	Models [2]int        `json:"models"` // their indexes
	Over   time.Duration `json:"over,omitempty"`
}

// Swap is a SwapShares with its start.
type Swap struct {
	*SwapShares
	From time.Duration
}

// Progress returns the share of each model's load that has gone to the other by t.
func (s *Swap) Progress(t time.Duration) float64 { return progress(s.From, s.Over, t) }

// Swaps lists the swaps in order.
func (s *Scenario) Swaps() (swaps []Swap) {
	for _, e := range s.Events {
		if e.SwapShares != nil {
			swaps = append(swaps, Swap{e.SwapShares, e.At})
		}
	}
	return swaps
}

// ModelCount returns how many models there are. Without the key models there is one.
func (s *Scenario) ModelCount() int {
	if s.Models == nil {
		return 1
	}
	return s.Models.Count
}

// ModelID names the model with an index, in the version that it starts with. The first is the catalog's own, unless the
// file lists its models for a pipeline.
func (s *Scenario) ModelID(index int) catalog.ModelID {
	if s.Pipeline() != nil {
		return s.FirstModels[index].ModelID
	}
	id := s.Catalog.First()
	if index > 0 {
		id.Model = fmt.Sprintf("model-%d", index+1)
	}
	return id
}

// FirstModelShares returns each model's share of the load before any swap.
func (s *Scenario) FirstModelShares() []float64 {
	if s.Models == nil {
		return []float64{1}
	}
	return s.Models.shares()
}

// Apply moves the models' shares as far as the swap has come by t.
func (s *Swap) Apply(shares []float64, t time.Duration) {
	a, b := s.Models[0], s.Models[1]
	moved := (shares[b] - shares[a]) * s.Progress(t)
	shares[a] += moved
	shares[b] -= moved
}

// shares returns each member's share. They sum to 1.
func (p Population) shares() []float64 {
	shares, total := make([]float64, p.Count), 0.0
	for k := range shares {
		shares[k] = math.Pow(float64(k+1), -p.Zipf)
		total += shares[k]
	}
	for k := range shares {
		shares[k] /= total
	}
	return shares
}

// Refresh is a rollout of a model's next version, with no canary.
type Refresh struct {
	At time.Duration
	catalog.ModelID
}

// Refreshes yields those that begin during the run, in order. They are evenly staggered, and the first comes after one gap.
func (s *Scenario) Refreshes() iter.Seq[Refresh] {
	return func(yield func(Refresh) bool) {
		m := s.Models
		if m == nil || m.RefreshEvery == 0 {
			return
		}
		order, gap := rand.New(rand.NewPCG(s.Seed, refreshStream)).Perm(m.Count), m.RefreshEvery/time.Duration(m.Count)
		for n, at := 0, gap; at < s.Load.End(); n, at = n+1, at+gap {
			id := s.ModelID(order[n%m.Count])
			id.Version = fmt.Sprintf("refresh-%d", n/m.Count+1)
			if !yield(Refresh{at, id}) {
				return
			}
		}
	}
}

func (s *Scenario) readModels(v input.Value) *Models {
	if !v.Given() {
		return nil
	}
	v.Keys("count", "zipf", "memory_gb", "min_zones", "load", "refresh_every")
	m := &Models{
		Population: Population{v.Get("count").Int(1, MaxModels), v.Get("zipf").Or("0").Float(0, maxZipf)},
		MemoryGB:   s.readModelSizes(v.Get("memory_gb")),
		MinZones:   v.Get("min_zones").Or("1").Int(1, settings.MaxItems),
		Load:       readLoading(v.Get("load")),
	}
	if zones := len(s.Catalog.Zones()); m.MinZones > max(1, zones) {
		v.Get("min_zones").Failf("is %d, and the catalog has %d zones", m.MinZones, zones)
	}
	if every := v.Get("refresh_every"); every.Given() {
		m.RefreshEvery = every.Duration(minRefreshGap*time.Duration(m.Count), longestRun)
	}
	for index, share := range m.shares() {
		if m.Count > 1 { // or it is whichever the machines run, as without the key
			first := store.ModelShare{ModelID: s.ModelID(index), Share: share}
			first.MinZones = m.MinZones
			if len(m.MemoryGB) > 0 {
				first.MemoryGB = m.MemoryGB[index%len(m.MemoryGB)]
			}
			s.FirstModels = append(s.FirstModels, first)
		}
	}
	for index := 1; index < m.Count; index++ {
		if name := s.ModelID(index).Model; name == s.ModelID(0).Model {
			v.Failf("the catalog's model is named %s, which is the name of model %d", name, index+1)
		}
	}
	return m
}

func (s *Scenario) readModelSizes(v input.Value) (sizes []float64) {
	if !v.Given() {
		return nil
	}
	for _, item := range v.List(1, MaxModels, "sizes in GB") {
		size := catalog.ReadMemory(item)
		if !s.Catalog.Holds(size) {
			item.Failf("no type of the catalog has room for a model of %v GB", size)
		}
		sizes = append(sizes, size)
	}
	return sizes
}

func readLoading(v input.Value) Loading {
	if v.Given() {
		v.Keys("fixed", "per_gb", "slows_calls_by")
	}
	return Loading{readTime(v.Get("fixed").Or("0s")), readTime(v.Get("per_gb").Or("0s")), v.Get("slows_calls_by").Or("1").Float(1, 1000)}
}

// readModel reads a model's number, and returns its index.
func (s *Scenario) readModel(v input.Value) int {
	if s.Models == nil {
		v.Failf("names a model by its number, and the scenario has no key models")
	}
	return v.Int(1, s.ModelCount()) - 1
}

func (s *Scenario) readSwap(v input.Value) *SwapShares {
	v.Keys("models", "over")
	first, second := v.Get("models").Pair("the numbers of two models")
	swap := &SwapShares{[2]int{s.readModel(first), s.readModel(second)}, readTime(v.Get("over").Or("0s"))}
	if swap.Models[0] == swap.Models[1] {
		v.Get("models").Failf("names one model twice")
	}
	return swap
}
