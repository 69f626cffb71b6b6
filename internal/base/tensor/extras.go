package tensor

import (
	"errors"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/wire"
)

// Extras is what a ranking query carries once, beside its rows. It goes with each part of a split query.
type Extras struct {
	// RequestBytes mean nothing to the cluster. They may hold the shopper's history, say.
	RequestBytes []byte
	Parameters   RankingParameters
}

// RankingParameters has a ranking query's parameters by Place. Queries may share a call only if theirs are ==.
type RankingParameters [places]Parameters

// Place is what a ranking query's parameters belong to: one of its tensors, or the request.
type Place byte

// The places. Each is also the label of the column that holds its parameters.
const (
	OnShopper Place = iota
	OnProducts
	OnFeatures
	OnRequestBytes
	OnScores
	OnRequest
	places
)

// requestBytesLabel is that of the column which holds RequestBytes.
const requestBytesLabel = 0xff

// Check says why a model can't be sent the parameters, if it can't.
func (s *RankingParameters) Check() error {
	var check parameterCheck
	check.addRequest(s[OnRequest])
	for _, set := range s[:OnRequest] {
		check.add(set)
	}
	if s[OnScores].Classifies() {
		return errors.New("a ranking query's answer is a score for each product, so it can't ask for classification; send the model's own tensors")
	}
	return check.result()
}

// OrNil returns nil if there are no extras.
func (e *Extras) OrNil() *Extras {
	if len(e.RequestBytes) == 0 && e.Parameters == (RankingParameters{}) {
		return nil
	}
	return e
}

// AppendTo gives the extras to a whole ranking query that has none. The rows then point at RequestBytes.
func (e *Extras) AppendTo(rows *wire.Rows) {
	if len(e.RequestBytes) > 0 {
		rows.Columns = append(rows.Columns, wire.Column{Label: []byte{requestBytesLabel}, Data: e.RequestBytes})
	}
	for place, set := range e.Parameters {
		if !set.IsZero() {
			rows.Columns = append(rows.Columns, set.column(byte(place), ""))
		}
	}
}

// ReadExtras returns the extras of a ranking query, or of a slice of one. RequestBytes point into the rows.
func ReadExtras(rows *wire.Rows) (e Extras, err error) {
	if len(rows.Columns) == 0 {
		return e, nil
	}
	e.RequestBytes = RequestBytes(rows)
	for _, c := range rows.Columns {
		if isRequestBytes(c) {
			continue
		}
		if len(c.Label) != 1 || Place(c.Label[0]) >= places {
			return e, wire.ErrMalformed
		}
		e.Parameters[c.Label[0]], err = parseParameters(c.Data)
		if err != nil {
			return e, err
		}
	}
	return e, e.Parameters.Check()
}

// RequestBytes returns those of a ranking query, or of a slice of one, or nil. They point into the rows.
func RequestBytes(rows *wire.Rows) []byte {
	for _, c := range rows.Columns {
		if isRequestBytes(c) {
			return c.Data
		}
	}
	return nil
}

// HashParameters returns a hash of all the parameters of a query of either kind, or 0 if it has none.
func HashParameters(rows *wire.Rows) (hash uint64) {
	ranking := !rows.Format.IsColumnar()
	for _, c := range rows.Columns {
		var counts bool
		if ranking {
			counts = !isRequestBytes(c)
		} else {
			counts = holdsParameters(c) || holdsOutputParameters(c)
		}
		if counts {
			hash = (hash+xxhash.Sum64(c.Label))*xxhash.Sum64(c.Data) | 1
		}
	}
	return hash
}

func isRequestBytes(c wire.Column) bool { return len(c.Label) == 1 && c.Label[0] == requestBytesLabel }
