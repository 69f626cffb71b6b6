package telemetry

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
)

func TestAPipelineIsSummedOverItsDispatchers(t *testing.T) {
	m := NewMeter(func() Limits { return Limits{} })
	search := config.PipelineUsage{Name: "search", Queries: 20, InTime: 10, Shrunk: 4, FellBack: 3, Refused: 2}
	search.Latency.Observe(40 * time.Millisecond)
	for second := range 61 {
		for _, dispatcher := range []string{"a", "b"} {
			m.Observe(time.Duration(second)*time.Second, dispatcher, &config.Summary{
				Span: time.Second, Pipelines: []config.PipelineUsage{search, {Name: "removed", Queries: 1}},
			})
		}
	}
	const recent, all = 2 * 31, 2 * 61 // summaries
	r := m.RecentPipeline("search", time.Minute)
	if r.Queries != 20*recent || r.Missed != 10*recent || r.Shrunk != 4*recent || r.FellBack != 3*recent || r.Refused != 2*recent {
		t.Errorf("its last half minute is %+v", r)
	}
	if r.OfferedQPS < 40 || r.OfferedQPS > 42 || r.P99 < 40 || r.P99 > 45 {
		t.Errorf("it has %g queries a second, in %g ms", r.OfferedQPS, r.P99)
	}
	m.KeepOnly(Listed{Pipelines: map[string]bool{"search": true}})
	totals := m.Totals().Pipelines
	if u := totals["search"]; len(totals) != 1 || u.Queries != 20*all || u.InTime != 10*all || u.Shrunk != 4*all || u.FellBack != 3*all || u.Refused != 2*all {
		t.Errorf("the totals are %+v", totals)
	}
}
