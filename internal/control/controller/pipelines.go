package controller

import (
	"larkspur/internal/base/config"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/store"
	"larkspur/internal/control/watch"
)

// An automatic demand of a pipeline follows the queries that name it, and its models' demands follow from that. If each model followed
// its own calls, a later stage would see a surge only once the stage before it had machines for it: one boot for each stage.

// hearPipelines gives each pipeline's part of a summary to that pipeline's watcher.
func (l *leader) hearPipelines(dispatcher string, s *config.Summary) {
	for _, u := range s.Pipelines {
		if w := l.gauges.pipelines[u.Name]; w != nil {
			w.Hear(dispatcher, &config.Summary{Offered: u.Offered})
		}
	}
}

// followPipelines takes a sample of each pipeline's load, and writes into a draft the demands that it calls for.
func (l *leader) followPipelines(d *store.Draft) {
	g, watchers := l.gauges, map[string]*watch.Watcher{}
	g.piped = map[string]float64{}
	var c *fleet.Census
	for _, p := range d.Settings().Pipelines {
		w := g.pipelines[p.Name]
		watchers[p.Name] = w
		if w == nil { // it has heard only part of this sample
			watchers[p.Name] = watch.New(watch.Loop{})
			continue
		}
		v := &watch.View{Situation: &pool.Situation{Settings: pool.Settings{Traffic: p.Traffic}}, Sample: w.Take(&g.meter), Blind: l.presence.Blind()}
		v.Sample.Heard, v.TimeOfDay, v.Floors, v.Learnt = g.meter.Heard(), l.opts.Clock(), p.Traffic.Floors, l.state.Learnt[p.Name]
		v.Rating.QPS = d.Base.PipelineRating(&p)
		for _, stage := range p.Stages {
			g.piped[stage.Model] += v.Sample.Queries
			if m := d.Settings().Model(stage.Model); p.Traffic.Auto {
				if c == nil {
					c = l.fleet.TakeCensus(d)
				}
				settings := d.Settings().PoolSettings(m, m.Tags()...)
				v.Lead, v.Settings.Sharing = max(v.Lead, l.leadTime(d, c, settings.Catalog.Types)), d.Settings().Sharing()
			}
		}
		w.FollowQueries(v)
		l.saveLearning(p.Name, v)
		for _, note := range v.Notes {
			d.Note("%s: %s", p.Name, note)
			d.EditPipeline(p.Name).Traffic = v.Settings.Traffic
		}
	}
	g.pipelines = watchers
	noted := !d.Empty()
	if d.FeedModels() {
		d.KeepOwnDemands()
		if !noted {
			d.Note("the pipelines' calls have changed")
		}
	}
}
