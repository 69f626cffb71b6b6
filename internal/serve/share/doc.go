// Package share knows who a dispatcher's queries come from, what each costs in machine time, and how much memory and how many
// connections each party may hold. Package fair divides the machine time itself. Nothing here does I/O or reads a clock.
package share
