package gateway

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/route"
)

// publish shows the backend's state to the fronts, and to gRPC's health service. It runs on the backend's loop.
func (g *Gateway) publish(s State) {
	if s.Tenants != nil {
		g.tenants.adopt(*s.Tenants)
	}
	old := g.state.Load()
	if old != nil && s.Routes == old.Routes && maps.EqualFunc(s.Models, old.Models, slices.Equal) {
		s.known, s.byName = old.known, old.byName // which take milliseconds to work out for a thousand models
	} else {
		s.remember(old)
		s.divide(old)
		g.forgetRetired(&s)
	}
	if old != nil && reflect.DeepEqual(*old, s) {
		return
	}
	g.state.Store(&s)
	serving := grpc_health_v1.HealthCheckResponse_NOT_SERVING
	if s.Ready { // ignored once Stop has been called
		serving = grpc_health_v1.HealthCheckResponse_SERVING
	}
	g.health.SetServingStatus("", serving)
	g.health.SetServingStatus(pb.GRPCInferenceService_ServiceDesc.ServiceName, serving)
	g.probes.wakeWatchers()
}

// Ready reports whether queries are accepted, some dispatcher has machines for them, and this host is well.
func (g *Gateway) Ready() bool { return g.state.Load().Ready && !g.leaving.Load() }

// shed makes the job a refusal of the query with that ID, and that date in its body.
func (g *Gateway) shed(j *Job, id string, date time.Time) *failure {
	if id == "" { // no other copy can exist, so there is no ID to win first
		return overloaded.because(string(causeNoCPU))
	}
	j.request.id, j.Query, j.Shed = id, route.Identify(id), causeNoCPU
	j.Query.Deadline = g.state.Load().Deadline
	return j.addDate(date, g.process)
}

// prepare makes the job the query that a request asks for. The job then has its own reference to what it needs of the body.
func (g *Gateway) prepare(j *Job, r *oip.Request) *failure {
	s, f := g.state.Load().resolve(r.Model, r.Version) // again, since the models may have changed while the body came
	j.request.id, j.request.binary, j.request.plain, j.request.model = r.ID, r.Binary, r.Plain, r.Model
	j.rank = rankOf(r.Priority)
	if f != nil {
		return f
	}
	j.modelKey = s.key
	if f := j.addDate(r.SentAt, g.process); f != nil {
		return f
	}
	deadline := cmp.Or(r.Timeout, s.Deadline)
	j.request.asked = deadline
	if until := j.request.until; !until.IsZero() {
		deadline = min(deadline, max(until.Sub(j.arrived), wire.MinDeadline))
	}
	generated := r.ID == ""
	if generated {
		r.ID = route.FreshID()
	}
	m := &j.request.meter
	ids := payload.New(firstBufferBytes)
	defer ids.Release()
	j.request.classifies = s.takeClassification(r)
	if s.isPipeline() {
		j.Query, f = s.readForPipeline(ids.Bytes(), r, deadline)
	} else {
		j.Query, f = s.readQuery(ids.Bytes(), dropPositions(r), deadline)
	}
	if f != nil {
		if !s.isPipeline() {
			g.unfit.note(s.listed, r.Version, f)
		}
		return f
	}
	j.Query.Top = r.Top
	if !j.request.rest && !j.request.binary {
		j.request.binary = s.answersRaw(r.Version)
	}
	j.Query.Least = wire.Least(r.LeastScored, j.Query.Rows.Count)
	j.Query.Rows.Buffer = m.body
	j.rows = j.Query.Rows.Keep()
	j.Query.Rows = j.rows.Rows
	m.shrink(j.rows.Footprint() + maxHeaderBytes + 8*j.rows.Count) // with its names, and room for its scores
	j.request.readFor, j.request.unchanged = s.readFor(r, &j.Query), j.Query.Rows.Format.IsColumnar()
	j.request.id, j.request.guessed, j.Query.Generated = r.ID, len(s.candidates(r.Version)) == 0, generated
	return nil
}
