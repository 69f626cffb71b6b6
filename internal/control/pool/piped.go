package pool

import "larkspur/internal/base/catalog"

// A model that is a stage of some pipelines is rented for their calls, and for the queries that name it, which are direct. Its
// Traffic has the two together, as its cells see them, so whatever measures, plans or rates needs to know nothing of pipelines.
// Only what operators set or read is about the direct part alone.

// Piped says how a demand divides between pipelines and direct callers.
type Piped struct {
	// QPS is the calls a second that pipelines are to make. Auto says that some of those follow the load.
	QPS  float64 `json:"qps,omitempty"`
	Auto bool    `json:"auto,omitempty"`
	// DirectQPS is the rest of a fixed demand, exactly as it was given.
	DirectQPS float64 `json:"direct_qps,omitempty"`
}

// DirectQPS returns the demand that the operator has given the model itself.
func (t *Traffic) DirectQPS() float64 {
	switch {
	case t.Piped.QPS == 0:
		return t.DemandQPS
	case t.Auto:
		return max(1, t.DemandQPS-t.Piped.QPS)
	}
	return t.Piped.DirectQPS
}

// SetDirectQPS is the inverse of DirectQPS.
func (t *Traffic) SetDirectQPS(qps float64) {
	t.DemandQPS = qps + t.Piped.QPS
	if t.Piped.QPS > 0 {
		t.Piped.DirectQPS = qps
	}
}

// SetPiped replaces the pipelines' part of the demand.
func (t *Traffic) SetPiped(qps float64, auto bool) {
	direct := t.DirectQPS()
	t.Piped = Piped{QPS: qps, Auto: auto}
	t.SetDirectQPS(direct)
}

// DirectWorkload returns the declared workload of the queries that name the model.
func (t *Traffic) DirectWorkload() *catalog.Workload {
	if t.Direct == nil {
		return t.DeclaredWorkload()
	}
	w := *t.DeclaredWorkload()
	w.Classes, w.GapCV = t.Direct.Classes, t.Direct.GapCV
	return &w
}

// FollowsLoad reports whether any part of the demand does.
func (t *Traffic) FollowsLoad() bool { return t.Auto || t.Piped.Auto }
