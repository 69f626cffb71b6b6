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
	case c.options.Features == "": // or else the operator has said what the model gets
		c.learnUndeclared(one.Pad(rows), trial, infer)
	}
}

// learnUndeclared is learnRankingForm for a model that declares no inputs, given its request with features alone. That the probe sees
// no use made of the IDs shows nothing, since the model may know only real ones. So it gets them if it takes them, unless per_row has
// declared a row's score to depend on its features alone. Its answer keeps its own form where a ranking query's would lose something.
func (c *Codec) learnUndeclared(plain tensor.Part, trial wire.Rows, infer Infer) {
	r, ranking := c.ranker, &c.signature.Ranking
	outputs := func(ids ...oip.Tensor) []oip.Tensor {
		p := plain
		p.Inputs = append(ids, plain.Inputs...)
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
	with := func(first, second string) []oip.Tensor {
		return outputs(sameIDs(first, trial.Shopper, 1), sameIDs(second, trial.Product(0), plain.Rows))
	}
	withIDs, without := with("shopper", "products"), outputs()
	scores := tensor.Find(slices.Concat(withIDs, without), tensor.Scores)
	ranking.Renames = len(c.signature.Outputs) == 0 && scores == nil
	if withIDs == nil { // one that takes other inputs, and refuses the IDs, reads them
		ranking.AsSent = with("unused_1", "unused_2") != nil
		return
	}
	usesIDs := without == nil || (!alike(without, withIDs) && alike(without, outputs())) // a random model differs from itself too
	sameForm := scores != nil && len(scores.Shape) == 1
	ranking.AsSent = usesIDs || len(withIDs) > 1 || (ranking.Whole && sameForm)
	if usesIDs || ranking.Whole { // the Go client's ranking queries never go as sent
		id := func(name string, as role) input {
			return input{Spec: tensor.Spec{Name: name, Datatype: oip.Uint64, Shape: []int64{tensor.Any}}, role: as}
		}
		c.ranker = new(*r)
		c.ranker.inputs, c.ranker.oneShopper = append([]input{id("shopper", shopper), id("products", products)}, r.inputs...), true
	}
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
