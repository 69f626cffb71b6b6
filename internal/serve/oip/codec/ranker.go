package codec

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// AnyWidth is the number of features of a model that doesn't declare it.
const AnyWidth = tensor.Any

// Names says which of the model's tensors stands for which of a ranking query's. An empty name stands for the field's
// own, in lower case. A model's only floating-point input is its features, and its only output is its scores, whatever
// they are called.
type Names struct {
	Shopper, Products, Features, Scores string
	// Order lists what a model that declares no inputs is sent, each with an optional datatype, as in "features,products:INT64".
	Order string
}

// ranker makes a model's inputs from ranking queries.
type ranker struct {
	inputs []input
	output string // empty for the only one, or else "scores", of a model that declares none
	// fixed, unless it is 0, is the one number of rows that the model takes, as OpenVINO's models do by default.
	fixed int
	// oneShopper says that the model takes a single shopper in a request, and not one for each row.
	oneShopper bool
	entries    entries // of request bytes
}

type role int

const (
	shopper role = iota
	products
	features
	requestBytes
	requestIndex
)

// places says where a ranking query has the parameters for each input that it gives.
var places = map[role]tensor.Place{
	shopper: tensor.OnShopper, products: tensor.OnProducts, features: tensor.OnFeatures, requestBytes: tensor.OnRequestBytes,
}

type input struct {
	tensor.Spec
	role  role
	width int // of features
}

// asSent is the datatype of features that a model doesn't declare. It gets them in the type that the client sent.
const asSent oip.Datatype = "as sent"

func isFloat(d oip.Datatype) bool { return d == oip.Float32 || d == oip.Float64 || d == asSent }

// largestID has an entry for each datatype that can hold IDs.
var largestID = map[oip.Datatype]uint64{
	oip.Uint64: math.MaxUint64, oip.Int64: math.MaxInt64, oip.Uint32: math.MaxUint32, oip.Int32: math.MaxInt32,
}

// oneForEachRow reports whether an input of that shape has one value for each row. A free second dimension may hold a list.
func oneForEachRow(shape []int64) bool {
	return len(shape) == 1 || (len(shape) == 2 && shape[1] == 1)
}

// mayHoldScores reports whether an output of that shape can have one value for each row. A probe sees whether it has.
func mayHoldScores(shape []int64) bool {
	return len(shape) == 0 || !slices.ContainsFunc(shape[1:], func(d int64) bool { return d > 1 })
}

// bind decides what goes in each of the model's inputs, and which output holds the scores.
func bind(m oip.Metadata, n Names, perQuery []string) (r *ranker, err error) {
	r = &ranker{output: n.Scores}
	r.entries, err = entriesOf(tensor.Lookup(m.Inputs, requestBytesName), tensor.Lookup(m.Inputs, requestIndexName) != nil, perQuery)
	if err != nil {
		return nil, err
	}
	if len(m.Inputs) == 0 {
		m.Inputs, err = n.inputs()
		if err != nil {
			return nil, err
		}
		m.Inputs = append(m.Inputs, tensor.Spec{Name: requestBytesName, Datatype: tensor.Bytes, Shape: []int64{1}})
		r.entries = entryIfSent
	} else if n.Order != "" {
		return nil, fmt.Errorf("--ranking-inputs is for a model that declares no inputs, and this one declares %q", tensor.Names(m.Inputs))
	}
	if floats := slices.DeleteFunc(slices.Clone(m.Inputs), func(d tensor.Spec) bool { return !isFloat(d.Datatype) }); len(floats) == 1 {
		n.Features = cmp.Or(n.Features, floats[0].Name)
	}
	names := []string{
		shopper: cmp.Or(n.Shopper, "shopper"), products: cmp.Or(n.Products, "products"), features: cmp.Or(n.Features, "features"),
		requestBytes: requestBytesName, requestIndex: requestIndexName,
	}
	for _, d := range m.Inputs {
		in := input{Spec: d, role: role(slices.Index(names, d.Name))}
		switch {
		case in.role < 0:
			return nil, fmt.Errorf("the model's input %q is none of the shopper, the products and the features, %q", d.Name, names[:requestBytes])
		case in.role == requestBytes: // entriesOf has checked it
		case in.role != features && (largestID[d.Datatype] == 0 || !oneForEachRow(d.Shape)):
			return nil, fmt.Errorf("the model's input %q holds IDs, which need one 32 or 64-bit integer for each row, not %s %v", d.Name, d.Datatype, d.Shape)
		case in.role == features && (!isFloat(d.Datatype) || !holdsFeatures(d.Shape)):
			return nil, fmt.Errorf("the model's input %q must be FP32 or FP64 of shape [-1, 1 to %d], not %s %v", d.Name, wire.MaxFeatures, d.Datatype, d.Shape)
		case in.role == features:
			in.width = max(int(d.Shape[1]), AnyWidth)
		}
		forWholeQuery := len(d.Shape) > 0 && d.Shape[0] == 1 || slices.Contains(perQuery, d.Name)
		if forWholeQuery && in.role == shopper && len(m.Inputs) > 1 {
			r.oneShopper = true
		} else if len(d.Shape) > 0 && d.Shape[0] > 0 && r.byRow(&in) {
			r.fixed = int(d.Shape[0])
		}
		r.inputs = append(r.inputs, in)
	}
	if r.entries != noEntry && r.input(products).Name == "" && r.input(features).Name == "" {
		return nil, fmt.Errorf("the model has the input %q, and none for the products or their features", requestBytesName)
	}
	if len(m.Outputs) == 1 {
		r.output = cmp.Or(r.output, m.Outputs[0].Name)
	} else if len(m.Outputs) > 1 {
		r.output = cmp.Or(r.output, "scores")
	}
	if len(m.Outputs) == 0 {
		return r, nil
	}
	if d := tensor.Lookup(m.Outputs, r.output); d == nil {
		return nil, fmt.Errorf("the model has no output named %q", r.output)
	} else if (d.Datatype != "" && !isFloat(d.Datatype)) || !mayHoldScores(d.Shape) {
		return nil, fmt.Errorf("the model's output %q must hold one FP32 or FP64 score for each row, not %s %v", d.Name, d.Datatype, d.Shape)
	}
	return r, nil
}

func holdsFeatures(shape []int64) bool {
	return len(shape) == 2 && shape[1] != 0 && shape[1] <= wire.MaxFeatures
}

// byRow reports whether an input has a row for each product.
func (r *ranker) byRow(in *input) bool {
	if in.role == requestBytes {
		return r.entries == entryForEachRow
	}
	return in.role != shopper || !r.oneShopper
}

// listsNoRows reports whether the model declares request bytes that don't have a row for each product. The ranker may be nil.
func (r *ranker) listsNoRows() bool {
	return r != nil && (r.entries == oneEntry || r.entries == entryForEachQuery)
}

// input returns the input with that role, or one with no name. The ranker may be nil.
func (r *ranker) input(with role) (in input) {
	for i := 0; r != nil && i < len(r.inputs); i++ {
		if r.inputs[i].role == with {
			return r.inputs[i]
		}
	}
	return in
}

// uses reports whether a tensor has a row for each product of a ranking query. The ranker may be nil.
func (r *ranker) uses(name string) bool {
	if r == nil {
		return false
	}
	return name == r.output || slices.ContainsFunc(r.inputs, func(in input) bool { return in.Name == name && r.byRow(&in) })
}

// describe returns the ranker's part of a signature, but for how its queries are divided.
func (r *ranker) describe(o *Options) (d tensor.Ranking) {
	d.Roles[len(d.Roles)-1] = r.output
	d.Width, d.AsSent = max(0, r.input(features).width), r.entries == entryIfSent && !o.declaresInputs()
	for _, in := range r.inputs {
		if in.role <= features {
			d.Roles[in.role] = in.Name
		}
	}
	return d
}

// divisible reports whether a signature declares every tensor that has a row for each product of a ranking query.
func (r *ranker) divisible(s *tensor.Signature) bool {
	undeclared := func(in input) bool {
		switch {
		case !r.byRow(&in):
			return false
		case slices.Contains(s.PerQuery, in.Name):
			return true
		case in.role == requestBytes: // each part has copies of its query's
			return !tensor.Listed(s.RowInputs, in.Name)
		case in.role == products && r.entries == entryIfSent: // the model declares no inputs, so per_row needn't know of this one
			return false
		}
		return !s.Declares(in.Name)
	}
	mayBeScores := func(name string) bool { // where the model declares no outputs, any may be
		return name == r.output || (r.output == "" && !slices.Contains(s.Ranking.Roles[:], name) && name != requestBytesName)
	}
	return tensor.Listed(s.RowOutputs, r.output) && !slices.ContainsFunc(s.PerQuery, mayBeScores) && !slices.ContainsFunc(r.inputs, undeclared)
}

// Fit returns how many products a trial's ranking query should have, in place of that many.
func (c *Codec) Fit(products int) int {
	if c.ranker == nil || !c.declared.Ranking.Whole {
		return products
	}
	return cmp.Or(c.ranker.fixed, min(products, cmp.Or(c.options.MaxRows, products)))
}

func (c *Codec) featuresInput() input { return c.ranker.input(features) }

// Features is how many features the model takes for each product of a ranking query: 0 for none, or AnyWidth.
func (c *Codec) Features() int { return c.featuresInput().width }

// Precision is that of the features that the model declares, or FP32.
func (c *Codec) Precision() wire.Precision { return precisionOf(c.featuresInput().Datatype) }

// Scores is the precision of a ranking query's scores, as a wire.Model holds it.
func (c *Codec) Scores() wire.Precision { return c.scores }

func (c *Codec) declaredScores() wire.Precision {
	if d := tensor.Lookup(c.signature.Outputs, c.ranker.output); d != nil {
		return precisionOf(d.Datatype)
	}
	return wire.FP32
}

func precisionOf(d oip.Datatype) wire.Precision {
	if d == oip.Float64 {
		return wire.FP64
	}
	return wire.FP32
}

// rank scores the parts that are ranking queries.
func (b *batch) rank(parts []wire.Rows) error {
	var group []wire.Rows
	var members []int
	parameters, err := readRankingParameters(parts)
	if err != nil {
		return InputError{err}
	}
	for first := range parts {
		if parts[first].Format.IsColumnar() || b.results[first] != nil {
			continue
		}
		group, members = append(group[:0], parts[first]), append(members[:0], first)
		for i := first + 1; i < len(parts) && !b.codec.signature.Ranking.Whole; i++ {
			if b.codec.ranksTogether(&parts[first], &parts[i]) && (parameters == nil || parameters[first] == parameters[i]) {
				group, members = append(group, parts[i]), append(members, i)
			}
		}
		answer, err := b.rankInCalls(group, parameters.of(first))
		if err != nil {
			return err
		}
		b.noteRankingParameters(&answer, members)
		scores, size := answer.Outputs[0].Raw, answer.Outputs[0].Datatype.Size() // those of any padding are left over
		for _, i := range members {
			b.results[i], scores = scores[:size*parts[i].Count], scores[size*parts[i].Count:]
		}
	}
	return nil
}

// ranksTogether reports whether a part can share a request with a ranking query's, and reach the model as it would alone.
func (c *Codec) ranksTogether(a, b *wire.Rows) bool {
	in, ranking := c.featuresInput(), &c.signature.Ranking
	if b.Format.IsColumnar() || (ranking.OneShopper && a.Shopper != b.Shopper) {
		return false
	}
	sameWidth := in.width != AnyWidth || a.Format.Features == b.Format.Features
	samePrecision := in.Datatype != asSent || a.Format.Precision == b.Format.Precision
	return sameWidth && samePrecision && c.ranker.entriesFit(a, b, ranking.OneEntry)
}

// rankingInputs returns the model's request for the parts of ranking queries, which all have those parameters.
func (b *batch) rankingInputs(parts []wire.Rows, parameters *tensor.RankingParameters) (p tensor.Part, err error) {
	r := b.codec.ranker
	for i := range parts {
		p.Rows += parts[i].Count
	}
	p.Parameters = parameters[tensor.OnRequest]
	if r.output != "" {
		p.Outputs = []string{r.output}
		p.SetOutputParameters(r.output, parameters[tensor.OnScores])
	} else if !parameters[tensor.OnScores].IsZero() {
		return p, InputError{errors.New("the model declares no outputs, so the parameters of the scores have none to go with; give its workers --scores-output")}
	}
	for _, in := range r.inputs {
		if in.role == requestBytes && r.entries == entryIfSent && tensor.RequestBytes(&parts[0]) == nil {
			continue
		}
		t, err := b.gather(&in, parts, p.Rows)
		if err != nil {
			return p, InputError{err}
		}
		if place, given := places[in.role]; given {
			t.Parameters = parameters[place]
		}
		p.Inputs, p.ByRow = append(p.Inputs, t), append(p.ByRow, r.byRow(&in))
	}
	return p, nil
}

// gather makes one input from parts that have that many rows.
func (b *batch) gather(in *input, parts []wire.Rows, rows int) (oip.Tensor, error) {
	switch r := b.codec.ranker; {
	case in.role == features:
		return in.features(b, parts, rows)
	case in.role == requestBytes:
		return in.requestBytes(b, parts, r.entries)
	case in.role == requestIndex:
		return in.requestIndex(b, parts, rows), nil
	case !r.byRow(in):
		return in.ids(b, []wire.Rows{{Shopper: parts[0].Shopper, Count: 1}}, 1)
	}
	return in.ids(b, parts, rows)
}

// rankInCalls is rankTogether, but where each row has a copy of its request bytes, it makes only one call's at a time.
func (b *batch) rankInCalls(parts []wire.Rows, parameters *tensor.RankingParameters) (answer tensor.Answer, err error) {
	c, calls := b.codec, [][]wire.Rows{parts}
	if c.ranker.entries == entryForEachRow && !c.declared.Ranking.Whole {
		calls = cutRows(parts, cmp.Or(c.ranker.fixed, c.options.MaxRows, math.MaxInt))
	}
	oneWholeQuery := len(calls) == 1 && (c.signature.Ranking.Whole || (b.unsplit && len(parts) == 1))
	for i, call := range calls {
		got, err := b.rankTogether(call, parameters, oneWholeQuery)
		if err != nil {
			return answer, err
		}
		if i > 0 {
			got, err = concat(answer, got)
			if err != nil {
				return answer, AnswerError{err}
			}
		}
		answer = got
	}
	return answer, nil
}

// cutRows divides parts into runs of that many rows, and a last one of the rest.
func cutRows(parts []wire.Rows, most int) (runs [][]wire.Rows) {
	room := 0
	for i := range parts {
		for from := 0; from < parts[i].Count; {
			if room == 0 {
				runs, room = append(runs, nil), most
			}
			count := min(room, parts[i].Count-from)
			runs[len(runs)-1] = append(runs[len(runs)-1], parts[i].Slice(from, count))
			from, room = from+count, room-count
		}
	}
	return runs
}

// rankTogether returns an answer whose one output is the parts' scores.
func (b *batch) rankTogether(parts []wire.Rows, parameters *tensor.RankingParameters, oneWholeQuery bool) (answer tensor.Answer, err error) {
	c := b.codec
	p, err := b.rankingInputs(parts, parameters)
	if err != nil {
		return answer, err
	}
	fixed, want := c.ranker.fixed, c.scores
	if c.declared.Ranking.Whole {
		clear(p.ByRow)
		fixed = 0
	}
	answer, err = b.call(&p, fixed, oneWholeQuery, c.ranker.takeScores)
	if err != nil {
		return answer, err
	}
	if c.signature.Ranking.Widens && parts[0].Format.Precision == wire.FP64 {
		want = wire.FP64
	}
	if t := &answer.Outputs[0]; t.Datatype != oip.Float(want) {
		return answer, AnswerError{fmt.Errorf("its output %q is %s, where it used to be %s", t.Name, t.Datatype, oip.Float(want))}
	}
	return answer, nil
}

func (r *ranker) takeScores(response *oip.Response, rows int) ([]oip.Tensor, error) {
	name := cmp.Or(r.output, "scores")
	if r.output == "" && len(response.Outputs) == 1 {
		name = response.Outputs[0].Name
	}
	t := tensor.Find(response.Outputs, name)
	if t == nil || t.Len() != rows {
		return nil, fmt.Errorf("its answer has no output %q with one score for each of %d products", name, rows)
	}
	return []oip.Tensor{{Name: name, Datatype: t.Datatype, Shape: []int64{int64(rows)}, Raw: t.Raw, Parameters: t.Parameters}}, nil
}

// oneForEachRow returns a tensor with no elements yet, and room for one in each row.
func (in input) oneForEachRow(b *batch, rows int) oip.Tensor {
	t := oip.Tensor{Name: in.Name, Datatype: in.Datatype, Shape: []int64{int64(rows)}, Raw: b.buffer(rows * in.Datatype.Size())}
	if len(in.Shape) == 2 {
		t.Shape = append(t.Shape, 1)
	}
	return t
}

// ids gathers the shopper or the product of every row. It fails if the input can't hold one.
func (in input) ids(b *batch, parts []wire.Rows, rows int) (oip.Tensor, error) {
	t, size, largest := in.oneForEachRow(b, rows), in.Datatype.Size(), largestID[in.Datatype]
	for _, p := range parts {
		for row := range p.Count {
			id := p.Shopper
			if in.role == products {
				id = p.Product(row)
			}
			if id > largest {
				return t, fmt.Errorf("the ID %d doesn't fit the model's %s input %q", id, in.Datatype, in.Name)
			}
			t.Raw = tensor.AppendBits(t.Raw, id, size)
		}
	}
	return t, nil
}

// features gathers the features of every row. It fails if the input can't hold one exactly.
func (in input) features(b *batch, parts []wire.Rows, rows int) (oip.Tensor, error) {
	precision, width := precisionOf(in.Datatype), int(parts[0].Format.Features)
	if in.Datatype == asSent {
		precision = parts[0].Format.Precision
	}
	t := oip.Tensor{Name: in.Name, Datatype: oip.Float(precision), Shape: []int64{int64(rows), int64(width)}}
	if !slices.ContainsFunc(parts, func(p wire.Rows) bool { return p.Format.Precision != precision }) {
		t.Raw = b.join(len(parts), func(i int) []byte { return parts[i].Features })
		return t, nil
	}
	t.Raw = b.buffer(precision.Bytes() * rows * width)
	for _, p := range parts {
		sent := p.Format.Precision
		if sent == precision {
			t.Raw = append(t.Raw, p.Features...)
			continue
		}
		for value := range slices.Chunk(p.Features, sent.Bytes()) {
			v := sent.Value(value)
			if precision == wire.FP32 && float64(float32(v)) != v && !math.IsNaN(v) {
				return t, fmt.Errorf("the FP64 feature %v doesn't fit the model's FP32 input %q; round it, and send FP32", v, in.Name)
			}
			t.Raw = precision.Append(t.Raw, v)
		}
	}
	return t, nil
}
