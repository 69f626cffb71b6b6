package sim

import (
	"slices"
	"sync/atomic"
	"time"

	"larkspur/internal/base/node"
)

// zoneMeter samples, once a second, whether each machine that has a zone serves a dispatcher in another. It weighs a
// machine by its limit in products a second. Machines on different threads add to it at once.
type zoneMeter struct{ all, crossing atomic.Int64 }

// zoneOf returns the zone that a dispatcher runs in.
func (s *stage) zoneOf(dispatcher string) string {
	return s.opts.Scenario.ZoneOf(node.Dispatcher, slices.Index(names(node.Dispatcher, s.opts.Dispatchers), dispatcher))
}

func (z *zoneMeter) watch(s *stage, r *rented) {
	if len(s.opts.Scenario.Catalog.Zones()) == 0 {
		return
	}
	t := &r.spec.Type
	weight := int64(t.Limit(s.opts.Scenario.Workload.ShortestDeadline(), s.opts.Scenario.Workload.MeanSize()))
	node.Every(r.process.Node, time.Second, func() {
		if name := r.Dispatcher(); name != "" {
			z.all.Add(weight)
			if t.Zone != "" && s.zoneOf(name) != t.Zone {
				z.crossing.Add(weight)
			}
		}
	})
}

func (z *zoneMeter) share() float64 {
	return float64(z.crossing.Load()) / float64(max(1, z.all.Load()))
}

func (s *stage) InZone(zone string) (running []node.Peer) {
	for peer, p := range s.processes {
		if p.zone == zone && p.Alive() {
			running = append(running, peer)
		}
	}
	return running
}

func (s *stage) Crossed() uint64 { return s.world.Crossed() }

func (s *stage) LoseZone(zone string, lasts time.Duration, done func(error)) {
	s.ask(cloudPeer, done, func(reply func(error)) { reply(s.cloud.LoseZone(zone, lasts)) })
}
