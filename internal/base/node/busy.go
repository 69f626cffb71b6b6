package node

import "time"

// BusyMeter is an Env that knows how near its process is to running out of CPU.
type BusyMeter interface {
	// Busy returns the greatest of these shares, since it was last called: that of the time which the node, or any loop that
	// serves it, spent in turns, and that of the process's cores (GOMAXPROCS at its start) which were in use. At 1 the node can do no more.
	Busy() float64
	// Worked returns the total time that the node has spent in turns, with that of the loops which were its guests. It is wall time,
	// so it counts a wait for a core in the middle of a turn. Call it on the node.
	Worked() time.Duration
	// CPU returns the CPU time that the whole process has used.
	CPU() time.Duration
}
