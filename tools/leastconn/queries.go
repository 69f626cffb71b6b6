package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	config "larkspur/internal/control/settings"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/modelclient"
)

const distinctQueries = 512

// mix is the sizes of the queries in one comparison.
type mix struct {
	catalog.Class
	yaml string // as a settings file gives them
}

// readMixes takes numbers of products, and the names of CSV files.
func readMixes(words []string) ([]mix, error) {
	mixes := make([]mix, len(words))
	for i, word := range words {
		m := &mixes[i]
		m.Name, m.yaml = filepath.Base(word), fmt.Sprintf("[[%s, 1]]", word)
		if _, err := strconv.Atoi(word); err != nil {
			path, err := filepath.Abs(word)
			if err != nil {
				return nil, err
			}
			m.yaml = strconv.Quote(path)
		}
		file := input.Bytes("--products", []byte("sizes: "+m.yaml))
		if err := input.ReadYAML(file, func(v input.Value) { m.Sizes = config.ReadSizes(v.Get("sizes")) }); err != nil {
			return nil, err
		}
	}
	return mixes, nil
}

func (m *mix) String() string { return m.Name + " products" }

// quantile returns the size that a share of the queries don't exceed.
func (m *mix) quantile(share float64) int {
	for _, s := range m.Sizes {
		share -= s.Weight
		if share <= 0 {
			return s.Products
		}
	}
	return m.Sizes[len(m.Sizes)-1].Products
}

// meanTime is how long a query takes in a call of its own.
func (m *mix) meanTime(t *catalog.Type) (mean time.Duration) {
	for _, s := range m.Sizes {
		mean += time.Duration(s.Weight * float64(t.Time(s.Products, 1)))
	}
	return mean
}

// query is a request's inputs, and the scores that the server gave when it was called directly.
type query struct {
	inputs []oip.Tensor
	scores oip.Tensor
}

func (q *query) answeredBy(scores *oip.Tensor, within float64) bool {
	if within == 0 || len(scores.Raw) != len(q.scores.Raw) {
		return bytes.Equal(scores.Raw, q.scores.Raw)
	}
	for i := range q.scores.Len() {
		if !(math.Abs(oip.FloatAt(scores, i)-oip.FloatAt(&q.scores, i)) <= within) {
			return false
		}
	}
	return true
}

// drawQueries returns queries whose sizes are spread as the mix says.
func drawQueries(modelURL string, sizes *mix, seed uint64) ([]query, error) {
	client, err := modelclient.Open(modelURL)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx := context.Background()
	metadata, err := client.Describe(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := client.Negotiate(ctx); err != nil {
		return nil, err
	}
	random, queries := rand.New(rand.NewPCG(seed, 0)), make([]query, distinctQueries)
	for i := range queries {
		q := &queries[i]
		for _, spec := range metadata.Inputs {
			t, err := drawTensor(spec, sizes.quantile((float64(i)+0.5)/distinctQueries), random)
			if err != nil {
				return nil, err
			}
			q.inputs = append(q.inputs, t)
		}
		answer, err := client.Infer(ctx, &oip.Request{Inputs: q.inputs}, wire.Trace{})
		if err != nil {
			return nil, err
		}
		q.scores = answer.Outputs[0]
	}
	return queries, nil
}

// drawTensor fills an input with random numbers or IDs.
func drawTensor(spec tensor.Spec, rows int, random *rand.Rand) (oip.Tensor, error) {
	if len(spec.Shape) == 0 || spec.Shape[0] != -1 || slices.Contains(spec.Shape[1:], -1) {
		return oip.Tensor{}, fmt.Errorf("the input %q must have a row of a fixed size for each product", spec.Name)
	}
	t := oip.Tensor{Name: spec.Name, Datatype: spec.Datatype, Shape: append([]int64{int64(rows)}, spec.Shape[1:]...)}
	elements := int64(1)
	for _, n := range t.Shape {
		elements *= n
	}
	if t.Datatype == oip.Int64 {
		for range elements {
			t.Raw = binary.LittleEndian.AppendUint64(t.Raw, random.Uint64N(math.MaxUint32))
		}
		return t, nil
	}
	precision, err := t.Precision()
	if err != nil {
		return t, err
	}
	for range elements {
		t.Raw = precision.Append(t.Raw, random.NormFloat64())
	}
	return t, nil
}
