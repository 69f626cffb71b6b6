package logfile

import (
	"encoding/hex"
	"strings"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/predlog"
)

// The values of Parameter.Of.
const ofRequest, ofResponse = "request", "response"

// rankingTensors names a ranking query's tensors as stock clients do. The request's own parameters have no name.
var rankingTensors = [len(tensor.RankingParameters{})]string{
	tensor.OnShopper: "shopper", tensor.OnProducts: "products", tensor.OnFeatures: "features", tensor.OnRequestBytes: "request_bytes",
	tensor.OnScores: tensor.Scores,
}

// describer turns entries into rows. It keeps its memory from one to the next.
type describer struct {
	row  Row
	body []byte

	snapshot *config.Snapshot
	callees  map[uint64]callee // of that snapshot, by wire.Target
}

// callee is a model or a pipeline, and the models that score its queries.
type callee struct {
	name   string
	models []*config.Model
}

// describe fills in the row, which then points into the entry. It fails if the query's inputs are malformed.
func (d *describer) describe(e *predlog.Entry) error {
	r := &d.row
	*r = Row{
		Time: e.Arrived.UnixMicro(), ID: text(e.ID), IDHash: hex.EncodeToString(e.Digest.Hash()), Protocol: e.Protocol,
		DeadlineUS: e.Deadline.Microseconds(), Shopper: e.Rows.Shopper, Size: int32(e.Rows.Count),
		Outcome: e.Reply.Outcome.String(), LatencyUS: e.Latency.Microseconds(),
		Products: r.Products[:0], Scores: r.Scores[:0], Positions: r.Positions[:0],
	}
	if e.Tenant != nil {
		r.Tenant = e.Tenant.Name
	}
	d.nameModel(e)
	if err := r.addInputs(&e.Rows.Rows); err != nil {
		return err
	}
	if e.Reply.Outcome != wire.Predicted {
		return nil
	}
	d.body = e.AppendBody(d.body[:0])
	if r.addAnswer(&e.Rows.Rows, &e.Reply, d.body) != nil { // its caller can't read it either
		r.Outcome = wire.ModelError.String()
	} else {
		r.addScorers(&e.Rows.Rows, &e.Reply)
	}
	return nil
}

// text makes a string fit for a column of text, whose readers fail on anything but UTF-8.
func text(s string) string { return strings.ToValidUTF8(s, "\uFFFD") }

func (d *describer) nameModel(e *predlog.Entry) {
	if e.Snapshot != d.snapshot {
		d.snapshot, d.callees = e.Snapshot, calleesOf(e.Snapshot)
	}
	c := d.callees[e.Target]
	if e.Rows.Count == 0 { // it was refused unread, so its shopper is unknown, and at a gateway its model too
		if e.Target != 0 {
			d.row.Model = c.name
		}
		return
	}
	var arms []string
	for _, m := range c.models {
		if v := m.VersionFor(e.Rows.Shopper); v != nil && v.Version != "" {
			arms = append(arms, m.Name+"/"+v.Version)
		}
	}
	d.row.Model, d.row.Arm = c.name, strings.Join(arms, ",")
	// The versions of an open model are listed nowhere, so a query that names one is known only by its answer.
	if c.name == "" && e.Snapshot != nil {
		if m := (&config.Routes{Models: e.Snapshot.Models}).RunBy(e.Reply.Model); m != nil && e.Reply.Outcome == wire.Predicted {
			d.row.Model = m.Name
		}
	}
}

func calleesOf(s *config.Snapshot) map[uint64]callee {
	if s == nil {
		return nil
	}
	all, routes := map[uint64]callee{}, config.Routes{Models: s.Models}
	for i := range s.Models {
		m := &s.Models[i]
		names := append([]string{m.Name}, m.Aliases...)
		if i == 0 {
			names = append(names, "")
		}
		for _, name := range names {
			for _, v := range m.Versions {
				for _, target := range config.Targets(name, v.Version) {
					all[target] = callee{m.Name, []*config.Model{m}}
				}
			}
		}
	}
	for i := range s.Pipelines {
		c := callee{name: s.Pipelines[i].Name}
		for _, stage := range s.Pipelines[i].Stages {
			if m := routes.Model(stage.Model); m != nil {
				c.models = append(c.models, m)
			}
		}
		all[s.Pipelines[i].Target()] = c
	}
	return all
}

func (r *Row) addInputs(rows *wire.Rows) error {
	if !rows.Format.IsColumnar() {
		return r.addRankingInputs(rows)
	}
	part, err := tensor.ReadPart(rows)
	r.addParameters(ofRequest, "", part.Parameters)
	for i := range part.Inputs {
		r.Inputs = append(r.Inputs, r.tensorOf(ofRequest, &part.Inputs[i]))
	}
	for _, name := range part.Outputs {
		r.addParameters(ofRequest, name, part.OutputParameters[name])
	}
	return err
}

func (r *Row) addRankingInputs(rows *wire.Rows) error {
	for i := 0; i < rows.Count && len(rows.IDs) > 0; i++ { // a query that was shed has only its count
		r.Products = append(r.Products, rows.Product(i))
	}
	if f := rows.Format; len(rows.Features) > 0 {
		shape := []int64{int64(rows.Count), int64(f.Features)}
		r.Inputs = append(r.Inputs, Tensor{rankingTensors[tensor.OnFeatures], string(tensor.Float(f.Precision)), shape, rows.Features})
	}
	extras, err := tensor.ReadExtras(rows)
	if b := extras.RequestBytes; len(b) > 0 {
		r.Inputs = append(r.Inputs, Tensor{rankingTensors[tensor.OnRequestBytes], string(tensor.Uint8), []int64{int64(len(b))}, b})
	}
	for place, set := range extras.Parameters {
		r.addParameters(ofRequest, rankingTensors[place], set)
	}
	return err
}

// addAnswer adds what the model has said. It changes nothing if it fails.
func (r *Row) addAnswer(rows *wire.Rows, reply *wire.Reply, body []byte) error {
	if !rows.Format.IsColumnar() {
		a, err := tensor.JoinRanking(body, reply.Rows(rows.Count), &reply.Model)
		if err == nil {
			r.addScores(&tensor.Tensor{Datatype: tensor.Float(reply.Model.Scores), Raw: a.Scores})
			r.addParameters(ofResponse, "", a.Parameters)
			r.addParameters(ofResponse, tensor.Scores, a.ScoreParameters)
		}
		return err
	}
	a, err := tensor.Join(body, reply.Rows(rows.Count))
	if err != nil {
		return err
	}
	r.addParameters(ofResponse, "", a.Parameters)
	for i := range a.Outputs {
		t := &a.Outputs[i]
		r.Outputs = append(r.Outputs, r.tensorOf(ofResponse, t))
		ranks := t.Name == tensor.Scores || len(a.Outputs) == 1
		if ranks && t.Datatype != tensor.Bytes && t.Rows() == t.Len() && t.Len() <= wire.MaxProducts {
			r.addScores(t)
		}
	}
	return nil
}

func (r *Row) addScores(t *tensor.Tensor) {
	for i := range t.Len() {
		r.Scores = append(r.Scores, t.Number(i))
	}
}

// addScorers adds how a prediction was reached.
func (r *Row) addScorers(rows *wire.Rows, reply *wire.Reply) {
	r.ScoredBy, r.Shrunk = text(reply.Model.String()), reply.Short()
	stages := []wire.Scoring{{Model: reply.Model, Rows: reply.Rows(rows.Count)}}
	if ranked := reply.Ranked; ranked != nil {
		stages, r.Fallback = ranked.Stages, ranked.FellBack
		for _, position := range ranked.Positions {
			r.Positions = append(r.Positions, int32(position))
		}
		if !ranked.Shrunk { // the count of a pipeline's own tensors is that of the longest, which may be a history
			r.Size = int32(stages[0].Rows)
		}
	}
	for _, s := range stages {
		r.Stages = append(r.Stages, Stage{text(s.Model.Name), text(s.Model.Version), int32(s.Rows)})
	}
}

// tensorOf adds a tensor's parameters to the row, and returns the rest of it.
func (r *Row) tensorOf(of string, t *tensor.Tensor) Tensor {
	r.addParameters(of, t.Name, t.Parameters)
	return Tensor{text(t.Name), string(t.Datatype), t.Shape, t.Raw}
}

func (r *Row) addParameters(of, name string, set tensor.Parameters) {
	for p := range set.All() {
		r.Parameters = append(r.Parameters, Parameter{of, text(name), text(p.Name), text(p.Value)})
	}
}
