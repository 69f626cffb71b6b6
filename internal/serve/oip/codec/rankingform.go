package codec

import (
	"slices"

	"larkspur/internal/base/tensor"
)

// A request may have the form of a ranking query, and fit the model's own inputs too. If the model declares those, the request is its own
// unless it is shown not to take that form. For one that declares none, see undeclared.go.

// learnRankingForm finds out whether the model takes that form, which has the shopper only once. one is the model's inputs for the
// trial's one product, and takesTrial says whether it has scored those with that many rows.
func (c *Codec) learnRankingForm(one tensor.Part, rows int, takesTrial bool, infer Infer) {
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
		if len(c.signature.Outputs) == 0 {
			scores(one.Pad(rows)) // for the name of its output
		}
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
	}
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
