package ingress

import "time"

// Enclose readies the request of a call that another call has opened for itself. It has no ID and no peer. The outer call takes
// the stage's place: it starts the call, is told of its end, and then calls Ready, Reply and Release.
//
// ended runs in the midst of the cell's work, so it may only note that the call has ended. It doesn't run for a call that is cancelled.
func (r *Request) Enclose(call ConnCall, ended func()) { r.query.Open(Terms{}, outerCall(ended), call) }

// outerCall is the Caller of an enclosed call.
type outerCall func()

func (outerCall) Won(bool)                     {}
func (outerCall) PinBy() (time.Duration, bool) { return 0, false }
func (outerCall) Pinned(bool) bool             { return true }
func (ended outerCall) Respond(time.Duration)  { ended() }
