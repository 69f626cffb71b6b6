package load

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// schedules merges the schedule of the load with that of each flood. The embedded one has the next query.
type schedules struct {
	*schedule
	all []*schedule
}

func newSchedules(run *record.Run, seats []seat) *schedules {
	s := &schedules{all: []*schedule{newSchedule(run, seats, scenario.NoFlood)}}
	for i, f := range run.Scenario.Floods() {
		alone := *run.Scenario
		alone.Load = scenario.Load{{At: f.From}, {At: f.From, QPS: f.QPS}, {At: f.To, QPS: f.QPS}}
		alone.Events, alone.Workload.Classes = nil, []catalog.Class{f.Class()}
		flood := newSchedule(&record.Run{Scenario: &alone}, seats, i)
		for k := range flood.mixes[0].shapes {
			flood.mixes[0].shapes[k].class = record.FloodClass
		}
		s.all = append(s.all, flood)
	}
	s.choose()
	return s
}

// advance moves to the next query.
func (s *schedules) advance() {
	s.schedule.advance()
	if len(s.all) > 1 {
		s.choose()
	}
}

func (s *schedules) choose() {
	s.schedule = s.all[0]
	for _, other := range s.all[1:] {
		if other.due < s.due {
			s.schedule = other
		}
	}
}

// stop leaves no query due.
func (s *schedules) stop() { s.due, s.all = node.Never, []*schedule{s.schedule} }

// seatsFor returns a generator's seats: its part of the load's clients, and of each flood's.
func seatsFor(s *scenario.Scenario, generator, generators int) (own []seat) {
	clients := s.AllClients()
	for first := 0; first < len(clients); {
		count := slices.IndexFunc(clients[first:], func(c scenario.Client) bool { return c.Flood != clients[first].Flood })
		if count < 0 {
			count = len(clients) - first
		}
		own = append(own, seatsOf(clients[first:first+count], first, generator, generators)...)
		first += count
	}
	return own
}
