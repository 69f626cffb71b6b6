package controller

import (
	"fmt"
	"maps"
	"time"

	"larkspur/internal/control/provider"
)

// Some waits for the cloud take minutes, and neither a change of leader nor a rolling restart may start them again. So the
// leader says how long each has lasted, in a command that makes no version, and each controller goes on timing it by its own clock.

// waitsEvery is the time between two such commands, and so the most of a wait that a change of leader can lose.
const waitsEvery = 5 * time.Second

// waits says how long some waits have lasted.
type waits struct {
	// Count is the wait for listings to catch up with a founding, a restore or a doubtful restart, by countKey.
	Count map[string]time.Duration `json:"count,omitempty"`
	// Denied is as in provider.Doubter.
	Denied map[string]time.Duration `json:"denied,omitempty"`
}

func (s *state) countKey() string {
	return fmt.Sprint(s.Cluster, "/", s.restoration.Epoch, "/", s.Doubted)
}

// noteWaits is called on every controller with each such command, and with a snapshot that has replaced the last.
func (s *state) noteWaits(w waits) {
	s.waits = w
	if s.onWaits != nil {
		s.onWaits()
	}
}

func (c *Controller) timeWaits() { c.waitsAsOf = c.env.Now() }

// resumeWaits takes over the previous leaders' waits.
func (l *leader) resumeWaits() {
	now := l.env.Now()
	l.account.countingSince = now
	if lasted, ok := l.state.waits.Count[l.state.countKey()]; ok {
		l.account.countingSince = l.waitsAsOf - lasted
	}
	if p, ok := l.opts.Provider.(provider.Doubter); ok {
		denied := maps.Clone(l.state.waits.Denied)
		for id := range denied {
			denied[id] += now - l.waitsAsOf
		}
		p.ResumeDenied(denied)
	}
	l.nextWaits = now + waitsEvery
}

func (l *leader) shareWaits(now time.Duration) {
	if now < l.nextWaits || l.opts.Provider == nil {
		return
	}
	var w waits
	if a := l.account; (l.state.Uncounted || l.state.Predecessors.Sought || l.state.Doubted != 0) && a.terms != nil && a.terms.Lag > 0 {
		w.Count = l.state.waits.Count
		if w.Count[l.state.countKey()] < a.terms.Lag {
			w.Count = map[string]time.Duration{l.state.countKey(): now - a.countingSince}
		}
	}
	if p, ok := l.opts.Provider.(provider.Doubter); ok {
		w.Denied = p.Denied()
	}
	l.nextWaits = now + waitsEvery
	if !maps.Equal(w.Count, l.state.waits.Count) || !maps.Equal(w.Denied, l.state.waits.Denied) {
		l.propose(&change{Waits: &w}, func(any, error) {})
	}
}
