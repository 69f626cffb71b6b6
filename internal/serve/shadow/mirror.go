package shadow

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/ranking"
	"larkspur/internal/serve/route"
)

// maxErrorBytes bounds what a summary says of a model's error.
const maxErrorBytes = 200

// errOtherForm is for a ranking query that one of the two versions takes as it was sent, and the other converted. Only its sender had both forms.
var errOtherForm = errors.New("only one of the two versions declares its inputs, and a ranking query can't be copied between those")

// Mirror copies one model's queries to its shadow version.
type Mirror struct {
	sender  *Sender
	model   string
	version *config.ModelVersion
	usage   config.ShadowUsage // since the last summary

	// Each copy that is due earns pace of credit, and sending one costs 1.
	pace, credit float64
	// taken and refused count the copies that have ended since the last review.
	taken, refused int
}

// TakeUsage returns the counts since its last call.
func (m *Mirror) TakeUsage() (u config.ShadowUsage) {
	u, m.usage = m.usage, u
	return u
}

// Watch takes a call that a cell has just opened, and returns the one to use in its place. leftOut is as tensor.CutLeftOut gave it.
func (m *Mirror) Watch(now time.Duration, call ingress.ConnCall, in *wire.Query, leftOut tensor.ForShadow) ingress.ConnCall {
	if in.Unpacked || !m.version.Copies(in.Key) {
		return call
	}
	m.credit = min(m.credit+m.pace, 2)
	if m.credit < 1 || !fits(m.sender.keptBytes) {
		m.usage.Skipped++
		return call
	}
	m.credit--
	w := &watched{ConnCall: call, mirror: m, began: now, deadline: in.Deadline, rows: in.Rows.Keep(), leftOut: slices.Clone(leftOut)}
	w.hold(w.rows.Footprint() + len(leftOut))
	return w
}

// watched is a caller's call, and then its copy.
type watched struct {
	ingress.ConnCall // nil once it is released
	mirror           *Mirror
	deadline         time.Duration
	rows             wire.Kept
	leftOut          tensor.ForShadow
	bytes            int64 // that it counts for in Sender.keptBytes

	began   time.Duration // the call, and then the copy
	callers answer
	took    time.Duration // for the caller
	counted int           // the copy's wire.Rows.Count
	named   string        // the first output that the caller has asked for
}

// answer is a prediction for so many rows.
type answer struct {
	model wire.Model
	body  []byte
	rows  int
}

func (w *watched) hold(bytes int) {
	w.bytes += int64(bytes)
	w.mirror.sender.keptBytes += int64(bytes)
}

func (w *watched) letGo() {
	w.rows.Release()
	w.mirror.sender.keptBytes -= w.bytes
	w.bytes, w.leftOut = 0, nil
}

func (w *watched) Ready(now time.Duration) (spare time.Duration) {
	w.took = now - w.began
	return w.ConnCall.Ready(now)
}

// Reply keeps the answer, if there is a whole one. A query that had none says that nothing is spare, and has nothing to be compared with.
func (w *watched) Reply(now time.Duration, r *wire.Reply) []payload.Ref {
	pieces := w.ConnCall.Reply(now, r)
	if r.Outcome == wire.Predicted && !r.Short() {
		w.callers = answer{r.Model, slices.Clone(r.Body), w.rows.Count}
		for _, piece := range pieces {
			w.callers.body = append(w.callers.body, piece.Bytes()...)
		}
		w.hold(len(w.callers.body))
	}
	return pieces
}

func (w *watched) Release() {
	w.ConnCall.Release()
	w.ConnCall = nil
	if w.callers.rows == 0 {
		w.skip()
	} else {
		w.mirror.sender.sendSoon(w)
	}
}

func (w *watched) skip() {
	w.mirror.usage.Skipped++
	w.letGo()
}

// send sends the copy. It has the caller's whole deadline again.
func (w *watched) send(now time.Duration) {
	m, s := w.mirror, w.mirror.sender
	if s.mirrors[m.model] != m || !s.router.Serves(wire.Target(m.model, m.version.Version)) {
		w.skip()
		return
	}
	q, err := w.pack(s.served.Choice(s.router, m.model, m.version.Version).Served)
	switch {
	case errors.Is(err, route.ErrNotServing), errors.Is(err, tensor.ErrNotCarried):
		w.skip()
	case errors.Is(err, errOtherForm):
		m.usage.Error = err.Error()
		w.skip()
	case err != nil:
		w.finish(now, &wire.Reply{Outcome: wire.Invalid, Body: []byte(err.Error())})
	default:
		q.Narrow(m.model, m.version.Version)
		w.began, w.counted, q.Deadline = now, q.Rows.Count, w.deadline
		s.send(now, w, &q)
		w.rows.Release()
	}
}

// pack returns the rows that the shadow version would have got, if it had been the shopper's.
func (w *watched) pack(served []wire.Model) (route.Query, error) {
	if len(served) == 0 {
		return route.Query{}, route.ErrNotServing
	}
	signature, rows := tensor.SignatureOf(&served[0]), &w.rows.Rows
	if !rows.Format.IsColumnar() {
		if signature.TakesAnyInputs() && w.callersVersionDeclaresInputs() {
			return route.Query{}, errOtherForm
		}
		return route.Query{Rows: *rows}, nil
	}
	sent, err := tensor.ReadPart(rows)
	if err == nil {
		sent, err = w.leftOut.Request(sent)
	}
	if err != nil {
		return route.Query{}, err
	}
	if !signature.TakesAnyInputs() && (tensor.AsksForScores(sent.Outputs) || mayConvert(signature, sent.Inputs)) {
		return route.Query{}, errOtherForm
	}
	if len(sent.Outputs) > 0 {
		w.named = sent.Outputs[0]
	}
	t := route.Tensors{Outputs: sent.Outputs, Options: sent.Options, Deadline: w.deadline, Buffer: rows.Buffer}
	t.Inputs, _ = signature.Declared(sent.Inputs)
	q, _, err := route.PackTensors(&t, served)
	q.Rows.Shopper = rows.Shopper
	return route.Query{Rows: q.Rows}, err
}

// mayConvert reports whether a version that has ranking_inputs might have got those inputs as a ranking query. That depends on the name that the caller used.
func mayConvert(s *tensor.Signature, inputs []tensor.Tensor) bool {
	return s != nil && len(s.Inputs) == 0 && tensor.Find(inputs, ranking.Shopper) != nil && tensor.Find(inputs, ranking.Products) != nil
}

func (w *watched) callersVersionDeclaresInputs() bool {
	s := w.mirror.sender
	served := s.served.Choice(s.router, w.mirror.model, w.callers.model.Version).Served
	return len(served) > 0 && !tensor.SignatureOf(&served[0]).TakesAnyInputs()
}

// finish counts the copy.
func (w *watched) finish(now time.Duration, r *wire.Reply) {
	m, u := w.mirror, &w.mirror.usage
	switch r.Outcome {
	case wire.Predicted:
		u.Answered, m.taken = u.Answered+1, m.taken+1
		u.Latency.Observe(now - w.began)
		u.CallersLatency.Observe(w.took)
		own := answer{r.Model, r.Body, w.counted}
		m.sender.comparer.add(u, w.callers.scores(w.rows.Format, w.named), own.scores(w.rows.Format, w.named), r.Tag)
	case wire.Overloaded, wire.Unavailable:
		u.Skipped, m.refused = u.Skipped+1, m.refused+1
	case wire.Invalid:
		u.Rejected, u.Error = u.Rejected+1, errorText(r.Body)
	default:
		u.Failed, u.Error, m.refused = u.Failed+1, errorText(r.Body), m.refused+1
	}
	w.letGo()
}

func errorText(cause []byte) string {
	return strings.ToValidUTF8(string(cause[:min(len(cause), maxErrorBytes)]), "")
}

// scores returns the output that ranks the products, or nil if it holds no numbers. That is tensor.Scores, or else the one named, or else the first.
func (a *answer) scores(f wire.Format, named string) *tensor.Tensor {
	if !f.IsColumnar() {
		ranked, err := tensor.JoinRanking(a.body, a.rows, &a.model)
		if err != nil || len(ranked.Scores) != a.rows*a.model.Scores.Bytes() {
			return nil
		}
		return &tensor.Tensor{Datatype: tensor.Float(a.model.Scores), Shape: []int64{int64(a.rows)}, Raw: ranked.Scores}
	}
	joined, err := tensor.Join(a.body, a.rows)
	if err != nil || len(joined.Outputs) == 0 {
		return nil
	}
	t := cmp.Or(tensor.Find(joined.Outputs, tensor.Scores), tensor.Find(joined.Outputs, named), &joined.Outputs[0])
	if t.Datatype == tensor.Bytes {
		return nil
	}
	return t
}
