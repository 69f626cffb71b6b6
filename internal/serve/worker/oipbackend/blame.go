package oipbackend

import (
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
)

// A version that is blamed for a crash in its debut gets no query for a minute, so the blame must fall on no other. In a new
// cluster every version is untested. So one server runs only one untested version at a time, and a job that starts after the
// crash is never blamed, though its call may fail in just the same way.

// Start implements worker.Backend.
func (l *loader) Start(j *worker.Job) {
	r := l.replicas[idOf(j.Model)]
	if !l.hasOneServer() || l.isTested(r) {
		r.backend.Start(j)
		return
	}
	l.untested = append(l.untested, j)
	l.startUntested()
}

func (l *loader) hasOneServer() bool { return !l.machine.Type.StartsEachVersion() }

// isTested reports whether a version has scored enough queries, here or by its order's word.
func (l *loader) isTested(r *replica) bool {
	if !r.tested() {
		order := l.worker.Holdings().Order
		wanted := order.Find(r.model().Key())
		r.proven = wanted != nil && wanted.Debut == wire.Proven
	}
	return r.tested()
}

// startUntested starts the waiting jobs whose turn has come. While a crash is looked into none does, unless it would make no call.
func (l *loader) startUntested() {
	for len(l.untested) > 0 {
		j := l.untested[0]
		r := l.replicas[idOf(j.Model)]
		triesAnother := l.trying != nil && l.trying != r
		anotherRuns := triesAnother && l.trying.scoring() && !l.trying.tested()
		if r.backend.cause == nil && (anotherRuns || l.caught != nil) {
			return
		}
		l.untested = l.untested[1:]
		if r.backend.cause == nil {
			l.trying = r
		}
		r.backend.Start(j)
	}
}

func (r *replica) scoring() bool {
	return r.backend != nil && r.backend.cause == nil && len(r.backend.running) > 0
}

// catch notes what the server is working on, at the first sign that it has gone down.
func (l *loader) catch() {
	if l.caught == nil {
		l.caught = l.busy()
	}
}

// busy returns the versions that the server is working on. Those that are untested are the likelier cause of a crash, so if there
// are any, it leaves the others out.
func (l *loader) busy() []*replica {
	var tested, untested []*replica
	for _, r := range l.replicas {
		switch {
		case !r.calling && !r.crashed && !r.scoring():
		case r.tested():
			tested = append(tested, r)
		default:
			untested = append(untested, r)
		}
	}
	if len(untested) > 0 {
		return untested
	}
	return tested
}
