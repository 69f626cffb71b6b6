package codec

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// Some servers declare no inputs unless the model's author did. Such a model may read its inputs by name or by place, and no probe can
// tell which, so nothing that the model answers changes what a query sends it:
//
//   - A stock caller's request goes as it was sent, unless the operator has declared the inputs.
//   - A ranking query goes as Names declares, and dispatchers refuse it if that gives no order. Only the worker's own trials then go as
//     shopper, products and features.
//
// See journal/undeclared-inputs.md.

// roleWords are the words of Names.Order.
var roleWords = []string{shopper: "shopper", products: "products", features: "features"}

// declaresInputs reports whether the operator has said anything of the model's inputs.
func (n Names) declaresInputs() bool { return cmp.Or(n.Order, n.Shopper, n.Products, n.Features) != "" }

// givesOrder reports whether the operator has said in which order the model takes its inputs, or that it takes only the features.
func (n Names) givesOrder() bool {
	return n.Order != "" || (n.Features != "" && n.Shopper == "" && n.Products == "")
}

// inputs returns what a ranking query sends a model that declares no inputs, in order, but for its request bytes.
func (n Names) inputs() (inputs []tensor.Spec, err error) {
	given := []string{shopper: n.Shopper, products: n.Products, features: n.Features}
	specs := []tensor.Spec{
		shopper:  {Datatype: oip.Uint64, Shape: []int64{1}},
		products: {Datatype: oip.Uint64, Shape: []int64{tensor.Any}},
		features: {Datatype: asSent, Shape: []int64{tensor.Any, AnyWidth}},
	}
	var order []string
	for with, word := range roleWords {
		specs[with].Name = cmp.Or(given[with], word)
		if n.Features == "" || given[with] != "" { // naming only the features says that the model takes no IDs
			order = append(order, word)
		}
	}
	if n.Order != "" {
		order = strings.Split(n.Order, ",")
	}
	for _, item := range order {
		word, datatype, typed := strings.Cut(strings.TrimSpace(item), ":")
		with := role(slices.Index(roleWords, word))
		if with < 0 {
			return nil, fmt.Errorf("--ranking-inputs has %q, which is none of %s", word, strings.Join(roleWords, ", "))
		}
		spec := specs[with]
		if typed {
			spec.Datatype = oip.Datatype(strings.ToUpper(datatype))
		}
		switch {
		case tensor.Lookup(inputs, spec.Name) != nil:
			return nil, fmt.Errorf("--ranking-inputs and the inputs' names give the model %q twice", spec.Name)
		case with == features && !isFloat(spec.Datatype):
			return nil, fmt.Errorf("--ranking-inputs has %q, and features must be FP32 or FP64", item)
		case with != features && largestID[spec.Datatype] == 0:
			return nil, fmt.Errorf("--ranking-inputs has %q, and IDs must be INT32, INT64, UINT32 or UINT64", item)
		}
		inputs = append(inputs, spec)
	}
	if len(inputs) == 1 && inputs[0].Name == specs[shopper].Name {
		return nil, fmt.Errorf("--ranking-inputs needs products or features, and is %q", n.Order)
	}
	return inputs, nil
}

// rankingAdvice says what a ranking query sends a model that declares no inputs, and how to change that.
func (r *ranker) rankingAdvice() string {
	var sent []string
	for _, in := range r.inputs {
		if in.role <= features {
			sent = append(sent, in.Name)
		}
	}
	return fmt.Sprintf("the model declares no inputs, so a ranking query sends it %s, in that order: "+
		"if it takes others, say so with --ranking-inputs, for its workers and for profile", strings.Join(sent, ", "))
}

// Advice returns what the operator can do if the model has failed on these parts for the form that we gave them. It is empty if they
// are requests of the model's own, or reached it as it declares.
func (c *Codec) Advice(parts []wire.Rows) string {
	isRanking := func(p wire.Rows) bool { return !p.Format.IsColumnar() }
	switch {
	case c.rankingAdvice != "" && slices.ContainsFunc(parts, isRanking):
		return c.rankingAdvice
	case slices.ContainsFunc(parts, asksForScores):
		return "the model declares no inputs, so it got the request's tensors unchanged: if it takes others, say so with --ranking-inputs"
	case c.options.Sample == nil && len(parts) > 0 && !isRanking(parts[0]) && parts[0].Shopper == sampleShopper:
		return "the request was made up from the model's metadata: name a sample_file in its URL"
	}
	return ""
}

func asksForScores(rows wire.Rows) bool {
	if !rows.Format.IsColumnar() {
		return false
	}
	p, _ := tensor.ReadPart(&rows) // one that can't be read has reached no model
	return tensor.AsksForScores(p.Outputs)
}

// Untried says why no trial is a ranking query, if the model declares no inputs and has failed on one. Otherwise it is nil.
func (c *Codec) Untried() error { return c.untried }

// findTrial is for a model that declares no inputs, and has failed on the probe's ranking query. Its callers may send it quite other
// tensors, so it mustn't stay out of the pool for that. If it takes the features alone, those become the worker's trial, and are returned.
// Queries are sent as before.
func (c *Codec) findTrial(one tensor.Part, rows int, failure error, infer Infer) (alone tensor.Part, found bool) {
	if len(c.signature.Inputs) > 0 || c.options.Sample != nil {
		return one, false
	}
	c.untried = fmt.Errorf("a ranking query fails: %s; %s. If its callers send other tensors, name a sample_file in its URL", failure.Error(), c.rankingAdvice)
	t := tensor.Find(one.Inputs, c.featuresInput().Name)
	if t == nil || c.options.declaresInputs() {
		return one, false
	}
	alone = one
	alone.Inputs, alone.ByRow = []oip.Tensor{*t}, []bool{true}
	if _, err := infer(request(alone.Pad(rows))); err != nil {
		return one, false
	}
	c.options.Sample, c.unsure = &oip.Request{Inputs: alone.Inputs}, true
	return alone, true
}

// askForScores makes a part that asks for tensor.WorkersScores ask for the outputs that this stands for.
func (m *member) askForScores(outputs []string) {
	parameters := m.OutputParameters[tensor.WorkersScores]
	if len(outputs) == 0 && !parameters.IsZero() { // they need an output to go with
		outputs = []string{tensor.Scores}
	}
	m.Outputs, m.OutputParameters = outputs, nil
	for _, name := range outputs {
		m.SetOutputParameters(name, parameters)
	}
}

// takeAsScores returns the scores in the answer to a call that holds so many rows of such a part, as the output tensor.Scores.
func (r *ranker) takeAsScores(response *oip.Response, p *tensor.Part, rows int) ([]oip.Tensor, error) {
	if !slices.Contains(p.ByRow, true) { // its rows are then only a measure of its work
		rows = tensor.Products(p.Inputs)
	}
	outputs, err := r.takeScores(response, rows)
	if err == nil {
		outputs[0].Name = tensor.Scores
	}
	return outputs, err
}
