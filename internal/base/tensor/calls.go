package tensor

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/wire"
)

// CallForm returns a hash of what two queries must have in common to share a call to the model, their parameters aside. It is 0 for a
// ranking query that can share any. It only foresees the worker, which compares the queries themselves.
func (s *Signature) CallForm(rows *wire.Rows) (hash uint64) {
	add := func(more uint64) {
		const odd = 0x9e3779b97f4a7c15
		hash = (hash^more)*odd + 1
	}
	if !rows.Format.IsColumnar() {
		if s.Ranking.OneShopper {
			add(rows.Shopper)
		}
		if entry := RequestBytes(rows); s.Ranking.OneEntry && len(entry) > 0 {
			add(xxhash.Sum64(entry))
		}
		return hash
	}
	for _, c := range rows.Columns {
		name, isInput := inputName(c)
		switch {
		case !isInput:
		case slices.ContainsFunc(s.Repeated, func(repeated string) bool { return repeated == string(name) }):
			add(xxhash.Sum64(name))
		case c.Layout == wire.Whole:
			add(xxhash.Sum64(c.Label) + xxhash.Sum64(c.Data))
		default:
			add(xxhash.Sum64(c.Label))
		}
	}
	return hash
}

func inputName(c wire.Column) (name []byte, isInput bool) {
	if len(c.Label) < 2 || c.Label[0] == 0 || holdsParameters(c) {
		return nil, false
	}
	return c.Label[min(len(c.Label), 2+4*int(c.Label[1])):], true
}

// SeldomShares reports whether two queries are unlikely to share a call, by the model's inputs alone: it takes one shopper, or rows of any length.
func (s *Signature) SeldomShares() bool {
	ragged := func(in Spec) bool {
		return len(in.Shape) > 1 && s.HasRows(in.Name) && !s.Ranker && slices.Min(in.Shape[1:]) < 0
	}
	return s.Ranking.OneShopper || slices.ContainsFunc(s.Inputs, ragged)
}

// BytesForEachPart returns those of a query's bytes that go with every slice of its rows.
func BytesForEachPart(rows *wire.Rows) (size int) {
	for _, c := range rows.Columns {
		if c.Layout == wire.Whole {
			size += len(c.Data)
		}
	}
	return size
}
