package codec

import (
	"cmp"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
)

// A model that declares a shopper of any length may read only the first. No experiment disproves that model's per_row if it knows none
// of the probe's shoppers. So under a wildcard, different shoppers share a call only if the model has shown that it takes one for each row.

// mayReadOneShopper reports whether neither the operator nor the model has said that each row has a shopper of its own. The model has
// if it refuses a single one beside several products, or if its scores have followed the shoppers of later rows.
func (c *Codec) mayReadOneShopper() bool {
	ranking := &c.signature.Ranking
	name := ranking.Roles[shopper]
	named := slices.Contains(c.options.PerRow, name) || slices.Contains(c.options.Repeat, name)
	return name != "" && !ranking.Whole && !named && ranking.AsSent && !c.followsShoppers
}

// mayHaveShopperRow reports whether a part has a single shopper beside a single product, where it may be that product's row. Two such
// parts could be merged with one shopper or with two, and nothing says which the model takes.
func (c *Codec) mayHaveShopperRow(p *tensor.Part) bool {
	s := &c.signature
	return p.Rows == 1 && slices.ContainsFunc(p.Inputs, func(t oip.Tensor) bool {
		return t.Rows() == 1 && s.MayHaveRows(s.Inputs, t.Name) && s.UseOf(&t) == tensor.PerQuery
	})
}

const shopperName = "shopper"

// needsShopperRows reports whether a model that takes no ranking query has shown that it takes a shopper for each row: it scores two rows
// with a shopper each and not with a single one, or its scores follow the shoppers of later rows.
func (c *Codec) needsShopperRows(largest int, infer Infer) bool {
	named := c.signature
	if c.ranker != nil || largest < 2 || len(named.Inputs) == 0 || !named.HasRows(shopperName) || slices.Contains(named.RowInputs, shopperName) {
		return false
	}
	named.RowInputs = append(slices.Clip(named.RowInputs), shopperName)
	p, err := named.Query(c.sample.Inputs, c.sample.Outputs)
	i := slices.IndexFunc(p.Inputs, func(t oip.Tensor) bool { return t.Name == shopperName })
	if err != nil || i < 0 || !p.ByRow[i] {
		return false
	}
	p.Options = c.sample.Options
	each := reorder(p, []int{0, 0})
	single := each
	single.Inputs = slices.Clone(each.Inputs)
	single.Inputs[i] = pick(&each.Inputs[i], []int{0})
	scores := func(p tensor.Part) bool {
		r, err := infer(request(p))
		return err == nil && slices.ContainsFunc(r.Outputs, func(t oip.Tensor) bool { return t.Rows() == p.Rows })
	}
	if !scores(single) {
		return scores(each) && !scores(single)
	}
	e := experiment{Codec: c, infer: infer, take: func(r *oip.Response, rows int) ([]oip.Tensor, error) {
		return slices.DeleteFunc(r.Outputs, func(t oip.Tensor) bool { return t.Rows() != rows }), nil
	}}
	return e.followsLaterShoppers(p, shopperName, largest)
}

// followsLaterShoppers reports whether the outputs of a query all change when every row is given the first one's shopper.
func (e *experiment) followsLaterShoppers(ranking tensor.Part, name string, largest int) bool {
	rows := min(probeRows, cmp.Or(e.fixed, min(largest, cmp.Or(e.options.MaxRows, largest)))) &^ 1
	i := slices.IndexFunc(ranking.Inputs, func(t oip.Tensor) bool { return t.Name == name })
	if rows == 0 || i < 0 || !ranking.ByRow[i] {
		return false
	}
	several := e.varied(ranking, rows)
	one := several
	one.Inputs = slices.Clone(several.Inputs)
	one.Inputs[i] = pick(&several.Inputs[i], make([]int, rows))
	first, other, again := e.ask(several), e.ask(one), e.ask(several)
	e.unsure = e.unsure || again == nil
	for i := 0; again != nil && i < len(first); i++ {
		if i >= len(other) || alike(first[i:i+1], other[i:i+1]) { // one output alone may only echo the shoppers
			return false
		}
	}
	return len(again) > 0 && alike(first, again)
}
