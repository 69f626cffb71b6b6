package load

import (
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

// newSchedules is for one generator's seats, which are all in one zone.
func newSchedules(run *record.Run, seats []seat) *schedules {
	sc, zone := run.Scenario, ""
	if len(seats) > 0 {
		zone = seats[0].Zone
	}
	load := newSchedule(run, sc.LoadIn(zone, sc.Load, run.RatedQPS), seats, scenario.NoFlood)
	for _, p := range run.Phases() {
		load.mixes = append(load.mixes, newMix(p.At, p.Classes))
	}
	load.models = newModelMix(sc)
	s := &schedules{all: []*schedule{load}}
	for i, f := range sc.Floods() {
		rate := scenario.Load{{At: f.From}, {At: f.From, QPS: f.QPS}, {At: f.To, QPS: f.QPS}}
		flood := newSchedule(run, sc.LoadIn(zone, rate, 0), seats, i)
		flood.mixes, flood.model = []*mix{newMix(0, []catalog.Class{f.Class()})}, uint16(f.Model)
		for k := range flood.mixes[0].shapes {
			flood.mixes[0].shapes[k].class = record.FloodClass
		}
		s.all = append(s.all, flood)
	}
	for _, each := range s.all {
		each.advance()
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
