package retry

import "time"

// Machine is one stay of a machine in a cell. One that restarts is another Machine with the same name. The zero value is none.
type Machine struct {
	Name  string
	Since time.Duration
}

// Elsewhere stands for a machine of another cell.
var Elsewhere = Machine{Since: -1}

// Loss is what is known of a machine that has gone while it ran a query.
type Loss int

// The losses.
const (
	WorkerLost Loss = iota // what kills a server may kill its worker too, as in a container that runs out of memory
	Crashed
	Stalled    // its server has stopped answering, and may only be busy
	TurnedAway // its server says 503 and isn't ready: it may be draining, or a proxy may be saying that for a dead one
)

// Suspicion is the losses of machines that one query has seen. Some inputs crash any server that gets them, so every
// query that a server was running when it went down is a suspect. The zero value has seen none.
type Suspicion struct {
	lost    Machine
	cleared bool
}

// SuspectOf returns the Suspicion of a query that is a suspect from its arrival.
func SuspectOf(m Machine) Suspicion { return Suspicion{lost: m} }

// Holds reports whether the query is a suspect.
func (s *Suspicion) Holds() bool { return s.lost != Machine{} && !s.cleared }

// Of returns the machine that was last lost under the query, if any.
func (s *Suspicion) Of() Machine { return s.lost }

// Clear lets the query run with others again. One more loss still ends it.
func (s *Suspicion) Clear() { s.cleared = true }

// Add takes a loss, and reports whether it counts against the query. If it is the second that does, first is the other one.
func (s *Suspicion) Add(m Machine) (first Machine, counts bool) {
	if s.lost == m {
		return Machine{}, false
	}
	first = s.lost
	s.lost, s.cleared = m, false
	return first, true
}
