package gateway

import (
	"cmp"
	"strconv"
	"strings"

	"larkspur/internal/base/memory"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/route"
)

// admit makes room for a query with a body of that size, until leave. A refusal here comes before any reservation, so it
// can only be "unavailable": "overloaded" is a response, and the ID may have had one.
func (g *Gateway) admit(size int64) *failure {
	open, held := g.enter(size)
	var cause string
	switch {
	case g.draining.Load():
		cause = "this server is stopping"
	case open > memory.Bound[int64](MaxOpen) || held > memory.Bound[int64](MaxHeldBytes):
		cause = "this server has too many queries open"
	default:
		return nil
	}
	g.leave(size)
	return unavailable.because(cause)
}

func (g *Gateway) enter(size int64) (open, held int64) { return g.open.Add(1), g.held.Add(size) }

func (g *Gateway) leave(size int64) {
	g.open.Add(-1)
	g.held.Add(-size)
}

// outcome counts a job that has ended, and returns its response or its failure. The response points into the job's buffer.
// Either is valid until its front's next one.
// If the caller has gone, a failure is no fault of the cluster's.
func (g *Gateway) outcome(j *Job, gone bool) (oip.Response, *failure) {
	r, f, now := &j.result, j.request.failure, g.now()
	var answer tensor.Answer
	if f == nil && r.Outcome == wire.Predicted {
		answer, f = j.modelsAnswer()
	}
	if j.request.entry != nil {
		j.logOutcome(now, f, gone)
	}
	if f == nil && r.Outcome == wire.Predicted {
		j.endSpan(nil)
		g.statisticsOf(j.modelKey).note(r.Model.Version, j.arrived, now)
		return oip.Response{
			Model: j.request.model, Version: r.Model.Version, ID: j.request.id,
			Parameters: withModels(j.conn.front.parts.parametersOf(r, &j.Query, &answer), answer.Parameters), Outputs: answer.Outputs, Plain: j.request.plain,
		}, nil
	}
	if f == nil || f.kind != notFound {
		g.statisticsOf(j.modelKey).note("", j.arrived, now)
	}
	defer j.buffer.Release()
	if f == nil {
		f = j.conn.front.parts.failureOf(r)
	}
	// "Unavailable" invites a retry with the same ID, and a generated one would be refused.
	if f.id == "" && (f.kind != unavailable || !j.Query.Generated) {
		f.id = j.request.id
	}
	j.endSpan(f)
	if gone {
		return oip.Response{}, f
	}
	return oip.Response{}, g.refused(f)
}

// answerParts are what a front's latest outcome points to, beside its job's buffer.
type answerParts struct {
	parameters [4]oip.Parameter
	version    uint64 // that they name
	model      wire.Model
	scores     [1]oip.Tensor
	shape      [1]int64
	failure    failure
}

func (p *answerParts) failureOf(r *route.Result) *failure {
	cause := p.failure.cause
	if cause != string(r.Body) {
		cause = string(r.Body)
	}
	p.failure = failure{kind: kinds[r.Outcome], cause: cause, tallied: r.Dispatcher != "" && !r.Local}
	return &p.failure
}

// parametersOf returns the cluster's own parameters of a response. Only a caller that takes a short answer gets the last, and
// only if the count is known.
func (p *answerParts) parametersOf(r *route.Result, q *route.Query, a *tensor.Answer) []oip.Parameter {
	sameModel := p.model.Name == r.Model.Name && p.model.Version == r.Model.Version
	if p.parameters[0].Name == "" || p.version != r.Version || !sameModel {
		p.version, p.model = r.Version, r.Model
		p.parameters = [...]oip.Parameter{
			{Name: "config_version", Value: strconv.FormatUint(r.Version, 10)}, {Name: "dispatcher"}, {Name: "scored_by", Value: r.Model.String()},
			{Name: "scored_products", Kind: tensor.KindInt64},
		}
	}
	p.parameters[1].Value = r.Dispatcher
	if r.Ranked != nil {
		return appendStages(p.parameters[:3:3], r.Ranked, q.Least > 0)
	}
	if q.Least == 0 || !a.ScoredRows(r.Rows(q.Rows.Count)) {
		return p.parameters[:3]
	}
	p.parameters[3].Value = strconv.Itoa(r.Rows(q.Rows.Count))
	return p.parameters[:]
}

// fail ends a job before it has gone to the loop, unless f is nil. The failure may wait to be sent for longer than the
// job has its meter, so it mustn't hold on to a long ID.
func (j *Job) fail(f *failure) {
	if f != nil {
		id := cmp.Or(f.id, j.request.id)
		f.id = strings.ToValidUTF8(strings.Clone(id[:min(len(id), wire.MaxIDBytes+1)]), "")
		model := strings.ToValidUTF8(strings.Clone(j.request.model[:min(len(j.request.model), wire.MaxModelBytes)]), "")
		j.request.meter.release()
		j.Query, j.request = route.Query{}, request{caller: j.request.caller, open: j.request.open, model: model, failure: f}
	}
}
