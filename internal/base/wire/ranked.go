package wire

import (
	"fmt"
	"slices"
)

// Ranked is what a prediction has beside its scores, if its query named a pipeline or asked for its best products.
// It shares no memory with a frame, and nobody changes it.
type Ranked struct {
	// Positions has the place in the query's list, from 0, of each row of the answer. The best comes first. Equal scores keep the
	// list's order, and NaN comes last. It is empty if nothing was selected, and the rows are then the list's.
	Positions []uint16
	// Stages has the calls that the answer rests on, in order. The last gave its scores.
	Stages []Scoring
	// Shrunk says that one of them scored fewer products than it was given, for want of capacity.
	Shrunk bool
	// FellBack says that the pipeline's fallback has answered in place of a stage.
	FellBack bool
}

// Scoring is one call of a query.
type Scoring struct {
	Model Model
	Rows  int // that it scored
}

// Clone returns a copy that shares nothing.
func (r *Ranked) Clone() *Ranked {
	return &Ranked{Positions: slices.Clone(r.Positions), Stages: slices.Clone(r.Stages), Shrunk: r.Shrunk, FellBack: r.FellBack}
}

// CheckTop refuses a number that can't be a Query.Top.
func CheckTop(top int) error {
	if top < 0 || top > MaxProducts {
		return fmt.Errorf("a query may ask for its best 1 to %d products, and this one asks for %d", MaxProducts, top)
	}
	return nil
}

const (
	rankedHeader = 4 // its flags, the number of stages, and that of positions
	// replyIsRanked is added to a reply's outcome if a Ranked follows its model.
	replyIsRanked = 0x80
)

func (r *Ranked) size() int {
	size := rankedHeader + 2*len(r.Positions)
	for i := range r.Stages {
		size += 2 + r.Stages[i].Model.size()
	}
	return size
}

func (r *Ranked) put(b []byte) {
	b[0], b[1] = flag(r.Shrunk)|flag(r.FellBack)<<1, byte(len(r.Stages))
	le.PutUint16(b[2:], uint16(len(r.Positions)))
	b = b[rankedHeader:]
	for i, position := range r.Positions {
		le.PutUint16(b[2*i:], position)
	}
	b = b[2*len(r.Positions):]
	for i := range r.Stages {
		le.PutUint16(b, uint16(r.Stages[i].Rows))
		b = r.Stages[i].Model.put(b[2:])
	}
}

// parseRanked reads that of a reply with so many rows. It reuses the names in an earlier one, which may be nil.
func parseRanked(b []byte, rows int, earlier *Ranked) (_ *Ranked, rest []byte, err error) {
	if len(b) < rankedHeader || b[0] > 3 || b[1] == 0 {
		return nil, nil, ErrMalformed
	}
	positions := int(le.Uint16(b[2:]))
	if (positions != 0 && positions != rows) || len(b) < rankedHeader+2*positions {
		return nil, nil, ErrMalformed
	}
	r := &Ranked{Positions: make([]uint16, positions), Stages: make([]Scoring, b[1]), Shrunk: b[0]&1 != 0, FellBack: b[0]&2 != 0}
	b = b[rankedHeader:]
	for i := range r.Positions {
		r.Positions[i] = le.Uint16(b[2*i:])
	}
	b = b[2*positions:]
	if earlier != nil {
		copy(r.Stages, earlier.Stages)
	}
	for i := 0; i < len(r.Stages) && err == nil; i++ {
		if len(b) < 2 {
			return nil, nil, ErrMalformed
		}
		r.Stages[i].Rows = int(le.Uint16(b))
		b, err = r.Stages[i].Model.parse(b[2:])
	}
	return r, b, err
}
