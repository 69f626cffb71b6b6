package gateway

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/predlog"
)

// openEntry starts a sampled job's entry in the prediction log. The job must not be on the loop yet.
func (g *Gateway) openEntry(j *Job) {
	q := predlog.Query{
		ID: j.request.id, Digest: j.Query.Digest, Protocol: predlog.GRPC, Tenant: j.tenant.declared(), Target: j.Query.ModelVersion,
		Arrived: j.arrived, Deadline: j.Query.Deadline,
	}
	if _, isREST := j.request.caller.(*restCall); isREST {
		q.Protocol = predlog.REST
	}
	j.request.entry = g.hooks.Log.Open(q, &j.Query.Rows)
}

// logOutcome tells the job's entry what its caller gets. The failure is nil for a prediction.
func (j *Job) logOutcome(now time.Time, f *failure, gone bool) {
	reply := j.result.Reply
	reply.Buffer = j.buffer
	switch {
	case f != nil && f.kind == modelError:
		reply.Outcome = wire.ModelError
	case f != nil && reply.Outcome == wire.Predicted: // its answer can't be written as the caller asks
		reply.Outcome = wire.Invalid
	}
	if gone {
		reply.Outcome = wire.Unavailable
	}
	j.request.entry.Respond(now.Sub(j.arrived), &reply)
}
