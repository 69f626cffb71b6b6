package sim

import (
	"errors"
	"os"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/check"
	"larkspur/lab/load"
	"larkspur/lab/play"
	"larkspur/lab/record"
	"larkspur/lab/virtual"
)

// generator is a load generator, which plays a share of the clients, and its node.
type generator struct {
	*load.Generator
	env *virtual.Node
}

func (s *stage) startGenerators(dispatchers []string) {
	count := len(s.lanes.generators)
	if s.opts.ThroughGateways() { // each is one calling process, so their number decides the connections
		count = s.opts.Generators(s.opts.RatedQPS)
	}
	zones := s.opts.Scenario.GeneratorZones(count)
	count = len(zones)
	waiting := count
	for i, name := range names("load", count) {
		env := s.start(pick(s.lanes.generators, i), node.Peer{Role: node.Client, Name: name})
		env.SetZone(zones[i])
		s.processes[env.Self()] = &process{Node: env, zone: zones[i]}
		env.SetPace(netloop.BusyPace)
		g, err := s.newGenerator(env, load.Options{
			Dispatchers: dispatchers, Scenario: s.opts.Scenario, Share: i, Shares: count, RealEvery: s.opts.ScoreEvery, ByID: s.opts.ByID,
		})
		if err != nil {
			s.player.Fail(err)
			return
		}
		s.generators = append(s.generators, generator{g, env})
		when(env, g.Ready, func() {
			env.Report(func() {
				waiting--
				if waiting == 0 {
					s.player.ClientsReady()
				}
			})
		})
	}
}

func (s *stage) newGenerator(env *virtual.Node, o load.Options) (*load.Generator, error) {
	if s.opts.ThroughGateways() {
		return s.newStockGenerator(env, o)
	}
	return load.New(env, o), nil
}

func (s *stage) Offer(o play.Offer, done func([]play.Part, error)) {
	parts, playing := make([]play.Part, len(s.generators)), len(s.generators)
	progress := node.Every(s.env, time.Second, func() {
		for i, g := range s.generators {
			s.player.Progress(g.env.Self().Name, parts[i].Tally.Totals)
		}
	})
	progress.Set(o.Zero)
	s.meter(o)
	var failure error
	for i, g := range s.generators {
		sink, finish, err := open(&parts[i], o)
		if err != nil {
			progress.Set(node.Never)
			done(nil, err)
			return
		}
		ended := func() {
			failure, parts[i].Misses, parts[i].ScoredBy = errors.Join(failure, finish()), g.Misses(), g.ScoredBy()
			playing--
			if playing == 0 {
				progress.Set(node.Never)
				s.env.Post(func() { done(parts, failure) })
			}
		}
		g.Play(o.Run, o.Zero-s.env.Origin()+g.env.Origin(), sink, func() { g.env.Report(ended) })
	}
}

// open starts a generator's part of a run, and returns where its rows go.
func open(part *play.Part, o play.Offer) (sink record.Sink, finish func() error, err error) {
	part.Tally = check.NewTally(o.Run)
	if o.Folder == "" {
		return part.Tally, func() error { return nil }, nil
	}
	file, err := os.CreateTemp(o.Folder, "rows-")
	if err != nil {
		return nil, nil, err
	}
	rows := record.NewWriter(file, o.Run)
	part.Rows = file.Name()
	return record.Tee{part.Tally, rows}, func() error { return errors.Join(rows.Close(), file.Close()) }, nil
}
