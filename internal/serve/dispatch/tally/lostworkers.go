package tally

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
)

// lostWorkers has the operator's own workers that the cell has lately lost through a fault, oldest first. No saved pool names
// them, so a new leader learns of them only from here.
type lostWorkers []lostWorker

type lostWorker struct {
	name, machineType string
	at                time.Duration
}

// note takes a machine's new state.
func (l *lostWorkers) note(now time.Duration, m *config.Machine) {
	const most = 256
	*l = slices.DeleteFunc(*l, func(w lostWorker) bool { return w.name == m.Name })
	if m.Own && m.Lost {
		*l = append((*l)[max(0, len(*l)+1-most):], lostWorker{m.Name, m.Type, now})
	}
}

func (l *lostWorkers) describe(now time.Duration, s *config.Summary) {
	for _, w := range *l {
		if now-w.at < config.RememberLost {
			s.Workers = append(s.Workers, config.WorkerReport{
				Name: w.name, Type: w.machineType, Own: true, State: config.WorkerGone, Reason: "its dispatcher lost it before reporting to this leader",
			})
		}
	}
}
