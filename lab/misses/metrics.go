package misses

import (
	"io"
	"math"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"larkspur/internal/base/config"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/base/wire"
)

// Reading is what the dispatchers have reported to one controller so far, as its metrics show it.
type Reading struct {
	Causes telemetry.Causes
	// Hops has each time at the upper bound of its bucket in the metrics, so 17 ms counts as 24.
	Hops config.HopTimes
}

// ReadMetrics reads a controller's metrics, in Prometheus's text format.
func ReadMetrics(text io.Reader) (*Reading, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(text)
	if err != nil {
		return nil, err
	}
	r := &Reading{Causes: telemetry.Causes{}}
	for _, m := range families["larkspur_misses_total"].GetMetric() {
		r.Causes[label(m, "cause")] = uint64(m.GetCounter().GetValue())
	}
	for _, m := range families["larkspur_hop_seconds"].GetMetric() {
		for hop := range wire.Hops {
			if hop.String() == label(m, "hop") {
				r.Hops[hop] = histogramOf(m.GetHistogram())
			}
		}
	}
	return r, nil
}

func label(m *dto.Metric, name string) string {
	for _, l := range m.GetLabel() {
		if l.GetName() == name {
			return l.GetValue()
		}
	}
	return ""
}

// histogramOf converts cumulative buckets. Times beyond the last finite bound go just past it.
func histogramOf(h *dto.Histogram) (counts config.Histogram) {
	var below uint64
	for _, b := range h.GetBucket() {
		counts = append(counts, 0)
		for bound := b.GetUpperBound(); !math.IsInf(bound, 1) && config.HopBound(len(counts)-1) < seconds(bound); {
			counts = append(counts, 0)
		}
		counts[len(counts)-1], below = b.GetCumulativeCount()-below, b.GetCumulativeCount()
	}
	return counts
}

func seconds(s float64) time.Duration { return time.Duration(math.Round(s * float64(time.Second))) }

// Since returns what has been added since an earlier reading of the same controller, which may be nil.
// If any count has fallen, the controller has restarted, and all that it has now is new.
func (r *Reading) Since(earlier *Reading) *Reading {
	if earlier == nil {
		return r
	}
	added := &Reading{Causes: telemetry.Causes{}}
	for cause, n := range r.Causes {
		if n < earlier.Causes[cause] {
			return r
		}
		added.Causes[cause] = n - earlier.Causes[cause]
	}
	for hop, counts := range r.Hops {
		added.Hops[hop] = append(added.Hops[hop], counts...)
		for bucket, n := range earlier.Hops[hop][:min(len(counts), len(earlier.Hops[hop]))] {
			if counts[bucket] < n {
				return r
			}
			added.Hops[hop][bucket] -= n
		}
	}
	return added
}

// AddHops counts hops under the second in which their queries were due.
func (s *Seconds) AddHops(due time.Duration, hops *config.HopTimes) { s.at(due).Hops.Add(hops) }
