package codec

import (
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// A request may have the form of a ranking query, and fit the model's own inputs too. If the model declares those, the request is its own
// unless it is shown not to take that form. For one that declares none, see learnUndeclared.

// learnRankingForm finds out whether the model takes that form, which has the shopper only once. one is the model's inputs for the
// trial's one product, and takesTrial says whether it has scored those with that many rows.
func (c *Codec) learnRankingForm(one tensor.Part, trial wire.Rows, rows int, takesTrial bool, infer Infer) {
	r, ranking := c.ranker, &c.signature.Ranking
	scores := func(p tensor.Part) bool {
		response, err := infer(request(p))
		if err == nil {
			_, err = r.takeScores(response, rows)
			ranking.Renames = len(c.signature.Outputs) == 0 && tensor.Find(response.Outputs, tensor.Scores) == nil
		}
		c.unsure = c.unsure || err != nil
		return err == nil
	}
	switch {
	case len(c.signature.Inputs) > 0 && (ranking.Roles[shopper] == "" || r.oneShopper):
		ranking.AsSent = true
	case len(c.signature.Inputs) > 0:
		if c.options.Sample != nil { // the trial may then be nothing that the model knows
			one = c.withSampleRow(one)
			takesTrial = scores(one.Pad(rows))
		}
		once := one.Pad(rows)
		once.Inputs = slices.Clone(once.Inputs)
		*tensor.Find(once.Inputs, ranking.Roles[shopper]) = *tensor.Find(one.Inputs, ranking.Roles[shopper])
		takesOnce := scores(once)
		ranking.AsSent = takesOnce || !takesTrial
		if takesOnce && !takesTrial && !scores(one.Pad(rows)) { // it could never join otherwise
			c.ranker = new(*r)
			c.ranker.oneShopper = true
		}
	case (c.options.NamedRanker || c.signature.Ranking.Whole) && c.options.Features == "": // or else the operator has said what the model gets
		c.learnUndeclared(one.Pad(rows), trial, infer)
	}
}

// learnUndeclared is learnRankingForm for a model that declares no inputs, given its request with features alone. Such a request may be its
// own, so it gets every tensor of it unless it refuses them. No probe could show that it has no use for the IDs, since it may know only
// real ones. The probe finds only an order of the tensors that it takes, and whether its answer keeps its own form.
func (c *Codec) learnUndeclared(plain tensor.Part, trial wire.Rows, infer Infer) {
	r, ranking := c.ranker, &c.signature.Ranking
	outputs := func(inputs ...[]oip.Tensor) []oip.Tensor {
		p := plain
		p.Inputs = slices.Concat(inputs...)
		response, err := infer(request(p))
		if err == nil {
			_, err = r.takeScores(response, plain.Rows)
		}
		if err != nil {
			c.unsure = true
			return nil
		}
		return response.Outputs
	}
	named := func(first, second string) []oip.Tensor {
		return []oip.Tensor{sameIDs(first, trial.Shopper, 1), sameIDs(second, trial.Product(0), plain.Rows)}
	}
	ids := named("shopper", "products")
	idsFirst, idsLast, without := outputs(ids, plain.Inputs), outputs(plain.Inputs, ids), outputs(plain.Inputs)
	scores := tensor.Find(slices.Concat(idsFirst, idsLast, without), tensor.Scores)
	ranking.Renames = len(c.signature.Outputs) == 0 && scores == nil
	differ := func(a, b []oip.Tensor) bool { return !alike(a, b) && alike(without, outputs(plain.Inputs)) } // a random model differs from itself too
	id := func(name string, as role) input {
		return input{Spec: tensor.Spec{Name: name, Datatype: oip.Uint64, Shape: []int64{tensor.Any}}, role: as}
	}
	inputs := []input{id("shopper", shopper), id("products", products)}
	telling := c.withoutZeros(plain).Inputs
	goesByOrder := differ(idsFirst, idsLast) || differ(outputs(ids, telling), outputs(telling, ids))
	// One that goes by order keeps the callers' own, unless it reads whichever input is first.
	featuresLead := without != nil && idsLast != nil && (idsFirst == nil || !goesByOrder || alike(outputs(telling), outputs(telling, ids)))
	switch {
	case featuresLead:
		inputs = slices.Concat(r.inputs, inputs)
	case idsFirst != nil:
		inputs = slices.Concat(inputs, r.inputs)
	default: // one that takes other inputs, and refuses the IDs, reads them
		ranking.AsSent = outputs(named("unused_1", "unused_2"), plain.Inputs) != nil
		return
	}
	c.ranker = new(*r)
	c.ranker.inputs, c.ranker.oneShopper = inputs, true
	if idsFirst == nil || (featuresLead && goesByOrder) {
		return
	}
	sameForm := scores != nil && len(scores.Shape) == 1
	ranking.AsSent = sameForm || len(idsFirst) > 1 || without == nil || differ(without, idsFirst)
}

func sameIDs(name string, id uint64, rows int) oip.Tensor {
	return tile(&oip.Tensor{Name: name, Datatype: oip.Uint64, Shape: []int64{1}, Raw: tensor.AppendBits(nil, id, 8)}, rows)
}

// withSampleRow returns the inputs for one product with the first row of the sample's, where that has them.
func (c *Codec) withSampleRow(one tensor.Part) tensor.Part {
	one.Inputs = slices.Clone(one.Inputs)
	for i := range one.Inputs {
		if t := tensor.Find(c.sample.Inputs, one.Inputs[i].Name); t != nil && one.ByRow[i] && t.Rows() > 0 {
			one.Inputs[i] = t.Slice(0, 1)
		}
	}
	return one
}
