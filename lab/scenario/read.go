package scenario

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/input"
	"larkspur/internal/control/settings"
)

// Limits on a scenario.
const (
	maxClients  = 10_000
	maxShoppers = 1 << 40
	maxZipf     = 100
	longestRun  = 366 * 24 * time.Hour
)

// Read reads and checks a scenario file. A bare name, such as "peak", is a built-in scenario unless a file has it.
func Read(path string) (*Scenario, error) { return read(path, true, nil) }

// ReadScaled reads a scenario, and scales it as --scale asks.
func ReadScaled(path string, scale float64) (*Scenario, error) {
	return readScaled(path, scale, true, nil)
}

// ReadOrIdle is ReadScaled that also takes a cluster's settings alone, as a scenario without traffic.
func ReadOrIdle(path string, scale float64) (*Scenario, error) {
	return readScaled(path, scale, false, nil)
}

func readScaled(path string, scale float64, needLoad bool, traffic *Traffic) (*Scenario, error) {
	if err := settings.CheckScale(scale); err != nil {
		return nil, err
	}
	s, err := read(path, needLoad, traffic)
	if err != nil {
		return nil, err
	}
	return s.Scale(scale), nil
}

func read(path string, needLoad bool, traffic *Traffic) (*Scenario, error) {
	f, err := input.File{}.Find(path, "scenarios")
	if err != nil {
		return nil, err
	}
	s := new(Scenario)
	err = input.ReadYAML(f, func(v input.Value) {
		if traffic != nil {
			traffic.replaceIn(v, needLoad)
		}
		s.read(v, needLoad)
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Scenario) read(v input.Value, needLoad bool) {
	s.ReadValue(v)
	if v.Failed() {
		return
	}
	s.Seed = v.Get("seed").Or("1").Uint64()
	s.readActual(v.Get("actual_catalog"))
	s.Cloud = readHabits(v.Get("cloud"))
	s.Clients = readPopulation(v.Get("clients"), "8", "0", maxClients)
	s.Shoppers = readPopulation(v.Get("shoppers"), "40000000", "1", maxShoppers)
	models, load, events := v.Get("models"), v.Get("load"), v.Get("events")
	onlySettings := !needLoad && !load.Given() && !events.Given()
	switch { // the settings' own list has been read
	case onlySettings && models.IsList():
	case s.Pipeline() != nil:
		s.checkPipeline(v)
	default:
		s.Models = s.readModels(models)
	}
	if onlySettings {
		s.Load = Load{{At: time.Second}}
		return
	}
	s.readTopK(v.Get("top_k"))
	s.readTraffic(v.Get("tenants"))
	s.Load = readLoad(load)
	if !v.Failed() && events.Given() {
		for _, item := range events.List(0, settings.MaxItems, "events") {
			s.Events = append(s.Events, s.inEachZone(s.readEvent(item))...)
		}
		slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	}
	if !v.Failed() {
		s.checkZones(v)
	}
}

func (s *Scenario) readActual(actual input.Value) {
	s.Actual = s.Catalog
	if !actual.Given() {
		return
	}
	s.Actual.Types = slices.Clone(s.Catalog.Types)
	for _, t := range settings.ReadCatalog(actual).Types {
		known := s.Actual.Type(t.Name)
		if known == nil || t.Slots > known.Slots || t.Curve.Max() < known.Curve.Max() {
			actual.Failf("its type %q must be in the catalog too, with no fewer slots there, and take batches as large", t.Name)
			return
		}
		if t.Slots < known.Slots {
			known.Calls, known.Slots = known.Slots, t.Slots
		}
		known.TakeProfile(&t)
		known.SpeedSpread = t.SpeedSpread
	}
}

func readPopulation(v input.Value, count, zipf string, most int) Population {
	if v.Given() {
		v.Keys("count", "zipf")
	}
	return Population{v.Get("count").Or(count).Int(1, most), v.Get("zipf").Or(zipf).Float(0, maxZipf)}
}

func readLoad(v input.Value) Load {
	var load Load
	for _, item := range v.List(1, settings.MaxItems, "{at, qps} or {at, rated} points") {
		item.Keys("at", "qps", "rated")
		item.OneOf("qps", "rated")
		p := LoadPoint{
			At:    item.Get("at").Duration(0, longestRun),
			QPS:   item.Get("qps").Or("0").Float(0, settings.MaxQPS),
			Rated: item.Get("rated").Or("0").Float(0, 1000),
		}
		if len(load) > 0 && p.At < load.End() {
			item.Get("at").Failf("times can't go back, and %v comes after %v", p.At, load.End())
		}
		load = append(load, p)
	}
	if len(load) > 0 && load.End() == 0 {
		v.Failf("the run ends at the last point, which must come after 0s")
	}
	return load
}
