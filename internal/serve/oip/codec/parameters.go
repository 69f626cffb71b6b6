package codec

import (
	"maps"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// Queries share a call only if all of their parameters are equal, so each reaches the model with its own.
//
// A response's parameters are the model's word on the whole call. If that held one whole query and nothing else, the query
// gets them all. Otherwise one may count, sum or quote other callers' rows, or only some of this caller's, and no value
// shows that it doesn't. So only those are kept whose names are declared not to depend on the rows. See journal/parameters.md.

// holdsForAnyRows reports whether a response's parameter is declared not to depend on the rows.
func (c *Codec) holdsForAnyRows(p tensor.Parameter) bool {
	return p.Name == tensor.ContentType || tensor.Listed(c.options.KeepParameters, p.Name)
}

// answerOf returns the outputs that were taken from a response, with the parameters that the call's queries may see.
func (c *Codec) answerOf(r *oip.Response, outputs []oip.Tensor, oneWholeQuery bool) (a tensor.Answer, err error) {
	a.Outputs = outputs
	if len(r.Parameters) > 0 {
		a.Parameters, err = tensor.NewParameters(r.Parameters...)
	}
	if oneWholeQuery {
		return a, err
	}
	a.Parameters = a.Parameters.Filter(c.holdsForAnyRows)
	for i := range outputs {
		if t := &outputs[i]; !t.Parameters.IsZero() {
			t.Parameters = t.Parameters.Filter(c.holdsForAnyRows)
		}
	}
	return a, err
}

// sameOptions reports whether two requests have equal parameters, on themselves and on the outputs that they ask for.
func sameOptions(a, b *tensor.Options) bool {
	return a.Parameters == b.Parameters && (len(a.OutputParameters)+len(b.OutputParameters) == 0 || maps.Equal(a.OutputParameters, b.OutputParameters))
}

// rankingParameters holds those of each part of a batch. It is nil if no ranking query in it has extras.
type rankingParameters []tensor.RankingParameters

func readRankingParameters(parts []wire.Rows) (list rankingParameters, err error) {
	for i := range parts {
		if parts[i].Format.IsColumnar() || len(parts[i].Columns) == 0 {
			continue
		}
		extras, err := tensor.ReadExtras(&parts[i])
		if err != nil {
			return nil, err
		}
		if list == nil {
			list = make(rankingParameters, len(parts))
		}
		list[i] = extras.Parameters
	}
	return list, nil
}

var noParameters tensor.RankingParameters

func (list rankingParameters) of(part int) *tensor.RankingParameters {
	if list == nil {
		return &noParameters
	}
	return &list[part]
}

// appendRankingParameters ends a result's body with a table for each ranking part, if any of them has parameters to show.
func (b *batch) appendRankingParameters(body []byte, parts []wire.Rows) []byte {
	for i := 0; i < len(parts) && b.said != nil; i++ {
		if parts[i].Format.IsColumnar() {
			continue
		}
		if b.said[i] == nil {
			b.said[i] = wire.NewTable(nil)
		}
		body = append(body, b.said[i]...)
	}
	return body
}

// noteRankingParameters keeps the parameters of the answer to some of the batch's parts.
func (b *batch) noteRankingParameters(a *tensor.Answer, members []int) {
	if a.Parameters.IsZero() && a.Outputs[0].Parameters.IsZero() {
		return
	}
	table := tensor.AddParameters(wire.NewTable(nil), a.Parameters)
	table = tensor.AddOutputParameters(table, tensor.Scores, a.Outputs[0].Parameters)
	if b.said == nil {
		b.said = make([]wire.Table, len(b.results))
	}
	for _, i := range members {
		b.said[i] = table
	}
}
