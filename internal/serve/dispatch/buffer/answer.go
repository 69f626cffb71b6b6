package buffer

import (
	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
)

// Answer is what the model has given for a query so far.
type Answer struct {
	scores []byte        // of a ranking query; nil until the first arrive
	pieces []payload.Ref // the rest, which is opaque here
	model  *wire.Model
}

// Score stores a model's scores at an offset among that many bytes of them.
func (a *Answer) Score(p *Pool, model *wire.Model, offset, total int, scores []byte) {
	a.name(a.scores == nil, model)
	if a.scores == nil {
		a.scores = p.get(total)
	}
	copy(a.scores[offset:], scores)
}

// Extend adds pieces, whose references it takes over.
func (a *Answer) Extend(p *Pool, model *wire.Model, pieces ...payload.Ref) {
	for i := range pieces {
		p.bytes += pieces[i].Footprint()
	}
	a.name(len(a.pieces) == 0 && a.scores == nil, model)
	a.pieces = append(a.pieces, pieces...)
}

// name notes the model of a part. If one part names no version, the answer names none.
func (a *Answer) name(first bool, model *wire.Model) {
	if first || model.Version == wire.UnknownVersion {
		a.model = model
	}
}

// Model is the one that the answer names, or nil while it is empty.
func (a *Answer) Model() *wire.Model { return a.model }

// Scores lends the scores, with a place for every product.
func (a *Answer) Scores() []byte { return a.scores }

// Pieces lends the rest.
func (a *Answer) Pieces() []payload.Ref { return a.pieces }

// Size is in bytes.
func (a *Answer) Size() int {
	size := len(a.scores)
	for i := range a.pieces {
		size += a.pieces[i].Len()
	}
	return size
}

// Drop empties the answer.
func (a *Answer) Drop(p *Pool) {
	p.put(&a.scores)
	for i := range a.pieces {
		p.bytes -= a.pieces[i].Footprint()
		a.pieces[i].Release()
	}
	a.pieces, a.model = a.pieces[:0], nil
}
