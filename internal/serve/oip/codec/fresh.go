package codec

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// A batch that is timed must be new to the server, or a response cache would answer it. It must also be harmless: one index past the end of
// an embedding table can crash a GPU's server. So every value is of a kind that the probe sends too, or comes from the operator:
//
//	                 without a sample request     with one
//	floats           random, from 0 to 1          the sample's, changed by under 0.05% (see Nudge)
//	IDs of products  0 or 1, at random            the sample's, in rows that are drawn at random
//	other integers   the trial's, or 0            the sample's

// unrepeatedRows is the number of rows from which a batch whose rows are drawn from only two is unlikely ever to repeat.
const unrepeatedRows = 24

// Fresh makes batches that the server has not seen before. It is not safe for concurrent use.
type Fresh struct {
	// IDs, unless it is 0, is the operator's word that the model accepts any shopper or product ID below it.
	IDs uint64
	// Exact keeps to the very values of the sample or the trial, for a model that rejects others.
	Exact bool

	codec  *Codec
	random *rand.Rand
	// ranking has the rows that ranking queries are drawn from. Its Count is 0 if the batches hold the model's own tensors.
	ranking wire.Rows
	extras  tensor.Extras
}

// Fresh returns a source of batches for a codec that has been probed. trial is a ranking query that the model accepts, if it takes any.
func (c *Codec) Fresh(trial wire.Rows) *Fresh {
	f := &Fresh{codec: c, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	if !c.OwnSample() {
		f.ranking = trial
		if in := c.ranker.input(requestBytes); in.Name != "" {
			f.extras.RequestBytes, _ = in.entry(&trial) // zeros, if the input has a fixed length
		}
	} else if c.ranker != nil && c.ranker.entries == entryForEachQuery {
		// Only ranking queries can share a call of such a model, since the worker must number their entries.
		f.ranking, f.extras.RequestBytes = c.sampleAsRanking(trial)
	}
	return f
}

// sampleAsRanking returns the sample request's rows as a ranking query, and its first entry of request bytes. The query has no rows if
// the sample isn't of that form.
func (c *Codec) sampleAsRanking(trial wire.Rows) (rows wire.Rows, entry []byte) {
	find := func(r role) *oip.Tensor { return tensor.Find(c.sample.Inputs, c.ranker.input(r).Name) }
	index, entries := find(requestIndex), find(requestBytes)
	if index == nil || index.Rows() < 1 || entries == nil || entries.Rows() < 1 {
		return wire.Rows{}, nil
	}
	rows = wire.Rows{Shopper: trial.Shopper, Count: index.Rows(), Format: wire.Format{IDBytes: 8}}
	if t := find(shopper); t != nil && t.Len() > 0 {
		rows.Shopper = t.Bits(0, t.Datatype.Size())
	}
	for i := range rows.Count {
		id := trial.Product(0)
		if t := find(products); t != nil && i < t.Len() {
			id = t.Bits(i, t.Datatype.Size())
		}
		rows.IDs = binary.LittleEndian.AppendUint64(rows.IDs, id)
	}
	if t := find(features); t != nil && t.Rows() == rows.Count {
		rows.Format.Precision, rows.Format.Features, rows.Features = precisionOf(t.Datatype), uint16(t.Len()/rows.Count), t.Raw
	}
	entry = entries.Slice(0, 1).Raw
	if entries.Datatype == tensor.Bytes {
		entry = entry[4:] // after its length
	}
	return rows, entry
}

// invents reports whether no sample request gives the values.
func (f *Fresh) invents() bool { return f.codec.options.Sample == nil && !f.Exact }

// NewFrom returns the fewest products with which every batch is new, or 0 if batches of any size may repeat.
func (f *Fresh) NewFrom() int {
	var hasFloats, rowsDiffer bool
	if r, c := &f.ranking, f.codec; r.Count > 0 {
		hasFloats = r.Format.Features > 0 && c.Features() != 0
		rowsDiffer = f.invents() || r.Count > 1
	} else {
		for i := range c.sample.Inputs {
			t := &c.sample.Inputs[i]
			_, notWide := t.Precision()
			hasFloats = hasFloats || notWide == nil || (f.invents() && t.Datatype.Float())
			if f.hasRows(i) {
				differs := func(row oip.Tensor) bool { return !bytes.Equal(row.Raw, t.Slice(0, 1).Raw) }
				rowsDiffer = rowsDiffer || f.inventsIDs(i) || slices.ContainsFunc(eachRow(t), differs)
			}
		}
	}
	switch {
	case hasFloats && !f.Exact:
		return 1
	case rowsDiffer:
		return unrepeatedRows
	}
	return 0
}

// GuessesIDs reports whether the model takes IDs, and nothing says which ones it knows.
func (f *Fresh) GuessesIDs() bool {
	c := f.codec
	if c.options.Sample != nil || f.IDs > 0 {
		return false
	}
	return slices.ContainsFunc(c.signature.Inputs, func(in tensor.Spec) bool { return largestID[in.Datatype] != 0 })
}

// GuessesFloats reports whether the model takes floating-point numbers, and nothing says what they are like.
func (f *Fresh) GuessesFloats() bool { return f.invents() && f.NewFrom() == 1 }

// GuessesRequestBytes reports whether the model takes request bytes, and nothing says how many a query has.
func (f *Fresh) GuessesRequestBytes() bool {
	c := f.codec
	return !c.OwnSample() && tensor.Lookup(c.signature.Inputs, requestBytesName) != nil && len(f.extras.RequestBytes) == 0
}

// Batch returns the parts of a batch that has that many products, from that many queries. Where queries go whole, it holds one, or
// several if the model takes only one size.
func (f *Fresh) Batch(products, queries int) (parts []wire.Rows) {
	c := f.codec
	switch {
	case f.ranking.Count > 0 && c.Whole():
		return []wire.Rows{f.rankingQuery(c.Fit(products))}
	case c.Whole() && c.resizes > 0:
		return []wire.Rows{f.ownQuery(min(products, c.resizes))}
	case c.Whole():
		queries = max(1, (products+c.sample.Rows/2)/c.sample.Rows)
		products = queries * c.sample.Rows
	}
	for ; queries > 0; queries-- {
		rows := products / queries
		products -= rows
		if f.ranking.Count > 0 {
			parts = append(parts, f.rankingQuery(rows))
		} else {
			parts = append(parts, f.ownQuery(rows))
		}
	}
	return parts
}

func (f *Fresh) rankingQuery(rows int) wire.Rows {
	from := &f.ranking
	q := wire.Rows{Shopper: from.Shopper, Count: rows, Format: from.Format}
	if f.IDs > 0 && !f.Exact {
		q.Shopper = f.random.Uint64N(f.IDs)
	}
	q.IDs, q.Features = make([]byte, 0, rows*int(q.Format.IDBytes)), make([]byte, 0, rows*q.Format.FeatureBytes())
	for range rows {
		row := from.Slice(f.random.IntN(from.Count), 1)
		id := row.Product(0)
		if f.IDs > 0 && !f.Exact {
			id = f.random.Uint64N(f.IDs)
		} else if f.invents() && f.random.IntN(2) == 0 {
			id = 0
		}
		q.IDs, q.Features = tensor.AppendBits(q.IDs, id, int(q.Format.IDBytes)), append(q.Features, row.Features...)
	}
	f.changeFloats(q.Format.Precision, q.Features)
	f.extras.AppendTo(&q)
	return q
}

// hasRows reports whether the sample's input i grows with a query's products.
func (f *Fresh) hasRows(i int) bool {
	c := f.codec
	t, s := &c.sample.Inputs[i], &c.signature
	return c.sample.ByRow[i] || (c.resizes > 0 && t.Rows() == c.sample.Rows && s.MayHaveRows(s.Inputs, t.Name))
}

// inventsIDs reports whether the sample's input i holds integers, for which the probe has shown that the model takes both 0 and 1.
func (f *Fresh) inventsIDs(i int) bool {
	p := &f.codec.sample
	return f.invents() && p.ByRow[i] && p.Inputs[i].Datatype.Integer()
}

func (f *Fresh) ownQuery(rows int) wire.Rows {
	p, order := f.codec.sample, make([]int, rows)
	for i := range order {
		order[i] = f.random.IntN(p.Rows)
	}
	p.Rows, p.Inputs = rows, slices.Clone(p.Inputs)
	for i := range p.Inputs {
		t := &p.Inputs[i]
		if f.hasRows(i) {
			*t = pick(t, order)
		} else {
			t.Raw = slices.Clone(t.Raw)
		}
		switch precision, notWide := t.Precision(); {
		case notWide == nil:
			f.changeFloats(precision, t.Raw)
		case f.IDs > 0 && f.invents() && largestID[t.Datatype] != 0:
			t.Raw = f.randomIDs(t)
		case f.inventsIDs(i) || (f.invents() && t.Datatype.Float()):
			t.Raw, _ = differing(t, f.random)
		}
	}
	q := p.Pack()
	q.Shopper = sampleShopper
	return q
}

func (f *Fresh) randomIDs(t *oip.Tensor) (raw []byte) {
	for range t.Len() {
		raw = tensor.AppendBits(raw, f.random.Uint64N(min(f.IDs, largestID[t.Datatype])), t.Datatype.Size())
	}
	return raw
}

// changeFloats gives each element a new value, in place.
func (f *Fresh) changeFloats(p wire.Precision, raw []byte) {
	if f.Exact {
		return
	}
	invents := f.invents()
	for element := range slices.Chunk(raw, p.Bytes()) {
		if invents {
			p.Append(element[:0], float64(f.random.Float32()))
		} else if v := p.Value(element); !math.IsNaN(v) {
			p.Append(element[:0], Nudge(v, f.random.Float64()))
		}
	}
}

// Nudge moves v away from zero by share * min(|v| / 2048, 1/8), where 0 <= share < 1, and where a v near zero counts as 1/512.
// A whole number that the model uses as an index or a category, such as 1001.0, thus still rounds and truncates to itself.
func Nudge(v, share float64) float64 {
	return v + math.Copysign(share*min(max(math.Abs(v), 1.0/512)/2048, 1.0/8), v)
}
