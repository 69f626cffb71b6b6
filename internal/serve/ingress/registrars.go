package ingress

import (
	"time"

	"larkspur/internal/base/config"
)

// Reachable reports whether queries that are sent now can win their IDs, without the help of other dispatchers.
func (s *Stage) Reachable() bool { return s.reserver != nil && s.reserver.Reachable() }

// Reached reports whether a majority of the registrars is answering and voting. Just after this host has slept, they may still
// refuse to vouch for queries that could be from before the sleep, which Reachable allows for.
func (s *Stage) Reached() bool { return s.reserver != nil && s.reserver.Reached() }

// Deep reports whether a majority of the registrars has its whole memory.
func (s *Stage) Deep() bool { return s.reserver != nil && s.reserver.Deep() }

// Survey is how dispatchers compare themselves while no controller leads. Every dispatcher talks to the registrars anyway, so
// each sends them a few figures of its own, and gets back those of all. The methods are as in registrar.Reserver.
type Survey interface {
	SetClients(n int)
	MaxClients() int
	SetStalls(share float64, report bool)
	UsualStalls() (share float64, reporting int)
	SetBusy(share float64)
	UsualBusy() float64
}

// Survey needs a configuration.
func (s *Stage) Survey() Survey { return s.reserver }

// Reports returns what the registrars have said of themselves, for the leader. It needs a configuration.
func (s *Stage) Reports() []config.RegistrarReport { return s.reserver.Reports() }

// UnusedAt says that the cluster had granted no ID by that time. It needs a configuration.
func (s *Stage) UnusedAt(t time.Duration) { s.reserver.UnusedAt(t) }
