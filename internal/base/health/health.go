// Package health answers a kubelet's or a balancer's probes, for every role, without TLS or a token.
//
// A probe never reaches the role. The role's loop publishes its state a few times a second, and probes read that. So a flood
// of probes can't delay the role, and a loop that is stuck shows as a state that has grown old. An answer says only yes or
// no. The reason goes to the log.
package health

import (
	"sync/atomic"
	"time"

	"larkspur/internal/base/node"
)

const (
	publishEvery = 100 * time.Millisecond
	// stuckAfter is how old a state may grow before the role counts as neither live nor ready.
	stuckAfter = 5 * time.Second
	// The log gives the reason once a role has not been ready for explainAfter, and again every explainEvery.
	explainAfter, explainEvery = 5 * time.Second, time.Minute
)

// Role is how a Monitor learns of a role's state. Both fields are optional.
type Role struct {
	// Obstacle is called on the loop. It says why the role can't do its job yet, or returns "" if it can. A rolling restart
	// takes the next node once this one has no obstacle.
	Obstacle func() string
	// Probed is called, on any goroutine, whenever a probe asks for readiness.
	Probed func()
}

// Monitor holds the state of one role. Until Follow it is neither live nor ready.
type Monitor struct {
	state    atomic.Pointer[state]
	stopping atomic.Bool
}

type state struct {
	at     time.Time
	ready  bool
	probed func()
}

// Follow starts to publish a role's state. Call it once, on the role's loop.
func (m *Monitor) Follow(env node.Env, role Role) {
	explainAt := env.Now() + explainAfter
	publish := func() {
		obstacle := ""
		if role.Obstacle != nil {
			obstacle = role.Obstacle()
		}
		m.state.Store(&state{at: time.Now(), ready: obstacle == "", probed: role.Probed})
		switch now := env.Now(); {
		case obstacle == "" || m.stopping.Load():
			explainAt = max(explainAt, now+explainAfter)
		case now >= explainAt:
			explainAt = now + explainEvery
			env.Log().Info("not ready", "because", obstacle)
		}
	}
	publish()
	node.Every(env, publishEvery, publish)
}

// Stopping makes the role not ready for good. It stays live while it finishes its work.
func (m *Monitor) Stopping() { m.stopping.Store(true) }

// Live reports whether the role's loop is turning. It depends on no peer, so one node's failure gets no other restarted.
func (m *Monitor) Live() bool {
	s := m.state.Load()
	return s != nil && time.Since(s.at) < stuckAfter
}

// Ready reports whether the role is live, has no obstacle and isn't stopping.
func (m *Monitor) Ready() bool {
	s := m.state.Load()
	if s == nil {
		return false
	}
	if s.probed != nil {
		s.probed()
	}
	return s.ready && m.Live() && !m.stopping.Load()
}
