package gateway

import (
	"time"

	"larkspur/internal/base/wire"
)

// startSpan follows the caller's trace, if the job has one. The job must not be on the loop yet.
func (g *Gateway) startSpan(j *Job) {
	if j.parent.State == wire.Untraced {
		return
	}
	j.Query.Trace = j.parent
	var age time.Duration
	if !j.arrived.IsZero() {
		age = g.since(j.arrived)
	}
	j.request.span = g.hooks.Tracer.Start(&j.Query.Trace, "infer", age)
}

// endSpan records what the caller is told. The failure is nil for a prediction.
func (j *Job) endSpan(f *failure) {
	if s := j.request.span; s != nil {
		if f != nil {
			s.Fail(f.Error())
		}
		s.Text("id", j.request.id).EndNow()
		j.request.span = nil
	}
}
