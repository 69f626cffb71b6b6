package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/known"
)

func TestKnownIssueMachinesThatBootWhileEveryDispatcherMovesMeetTheDemandInTime(t *testing.T) {
	known.Issue(t, "a machine knows only the addresses in its request, so it is replaced, and its boot begins again")
	t.Parallel()
	r := ready(t, settings(100, 3000))
	r.change(edits.Edit{DemandQPS: new(4000.0)})
	due := r.Now() + 20*time.Second + r.initial.Catalog.Type("cheap").Boot
	r.RunFor(22 * time.Second)
	for _, d := range r.dispatchers {
		d.uplink.Close()
		d.reported, d.uplink = nil, uplink.New(d.node, uplink.Options{
			Controllers: peers, Self: config.Dispatcher{Name: d.name, Addr: d.name + "-moved"},
			OnSnapshot: func(v *config.Snapshot) { d.snapshot = v }, Summarize: d.summarize,
		})
		r.RunFor(time.Second)
	}
	r.runUntil(due)
	r.expect(r.latest().RatedQPS >= 4000, "the demand isn't met")
}
