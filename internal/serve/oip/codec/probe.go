package codec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

var (
	errUndeclared = errors.New("per_row in the model's URL doesn't declare that all of its tensors have independent rows")
	errUnlisted   = fmt.Errorf("%w: the model declares no inputs, so name them there, as in per_row=features,*, or list them with --ranking-inputs. "+
		"Other inputs than a ranking query's need a sample_file too", errUndeclared)
)

// Probe returns a codec that has checked its metadata and its options by a few calls to the model. None has over largest
// rows. trial is a ranking query of one product that the model accepts, if it takes any.
func (c *Codec) Probe(largest int, trial wire.Rows, infer Infer) (*Codec, error) {
	probed := *c
	c = &probed
	ranking, err := c.checkRanker(trial, infer)
	if err == nil && c.needsShopperRows(largest, infer) {
		c.signature.RowInputs = append(slices.Clip(c.signature.RowInputs), shopperName)
	}
	if err == nil {
		err = c.settle()
	}
	if err != nil {
		return nil, err
	}
	var own, ranked error
	accepted, tried := c.declaredRequest(ranking)
	if tried {
		own = c.vetoOwn(accepted, largest, infer)
	}
	if c.ranker != nil && !c.signature.Ranking.Whole {
		e := experiment{Codec: c, infer: infer, fixed: c.ranker.fixed, take: c.ranker.takeScores}
		if c.options.Sample != nil { // the trial may then be nothing that the model knows
			ranking.Inputs = slices.Clone(ranking.Inputs)
			for i := range ranking.Inputs {
				if t := tensor.Find(c.sample.Inputs, ranking.Inputs[i].Name); t != nil && t.Rows() > 0 {
					ranking.Inputs[i] = *t
				}
			}
		}
		ranked = e.run(ranking, largest)
		if ranked == nil && c.mayReadOneShopper() {
			c.followsShoppers = e.followsLaterShoppers(ranking, c.signature.Ranking.Roles[shopper], largest)
		}
	}
	// A ranking query needs only a score for each product, in any shape. Any other disproof holds for every query.
	_, misshapen := errors.AsType[shapeError](own)
	disproved := ranked != nil || (own != nil && (c.ranker == nil || !misshapen || len(c.defaults) > 1))
	if disproved || own != nil || !tried {
		c.signature.Rowwise = tensor.Rowwise{}
	}
	c.signature.Ranking.Whole = c.signature.Ranking.Whole || (disproved && c.ranker != nil)
	c.declared = c.signature
	if err := c.settle(); err != nil {
		return nil, err
	}
	switch {
	case disproved:
		c.whyWhole = fmt.Errorf("a probe disproves per_row: %w", cmp.Or(ranked, own))
	case own != nil:
		c.whyWhole = fmt.Errorf("a probe disproves per_row for the model's own tensors: %w", own)
	case c.Whole() && c.signature.Unordered && len(c.options.PerRow) > 0:
		c.whyWhole = errUnlisted
	case c.Whole():
		c.whyWhole = errUndeclared
	}
	c.unsure, c.ranking = c.unsure || own != nil || ranked != nil, ranking
	c.findSizes(largest, infer)
	return c, nil
}

// WhyWhole says why the model's usual queries go whole, or others in spite of a declaration, or is nil.
func (c *Codec) WhyWhole() error { return c.whyWhole }

// Unsure reports whether a server that was unwell for a moment could have changed what the probe found.
func (c *Codec) Unsure() bool { return c.unsure }

// Agrees reports whether two probes of one model have found the same. The last bits of its answers may differ.
func (c *Codec) Agrees(other *Codec) bool {
	a, b := c.signature, other.signature
	a.Weights, b.Weights = "", ""
	return a.Encode() == b.Encode() && c.scores == other.scores && slices.Equal(c.defaults, other.defaults)
}

// checkRanker finds out what the metadata leaves open of ranking queries, and returns the model's inputs for the trial.
func (c *Codec) checkRanker(trial wire.Rows, infer Infer) (one tensor.Part, err error) {
	if c.ranker == nil {
		return one, nil
	} else if err := c.Check([]wire.Rows{trial}); err != nil {
		return one, err
	}
	b, rows := batch{codec: c}, cmp.Or(c.ranker.fixed, min(2, cmp.Or(c.options.MaxRows, 2)))
	one, err = b.rankingInputs([]wire.Rows{trial}, &noParameters)
	if err != nil {
		return one, err
	}
	one, r := c.asSample(one), c.ranker
	// ask returns the precision of the scores. misfit says that the model has answered with something else.
	ask := func(p tensor.Part) (scores wire.Precision, misfit, err error) {
		response, err := infer(request(p))
		if err != nil {
			return 0, nil, err
		}
		outputs, misfit := r.takeScores(response, rows)
		if misfit == nil {
			scores, misfit = outputs[0].Precision()
		}
		return scores, misfit, misfit
	}
	scores, misfit, err := ask(one.Pad(rows))
	if err != nil {
		if alone, found := c.findTrial(one, rows, err, infer); found && misfit == nil {
			one = alone
			scores, misfit, err = ask(one.Pad(rows))
		}
	}
	switch {
	case misfit != nil && c.options.Names != (Names{}):
		return one, cmp.Or(c.untried, misfit)
	case misfit != nil:
		if len(c.signature.Inputs) == 0 && c.options.Sample == nil { // nothing else says what the model takes
			c.options.Sample = &oip.Request{Inputs: one.Inputs}
		}
		c.ranker, c.signature.Ranker, c.signature.Ranking, c.scores, c.unsure = nil, false, tensor.Ranking{}, wire.FP32, true
		return tensor.Part{}, nil
	case err != nil:
		c.unsure = true
	default:
		c.scores = scores
	}
	if c.featuresInput().Datatype == asSent && c.scores == wire.FP32 {
		scores, _, err := ask(c.widened(one).Pad(rows))
		c.signature.Ranking.Widens, c.unsure = scores == wire.FP64, c.unsure || err != nil
	}
	c.learnRankingForm(one, rows, err == nil, infer)
	return one, nil
}

// widened returns the inputs of a trial's ranking query with its features as FP64.
func (c *Codec) widened(p tensor.Part) tensor.Part {
	p.Inputs = slices.Clone(p.Inputs)
	t := tensor.Find(p.Inputs, c.featuresInput().Name)
	var raw []byte
	for i := range t.Len() {
		raw = wire.FP64.Append(raw, oip.FloatAt(t, i))
	}
	t.Datatype, t.Raw = oip.Float64, raw
	return p
}

// asSample readies the inputs of a trial's ranking query for the probe. They get the sample's parameters, which the model may
// need. Request bytes that rows point to get a second entry, since the probe gives half of the rows the index 1.
func (c *Codec) asSample(p tensor.Part) tensor.Part {
	p.Parameters = c.sample.Parameters
	for i := range p.Inputs {
		t := &p.Inputs[i]
		if sample := tensor.Find(c.sample.Inputs, t.Name); sample != nil {
			t.Parameters = sample.Parameters
		}
		if t.Name == requestBytesName && c.ranker.entries == entryForEachQuery {
			*t = t.Pad(2)
		}
	}
	return p
}

// accepted returns a request of the model's own that it should accept. ByRow marks the inputs for which hasRows holds.
func (c *Codec) accepted(ranking tensor.Part, hasRows func(name string) bool) tensor.Part {
	p := tensor.Part{Inputs: ranking.Inputs}
	p.Parameters = c.sample.Parameters
	if c.OwnSample() {
		p.Inputs = c.sample.Inputs
	}
	for _, t := range p.Inputs {
		p.ByRow = append(p.ByRow, t.Rows() > 0 && hasRows(t.Name))
	}
	return p
}

// declaredRequest returns such a request for the outputs that are declared to have rows, and whether it may be divided.
func (c *Codec) declaredRequest(ranking tensor.Part) (tensor.Part, bool) {
	s := &c.signature
	p, names := c.accepted(ranking, s.HasRows), tensor.Names(s.Outputs)
	if len(names) == 0 && !slices.Contains(s.RowOutputs, tensor.Every) {
		names = slices.DeleteFunc(slices.Clone(s.RowOutputs), func(name string) bool {
			return tensor.Find(p.Inputs, name) != nil || tensor.Lookup(s.Inputs, name) != nil
		})
	}
	p.Outputs = slices.DeleteFunc(names, func(name string) bool { return !s.Divisible(nil, []string{name}) })
	asked := p.Outputs
	if len(s.Outputs) == 0 && len(asked) == 0 {
		asked = []string{tensor.Every}
	}
	hasRows, inputs := slices.Contains(p.ByRow, true), p.Inputs
	if len(s.Inputs) == 0 && !c.OwnSample() { // callers may send only those of the trial's inputs that are declared
		inputs = slices.DeleteFunc(slices.Clone(inputs), func(t oip.Tensor) bool { return s.UseOf(&t) == tensor.Unknown })
		for i := range p.ByRow {
			p.ByRow[i] = p.ByRow[i] || ranking.ByRow[i]
		}
	}
	return p, hasRows && s.Divisible(inputs, asked)
}

func (c *Codec) vetoOwn(accepted tensor.Part, largest int, infer Infer) error {
	if response, err := infer(&oip.Request{Inputs: accepted.Inputs, Options: accepted.Options}); err != nil {
		c.unsure = true
	} else {
		for _, t := range response.Outputs {
			c.defaults = append(c.defaults, t.Name)
		}
		slices.Sort(c.defaults)
	}
	e := experiment{Codec: c, infer: infer, take: func(r *oip.Response, rows int) ([]oip.Tensor, error) {
		r.Outputs = slices.DeleteFunc(r.Outputs, func(t oip.Tensor) bool { return slices.Contains(c.signature.PerQuery, t.Name) })
		return takeOutputs(r, accepted.Outputs, rows, true)
	}}
	return e.run(accepted, largest)
}
