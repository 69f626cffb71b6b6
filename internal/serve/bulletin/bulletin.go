// Package bulletin keeps a dispatcher's clients up to date with its shares, at a cost that doesn't grow with the number of
// model versions. A client that has been told knows every weight to within tolerance. Demands and intakes never stop moving, so
// only the few that have moved most are amended at a time.
package bulletin

import (
	"math"
	"slices"

	"larkspur/internal/base/wire"
)

const (
	// tolerance is the share of itself by which a weight may be out of date.
	tolerance = 0.02
	// perRefresh bounds the shares that one call of Refresh amends.
	perRefresh = 4
	// leastDrift is the smallest change that is worth its bytes, as a share of the weight.
	leastDrift = 0.002
)

// Edition numbers the states of a Board. A client that has been told nothing has the zero Edition.
type Edition uint64

// Board is the shares as clients are told them. The zero value is empty.
type Board struct {
	entries []entry
	edition Edition
	whole   Edition // a client with an earlier edition needs the whole list
	news    wire.Shares
}

type entry struct {
	posted, actual wire.Share
	edition        Edition // in which it was posted
}

// drift is how far the entry is out of date, as a share of its weight.
func (e *entry) drift() float64 {
	was, is := &e.posted, &e.actual
	if is.Weight == 0 && is.Demand == 0 && was.Demand == 0 {
		return 0
	}
	moved := max(math.Abs(is.Weight-was.Weight), math.Abs(is.Demand-was.Demand), math.Abs(float64(is.Intake-was.Intake)))
	return moved / max(is.Weight, is.Demand, was.Demand, float64(is.Intake), 1)
}

// Set takes the shares as they are now, and amends those whose weights have moved. They should keep their order, since any
// change of the list's targets sends all of it again.
func (b *Board) Set(shares []wire.Share) {
	if !slices.EqualFunc(b.entries, shares, func(e entry, s wire.Share) bool { return e.posted.Target == s.Target }) {
		b.replace(shares)
		return
	}
	for i, share := range shares {
		e := &b.entries[i]
		e.actual = share
		if math.Abs(share.Weight-e.posted.Weight) > tolerance*e.posted.Weight {
			b.amend(e)
		}
	}
}

func (b *Board) replace(shares []wire.Share) {
	b.edition++
	b.whole, b.entries = b.edition, b.entries[:0]
	for _, share := range shares {
		b.entries = append(b.entries, entry{share, share, b.edition})
	}
}

func (b *Board) amend(e *entry) {
	b.edition++
	e.posted, e.edition = e.actual, b.edition
}

// Refresh amends the few shares that have drifted most.
func (b *Board) Refresh() {
	for range perRefresh {
		var worst *entry
		most := leastDrift
		for i := range b.entries {
			if drift := b.entries[i].drift(); drift > most {
				worst, most = &b.entries[i], drift
			}
		}
		if worst == nil {
			return
		}
		b.amend(worst)
	}
}

// News returns what a client with an edition lacks, or nil, and takes it that the client is told. The result is valid until
// the next call.
func (b *Board) News(has *Edition) *wire.Shares {
	if b.edition == 0 {
		b.replace(nil) // a client that has connected again must forget what an earlier process told it
	}
	if *has == b.edition {
		return nil
	}
	b.news = wire.Shares{Whole: *has < b.whole, List: b.news.List[:0]}
	for i := range b.entries {
		if e := &b.entries[i]; e.edition > *has {
			b.news.List = append(b.news.List, e.posted)
		}
	}
	*has = b.edition
	return &b.news
}
