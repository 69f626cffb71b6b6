package record

import (
	"time"

	"larkspur/lab/scenario"
)

// Callers says which rows a lost zone took with it. It goes by the scenario's times, as the load generators do.
type Callers struct {
	losses [][]scenario.Loss // of each client's zone; nil if no zone is lost
	slack  time.Duration
}

// Callers returns the run's.
func (r *Run) Callers() Callers {
	c, losses := Callers{slack: r.ClockError}, map[string][]scenario.Loss{}
	for _, loss := range r.Scenario.Losses() {
		losses[loss.Zone] = append(losses[loss.Zone], loss)
	}
	if len(losses) == 0 {
		return c
	}
	for _, client := range r.Scenario.AllClients() {
		c.losses = append(c.losses, losses[client.Zone])
	}
	return c
}

func (c *Callers) lossesOf(q *Query) []scenario.Loss {
	if int(q.Client) >= len(c.losses) {
		return nil
	}
	return c.losses[q.Client]
}

// Gone reports whether an attempt was open while its client's zone was lost. It then needs no outcome. An attempt whose
// outcome was overdue before the loss is not excused by it.
func (c *Callers) Gone(q *Query) bool {
	for _, loss := range c.lossesOf(q) {
		began := q.Due
		if q.Flags&Again != 0 {
			began += q.Sent
		}
		ended := began + 2*q.Deadline
		if q.Outcome != Unanswered {
			ended = min(ended, q.Due+q.Took)
		}
		if began < loss.To && ended >= loss.From-c.slack {
			return true
		}
	}
	return false
}

// JustBack reports whether an attempt was sent within some time of the return of its client's zone.
func (c *Callers) JustBack(q *Query, within time.Duration) bool {
	for _, loss := range c.lossesOf(q) {
		if since := q.Due + q.Sent - loss.To; q.Due+q.Sent >= loss.To && since < within+c.slack {
			return true
		}
	}
	return false
}
