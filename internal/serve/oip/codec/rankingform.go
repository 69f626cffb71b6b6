package codec

import (
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// A request may have the form of a ranking query, and fit the model's own inputs too. It is then the model's own, unless the model is
// shown not to take that form. That a probe saw no use made of the IDs shows nothing, since the model may know only real ones.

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
	case c.options.Features == "": // or the operator has said what the model gets
		// One that takes other inputs, and refuses the IDs, reads them. One that takes neither wants features alone.
		with := func(first, second string) tensor.Part {
			p := one.Pad(rows)
			p.Inputs = append([]oip.Tensor{sameIDs(first, trial.Shopper, 1), sameIDs(second, trial.Product(0), rows)}, p.Inputs...)
			return p
		}
		ranking.AsSent = scores(with("shopper", "products")) || !takesTrial || scores(with("unused_1", "unused_2"))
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
