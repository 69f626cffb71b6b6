// Package reference holds queries for a real model, each with the answer that the model's server gave when it was called
// directly, with that query alone. A bench sends them through the cluster, and expects the same answers (tolerance.go).
package reference

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/scenario"
)

const (
	// Each size gets up to maxVariants queries, as far as usualProducts in all allow. A model of 20 µs a product scores those
	// in 2 s. With fewer variants, two queries whose answers were swapped would more often be the same query.
	maxVariants, usualProducts = 256, 100_000
	// maxBytes bounds the memory of the queries, of which each size needs one.
	maxBytes = 1 << 30
	// largestID keeps shoppers and products within most embedding tables.
	largestID = 1000
	// readyPoll is how often a server that is still loading its model is asked whether it is ready.
	readyPoll = 100 * time.Millisecond
)

// Set is a set of queries with their answers.
type Set struct {
	model  wire.Model
	bySize map[int][]*query
	// tolerance is how far each output may be from the direct call's, unless one is given.
	tolerance map[string]float64
	given     *float64
	// mayBeUnnamed says that some type's server isn't told which version to load, so its answers may name none.
	mayBeUnnamed bool
}

type query struct {
	rows    wire.Rows
	outputs []tensor.Tensor // a ranking query has only its scores
}

// Command returns the command that starts a scenario's model server, or nil if its machines are simulated.
func Command(s *scenario.Scenario) []string {
	if i := slices.IndexFunc(s.Catalog.Types, func(t catalog.Type) bool { return t.HasServer() }); i >= 0 {
		return s.Catalog.Types[i].Running(s.Catalog.First()).Start
	}
	return nil
}

// Check says why a bench can't check a scenario's answers, if it can't.
func Check(s *scenario.Scenario) error {
	if Command(s) != nil && slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Rollout != nil || e.Slow != nil }) {
		return errors.New("a real model's answers are known for one version, and its speed is its own, so no rollout or slow event can be played on it")
	}
	return nil
}

// Load starts a server of its own with the scenario's Command, has it answer queries of every size in the scenario, and stops it.
func Load(ctx context.Context, s *scenario.Scenario, log io.Writer) (*Set, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	model, err := oipbackend.StartServer(ctx, Command(s), oipbackend.Names{Version: s.Catalog.First().Version, Basis: oipbackend.LoadedByName}, log, stop)
	if err != nil {
		return nil, err
	}
	defer model.Close()
	for model.Ready(ctx) != nil && ctx.Err() == nil {
		time.Sleep(readyPoll)
	}
	largest := slices.MinFunc(s.Catalog.Types, func(a, b catalog.Type) int { return a.Curve.Max() - b.Curve.Max() }).Curve.Max()
	trial := oipbackend.Trial{Shopper: 1, Product: 1, Features: make([]float64, s.Catalog.Features)}
	model, err = model.Probe(ctx, largest, &trial)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	set, err := Ask(ctx, model, s.Catalog.Features, sizes(s), largest, s.Seed)
	if err == nil {
		if s.Tolerance != nil {
			set.Tolerate(*s.Tolerance)
		}
		set.mayBeUnnamed = slices.ContainsFunc(s.Catalog.Types, func(t catalog.Type) bool {
			return !strings.Contains(strings.Join(t.Start, " ")+t.ModelURL, catalog.VersionPlace)
		})
	}
	return set, cmp.Or(context.Cause(ctx), err)
}

func sizes(s *scenario.Scenario) (list []int) {
	classes := slices.Clone(s.Workload.Classes)
	for _, e := range s.Events {
		classes = append(classes, e.Classes...)
		if e.Flood != nil {
			classes = append(classes, e.Flood.Class())
		}
	}
	for _, c := range classes {
		for _, size := range c.Sizes {
			list = append(list, size.Products)
		}
	}
	slices.Sort(list)
	return slices.Compact(list)
}

// Ask draws queries of those sizes, and has the model answer each. A batch may have up to largest products.
func Ask(ctx context.Context, model *oipbackend.Model, features int, sizes []int, largest int, seed uint64) (*Set, error) {
	products, used := 0, 0
	for _, size := range sizes {
		products += size
	}
	set, random := &Set{bySize: map[int][]*query{}, tolerance: map[string]float64{}}, rand.New(rand.NewPCG(seed, 0))
	var all []*query
	for _, size := range sizes {
		for range min(max(1, usualProducts/products), maxVariants) {
			rows, err := draw(model, features, size, random)
			used += rows.PayloadBytes()
			if used > maxBytes {
				return nil, fmt.Errorf("a query of each of %d sizes takes over %d MB: give the scenario fewer sizes", len(sizes), maxBytes>>20)
			}
			var answers [][]tensor.Tensor
			if err == nil {
				answers, set.model, err = answer(ctx, model, []wire.Rows{rows})
			}
			if err != nil {
				return nil, fmt.Errorf("a direct call with %d products: %w", size, err)
			}
			q := &query{rows, answers[0]}
			set.bySize[rows.Count], all = append(set.bySize[rows.Count], q), append(all, q)
		}
	}
	random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return set, set.calibrate(ctx, model, all, largest)
}

// answer has the model score one batch, and returns the outputs for each of its parts.
func answer(ctx context.Context, model *oipbackend.Model, parts []wire.Rows) (answers [][]tensor.Tensor, by wire.Model, err error) {
	if err := model.Check(parts); err != nil {
		return nil, by, err
	}
	body, by, err := model.Score(ctx, parts)
	for i := 0; i < len(parts) && err == nil; i++ {
		rows := parts[i].Count
		if !parts[i].Format.IsColumnar() { // the model's parameters come after the last part's scores
			precision := tensor.Scoring(&by, parts[i].Format).Scores
			answers, body = append(answers, asOutputs(precision, body[:rows*precision.Bytes()])), body[rows*precision.Bytes():]
			continue
		}
		whole := wire.Piece{Count: rows}
		whole.Table, body, err = wire.CutTable(body, rows)
		if err == nil {
			piece := make([]byte, whole.Size())
			whole.Put(piece)
			var joined tensor.Answer
			joined, err = tensor.Join(piece, rows)
			answers = append(answers, joined.Outputs)
		}
	}
	return answers, by, err
}

// asOutputs returns a ranking query's scores as its only output.
func asOutputs(p wire.Precision, scores []byte) []tensor.Tensor {
	return []tensor.Tensor{{Name: tensor.Scores, Datatype: tensor.Float(p), Shape: []int64{int64(len(scores) / p.Bytes())}, Raw: scores}}
}

// draw returns a query whose floating-point inputs are random, so that every row has an answer of its own.
func draw(model *oipbackend.Model, features, size int, random *rand.Rand) (wire.Rows, error) {
	if model.OwnSample() {
		return vary(model.Sample(size, size)[0], size, random)
	}
	precision := model.Precision()
	rows := wire.Rows{Shopper: 1 + random.Uint64N(largestID), Count: size, Format: wire.Format{IDBytes: 4, Precision: precision, Features: uint16(features)}}
	for range size {
		rows.IDs = binary.LittleEndian.AppendUint32(rows.IDs, random.Uint32N(largestID))
		for range features {
			rows.Features = precision.Append(rows.Features, random.NormFloat64())
		}
	}
	return rows, nil
}

// vary makes a query from a model's sample. Its other inputs stay as they are, since nothing says which values are valid.
func vary(sample wire.Rows, size int, random *rand.Rand) (wire.Rows, error) {
	p, err := tensor.ReadPart(&sample)
	if err != nil {
		return sample, err
	}
	if p.Rows != size && !slices.Contains(p.ByRow, true) {
		return sample, errors.New("the model's inputs have a fixed size")
	}
	p = p.Pad(size)
	for i := range p.Inputs {
		t := &p.Inputs[i]
		if precision, err := t.Precision(); err == nil {
			var varied []byte
			for value := range slices.Chunk(t.Raw, precision.Bytes()) {
				varied = precision.Append(varied, precision.Value(value)*(1-random.Float64()/2))
			}
			t.Raw = varied
		}
	}
	rows := p.Pack()
	rows.Shopper = 1 + random.Uint64N(largestID)
	return rows, nil
}

func (s *Set) query(id uint64, size int) *query {
	variants := s.bySize[size]
	return variants[id%uint64(len(variants))]
}

// Rows returns the query of that size which an ID stands for.
func (s *Set) Rows(id uint64, size int) wire.Rows { return s.query(id, size).rows }

// Right reports whether a prediction for that query is the direct call's, from the same version.
func (s *Set) Right(id uint64, size int, r *wire.Reply) bool {
	q, rows := s.query(id, size), r.Rows(size)
	rightVersion := r.Model.Version == s.model.Version || (s.mayBeUnnamed && r.Model.Version == wire.UnknownVersion)
	if r.Model.Name != s.model.Name || !rightVersion {
		return false
	}
	if !q.rows.Format.IsColumnar() {
		answer, err := tensor.JoinRanking(r.Body, rows, &r.Model)
		want := firstRows(q.outputs[0], size, rows)
		got := want
		got.Raw = answer.Scores
		return err == nil && s.matches(&got, &want)
	}
	answer, err := tensor.Join(r.Body, rows)
	return err == nil && len(answer.Outputs) == len(q.outputs) && !slices.ContainsFunc(q.outputs, func(want tensor.Tensor) bool {
		want = firstRows(want, size, rows)
		return !s.matches(tensor.Find(answer.Outputs, want.Name), &want)
	})
}

// firstRows returns what a short answer with that many rows has of an output, given the output for the whole list.
func firstRows(t tensor.Tensor, listed, rows int) tensor.Tensor {
	if rows == listed || len(t.Shape) == 0 || t.Shape[0] != int64(listed) {
		return t
	}
	t.Raw = t.Column(true).Slice(listed, 0, rows).Data
	t.Shape = append([]int64{int64(rows)}, t.Shape[1:]...)
	return t
}
