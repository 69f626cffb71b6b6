package controller

import (
	"slices"
	"time"
)

// A machine is given up once it has been missing for some seconds, and a change of leader must not start that wait again. So
// the leader tells the other controllers which machines are missing, in a command that makes no version. Each times them by
// its own clock. A new leader still has to miss a machine itself, and then adds that time.

// absenceEvery is the least time between two such commands.
const absenceEvery = time.Second

// absence lists the serving machines that have been at no dispatcher for missingAfter.
type absence struct {
	Machines []string `json:"machines"`
}

func (s *state) noteAbsence(a *absence) {
	if s.onAbsence != nil {
		s.onAbsence(a)
	}
}

// timeAbsence is called on every controller with each such command.
func (c *Controller) timeAbsence(a *absence) {
	was := c.absentSince
	c.absentSince = map[string]time.Duration{}
	for _, name := range a.Machines {
		since, known := was[name]
		if !known {
			since = c.env.Now() - missingAfter
		}
		c.absentSince[name] = since
	}
}

// shareAbsence takes over the previous leader's list in the first round, and sends a new one when it has changed.
func (l *leader) shareAbsence(d *draft, now time.Duration) {
	h := l.health
	if h.missedBefore == nil {
		h.missedBefore = map[string]time.Duration{}
		for name, since := range l.absentSince {
			if _, unreported := h.inherited[name]; unreported {
				h.missedBefore[name] = h.began - since
			}
		}
	}
	var missing []string
	for name := range h.lost {
		if m, _ := d.machine(name); (m.Stage == Serving || m.Stage == Warned) && h.unseen(name) >= missingAfter {
			missing = append(missing, name)
		}
	}
	for name := range h.missedBefore {
		if _, unreported := h.inherited[name]; unreported {
			missing = append(missing, name)
		}
	}
	slices.Sort(missing)
	if now >= h.nextShare && !slices.Equal(missing, sortedKeys(l.absentSince)) {
		h.nextShare = now + absenceEvery
		l.propose(&change{Absence: &absence{missing}}, func(any, error) {})
	}
}
