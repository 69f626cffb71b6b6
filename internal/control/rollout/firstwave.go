package rollout

import (
	"fmt"
	"time"

	"larkspur/internal/base/config"
)

// A real version that has no canary must still take the callers' queries. Until its first wave has shown that, the old versions keep their
// machines, and one place of the shoppers. So they answer what it can't read, and the dispatchers count that. With no weight left for them, a
// Go client would call such a query invalid by itself, and the model would only look idle.

const (
	// Its queries are judged in spells of firstWaveSpell, once the routes have settled.
	firstWaveSpell = time.Second
	// If the model has traffic, it waits for up to firstWaveSilence for a query of its own.
	firstWaveSilence = 10 * time.Second
)

// firstWave is what a leader has seen of an untried version.
type firstWave struct {
	// all are the counts since the rollout began, and spell the version's since began.
	all   comparison
	spell config.VersionUsage
	began time.Duration
	// Its weight has been the same since weighed.
	weight  int
	weighed time.Duration
	// bad counts the spells in which it turned queries away.
	bad      int
	waitsFor string
}

func (m *Model) untried() bool { return m.Rollout.Untried && m.Rollout.Phase == Shifting }

func (w *firstWave) hear(m *Model, u config.VersionUsage, now time.Duration) {
	switch {
	case u.Version != m.Rollout.Version:
		w.all.others.Add(&u)
	case w.weight > 0 && now >= w.weighed+routesSettle:
		w.all.canary.Add(&u)
		w.spell.Add(&u)
	}
}

// mostlyFails leaves room for callers whose queries every version rejects, and for a slow start.
func mostlyFails(u *config.VersionUsage) bool {
	bad, of := failedQueries(u)
	return 2*bad > of
}

// judgeFirstWave lets an untried version go on, or rolls it back. While it turns away too few queries to be sure of either, it stays untried.
func (s *step) judgeFirstWave(w *firstWave) {
	v := s.Version(s.Rollout.Version)
	if v.Weight != w.weight || v.Weight == 0 {
		w.weight, w.weighed, w.began, w.spell = v.Weight, s.Now, s.Now+routesSettle, config.VersionUsage{}
	}
	if s.Now < w.began || s.Watched(w.began) < firstWaveSpell {
		return
	}
	spell := comparison{canary: w.spell}
	w.spell, w.began = config.VersionUsage{}, s.Now
	diverted, _, _ := spell.worse(divertedQueries)
	switch silent := spell.canary.InTime+spell.canary.Short == 0; {
	case diverted > 0 || spell.canary.Misfit > 0 || mostlyFails(&spell.canary):
		w.bad++
		w.waitsFor = "it doesn't answer its shoppers' queries. If it takes other inputs, callers must send those too"
		if cause := w.failure(); cause != "" && s.hasWayBack() && s.othersServe() {
			s.giveUp(cause)
		}
	case silent && w.bad > 0:
	// Where no other version serves, nothing would show the queries that this one can't read.
	case silent && w.all.others.Queries > 0 && (!s.othersServe() || s.Watched(w.weighed) < firstWaveSilence):
		w.waitsFor = "waiting for it to answer a query"
	default:
		s.Rollout.Untried = false
		s.note("%s turns no queries away", s.ID(v))
	}
}

func (s *step) othersServe() bool {
	for i, c := range s.Capacities {
		if s.Versions[i].Before > 0 && s.Versions[i].Version != s.Rollout.Version && len(c.Rating.Healthy) > 0 {
			return true
		}
	}
	return false
}

// failure says how the version has failed, or returns "". Only a rejection counts at once, since one ordinary fault can explain the rest.
func (w *firstWave) failure() string {
	own := &w.all.canary
	failed, of := failedQueries(own)
	isSure := w.bad > maxAbsence || 2*own.Rejected > of
	switch {
	case own.Misfit > 0:
		return causeMisfit
	case isSure && failed >= minCanaryQueries && mostlyFails(own) && !mostlyFails(&w.all.others):
		return fmt.Sprintf("it rejected or failed on %d of its first %d queries", failed, of)
	case w.bad > maxAbsence && own.Diverted >= minCanaryQueries:
		return fmt.Sprintf("%d of its first %d queries were left to other versions, because it was down or doesn't take their inputs", own.Diverted, own.Queries+own.Diverted)
	}
	return ""
}
