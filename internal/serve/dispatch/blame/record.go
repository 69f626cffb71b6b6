package blame

import (
	"time"

	"larkspur/internal/base/wire"
)

// A server that has lost a store or a device may fail callers' queries, and still score its trial batch. Such a machine is
// sick. The only proof is that it fails rows which another machine scores, which overrules it. That comes from a query's retry,
// or else from a copy: a probe with rows that another machine has just scored. See journal/bugs/one-sick-machine.md.
const (
	// overruledFor is how long retries go to other machines first.
	overruledFor = time.Minute
	// checkEvery bounds the copies that a machine in service gets.
	checkEvery = time.Second
)

// Record is what a cell knows of one machine's failures in one version.
type Record struct {
	overruledUntil, checkAfter time.Duration
	// lastControl is the batch ID of its latest control that has ended, and controlEnd is how.
	lastControl uint64
	controlEnd  wire.BatchEnd
}

// Overrule notes that the machine has failed rows which another has scored.
func (r *Record) Overrule(now time.Duration) { r.overruledUntil = now + overruledFor }

// Credible reports whether that hasn't happened lately.
func (r *Record) Credible(now time.Duration) bool { return now >= r.overruledUntil }

// MayCheck reports whether the machine may be sent another copy while it is in service.
func (r *Record) MayCheck(now time.Duration) bool { return now >= r.checkAfter }

// SentCopy notes that it has been sent one.
func (r *Record) SentCopy(now time.Duration) { r.checkAfter = now + checkEvery }

// EndControl notes how the control with that batch ID has ended. See Specimen.
func (r *Record) EndControl(batch uint64, end wire.BatchEnd) {
	r.lastControl, r.controlEnd = batch, end
}
