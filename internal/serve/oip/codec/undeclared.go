package codec

import (
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
)

// A model that declares no inputs gets every tensor of a ranking query, whatever its name and settings. No probe could show that it
// has no use for the IDs, since it may know only real ones. The one exception is a server that refuses any input but the features.

// arrange finds an order of the tensors that such a model takes, and whether its answer keeps its own form. whole is a trial's request.
func (c *Codec) arrange(whole tensor.Part, infer Infer) {
	r, ranking := new(*c.ranker), &c.signature.Ranking
	c.ranker = r
	outputs := func(inputs ...[]oip.Tensor) []oip.Tensor {
		p := whole
		p.Inputs = slices.Concat(inputs...)
		response, err := infer(request(p))
		if err == nil {
			_, err = r.takeScores(response, whole.Rows)
		}
		if err != nil {
			c.unsure = true
			return nil
		}
		return response.Outputs
	}
	ids, plain, telling := whole.Inputs[:features], whole.Inputs[features:], c.withoutZeros(whole).Inputs[features:]
	idsFirst, idsLast, without := outputs(ids, plain), outputs(plain, ids), outputs(plain)
	scores := tensor.Find(slices.Concat(idsFirst, idsLast, without), tensor.Scores)
	ranking.Renames = len(c.signature.Outputs) == 0 && scores == nil
	if idsFirst == nil && idsLast == nil {
		unused := slices.Clone(ids)
		unused[shopper].Name, unused[products].Name = "unused_1", "unused_2"
		ranking.AsSent = outputs(unused, plain) != nil
		if !ranking.AsSent {
			r.inputs, r.oneShopper, ranking.Roles[shopper], ranking.Roles[products] = r.inputs[features:], false, "", ""
		} else if c.options.Sample == nil { // it reads IDs, and refuses the trial's. So only trials go without.
			c.options.Sample = &oip.Request{Inputs: whole.Slice(0, 1).Inputs[features:]}
		}
		return
	}
	differ := func(a, b []oip.Tensor) bool { return !alike(a, b) && alike(without, outputs(plain)) } // a random model differs from itself too
	goesByOrder := differ(idsFirst, idsLast) || differ(outputs(ids, telling), outputs(telling, ids))
	// One that goes by order keeps the callers' own, unless it reads whichever input is first.
	featuresLead := idsFirst == nil || (without != nil && idsLast != nil && (!goesByOrder || alike(outputs(telling), outputs(telling, ids))))
	if featuresLead {
		r.inputs = slices.Concat(r.inputs[features:], r.inputs[:features])
	}
	if idsFirst != nil && (!featuresLead || !goesByOrder) {
		sameForm := scores != nil && len(scores.Shape) == 1
		ranking.AsSent = sameForm || len(idsFirst) > 1 || without == nil || differ(without, idsFirst)
	}
}
