package watch

import (
	"fmt"
	"math"
	"time"

	"larkspur/internal/control/scale"
)

// floorMargin is how much sooner than a boot needs it the machines of a floor are ordered, in case some are refused.
const floorMargin = time.Minute

// followLoad gives the scaler a sample, and writes its answer into a view. The scaler counts products, so that a change of sizes
// needs no time to show in it.
func (w *Watcher) followLoad(v *View) {
	s, sample := &v.Settings, &v.Sample
	if !s.Auto {
		w.scaler = nil
		return
	}
	if w.scaler == nil {
		w.scaler = scale.New(v.Learnt)
	}
	size, floor := s.PlannedWorkload().MeanSize(), v.Floors.Within(v.TimeOfDay, v.Lead+floorMargin)
	fixed := v.Fixed / size
	was, load := max(0, s.DemandQPS-fixed), max(0, sample.Products-v.FixedLoad)
	demand := max(was, floor)
	if sample.Heard && (v.Rating.QPS > 0 || load > 0) {
		demand = w.scaler.Observe(scale.Sample{At: v.TimeOfDay, Load: load, Demand: was * size, Floor: floor * size, Lead: v.Lead, Partial: v.Blind}) / size
		if f := w.scaler.Forecast(); s.Sharing.Models > 0 && f.Basis == scale.Trend {
			demand = min(demand, max(floor, paced(was, (1+f.Headroom)*load/size)))
		}
	}
	if update, ok := w.scaler.Unsaved(); ok {
		v.Unsaved = &update
	}
	if demand == 0 && s.DemandQPS == 0 {
		return // with no demand to start from, the pool stays at its largest until there is a load to follow
	}
	demand = max(1, demand)
	if math.Abs(demand-was) > 1e-6*demand {
		s.DemandQPS = demand + fixed
		v.note("%s calls for %.0f queries a second", describeBasis(w.scaler.Forecast(), demand, floor), demand)
	}
}

// FollowQueries is Follow for a pipeline, which has only a demand. That counts queries, since its models follow their sizes.
func (w *Watcher) FollowQueries(v *View) {
	v.Sample.Products = v.Sample.Queries * v.Settings.PlannedWorkload().MeanSize()
	w.followLoad(v)
}

// sharedPace is the share by which a trend may raise a shared pool's demand in one sample, beyond what the load needs already.
const sharedPace = 0.01

// paced returns the most that a trend may take a shared pool's demand to. A rating must count a machine 10 s after its boot, when a
// shared one has loaded only enough to be about half used. If a steep trend doubled the pool at once, the rating would pass the load
// some seconds before the machines could carry it. What the load needs already is never held back. See journal/catching-up.md.
func paced(demandQPS, neededQPS float64) float64 { return (1 + sharedPace) * max(demandQPS, neededQPS) }

func describeBasis(f scale.Forecast, demand, floor float64) string {
	switch {
	case demand <= floor*(1+1e-6):
		return "a scheduled floor"
	case f.Basis == scale.Season:
		return fmt.Sprintf("the load, which repeats every %v,", f.Period)
	}
	return "the load"
}

// Forecast returns the forecast of the load, in products a second. It has no basis unless the demand follows the load.
func (w *Watcher) Forecast() scale.Forecast {
	if w.scaler == nil {
		return scale.Forecast{}
	}
	return w.scaler.Forecast()
}
