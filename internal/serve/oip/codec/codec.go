// Package codec merges a batch's parts into requests for a model server, and splits the responses by row. It does no I/O.
//
// A part is either a ranking query's rows, from which the model's inputs are made (ranker.go), or the model's own
// tensors. Parts share a request if they differ only in their rows, and the operator has declared those independent. A
// probe may disprove that (veto.go). Any other query reaches the model in a request of its own, as it was sent.
package codec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"larkspur/internal/base/payload"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// Options say what a server's metadata doesn't.
type Options struct {
	Names
	// PerQuery is as in tensor.Signature.
	PerQuery []string
	// PerRow names the tensors that are declared to have an independent row for each product.
	PerRow []string
	// Repeat names inputs for the whole query that the model also takes with a row for each product. Their one row is
	// then repeated, which lets queries share a request.
	Repeat []string
	// KeepParameters names the response parameters that are declared not to depend on the rows. See parameters.go.
	KeepParameters []string
	// Sample, if set, is a request that the model is known to accept.
	Sample *oip.Request
	// MaxRows, unless it is 0, is the most rows in a request.
	MaxRows int
	// Optional names the inputs that a query may leave out.
	Optional []string
	// Habits are the server's.
	Habits tensor.Habits
}

// Codec is for one version of one model. It is safe for concurrent use.
type Codec struct {
	signature tensor.Signature
	// declared is the signature by which one batch may be cut to fit the server. See KeepTo.
	declared tensor.Signature
	encoded  string
	options  Options
	ranker   *ranker // nil if the model takes only its own tensors
	scores   wire.Precision
	sample   tensor.Part
	ranking  tensor.Part // the inputs of a trial's ranking query, once it is probed
	resizes  int         // unless it is 0, the model takes a sample that goes whole with any number of rows up to this
	defaults []string    // the outputs that the model has given a request which named none
	whyWhole error       // why queries must go whole
	unsure   bool        // a call of the probe failed

	followsShoppers bool // see shoppers.go

	rankingAdvice string // empty unless the model declares no inputs. See undeclared.go.
	untried       error
}

// InputError is the failure of a batch whose content the model can't be given, or whose answer is too large.
type InputError struct{ error }

// AnswerError is the failure of a batch whose response doesn't fit its request.
type AnswerError struct{ error }

// New returns the codec for a model that its server describes like this. Until Probe, it believes its metadata and its options.
func New(m oip.Metadata, o Options) (c *Codec, err error) {
	m.Inputs = slices.Clone(m.Inputs)
	for i := range m.Inputs {
		m.Inputs[i].Optional = m.Inputs[i].Optional || slices.Contains(o.Optional, m.Inputs[i].Name)
	}
	c = &Codec{signature: tensor.Signature{Platform: m.Platform, Inputs: m.Inputs, Outputs: m.Outputs, PerQuery: o.PerQuery}, options: o}
	c.signature.Habits, c.signature.Unordered = o.Habits, len(m.Inputs) == 0 && !o.givesOrder()
	c.ranker, err = bind(m, o.Names, o.PerQuery)
	if o.Sample != nil && len(m.Outputs) == 0 && o.Names == (Names{}) { // nothing says that it gives scores
		c.ranker = nil
	}
	if err != nil && o.Names != (Names{}) { // a model needn't take ranking queries, unless the operator has said how it does
		return nil, err
	}
	if c.ranker != nil && len(m.Inputs) == 0 {
		c.rankingAdvice = c.ranker.rankingAdvice()
	}
	if c.ranker.listsNoRows() && !slices.Contains(o.PerQuery, requestBytesName) { // or per_row=* would cut it by row
		o.PerQuery = append(slices.Clip(o.PerQuery), requestBytesName)
		c.signature.PerQuery, c.options = o.PerQuery, o
	}
	if err := c.checkOptions(); err != nil {
		return nil, err
	}
	c.signature.Rowwise = tensor.Rowwise{RowInputs: o.PerRow, RowOutputs: o.PerRow}
	if len(o.PerRow) > 0 {
		c.signature.RowInputs = slices.Concat(o.PerRow, o.Repeat)
	}
	if len(m.Inputs) == 0 && slices.Contains(o.PerRow, tensor.Every) && o.Sample != nil && len(o.Sample.Inputs) == 1 { // it can mean no other
		c.signature.RowInputs = append(c.signature.RowInputs, o.Sample.Inputs[0].Name)
	}
	if c.ranker != nil {
		c.signature.Ranker, c.signature.Ranking, c.scores = true, c.ranker.describe(&o), c.declaredScores()
		c.signature.Ranking.Whole = !c.ranker.divisible(&c.signature)
	}
	c.declared = c.signature
	return c, c.settle()
}

// settle makes what follows from the signature.
func (c *Codec) settle() (err error) {
	if c.OwnSample() {
		c.sample, err = c.newSample()
	}
	c.signature.Whole, c.signature.Repeated = c.Whole(), c.options.Repeat
	if r, ranking := c.ranker, &c.signature.Ranking; r != nil {
		ranking.OneShopper = r.oneShopper || c.mayReadOneShopper()
		if name := ranking.Roles[shopper]; name != "" && !ranking.OneShopper && !ranking.Whole {
			c.signature.Repeated = append(slices.Clip(c.options.Repeat), name)
		}
		undeclaredEntries := r.entries == entryForEachRow && !ranking.Whole && !c.signature.Declares(requestBytesName)
		ranking.OneEntry = r.entries == oneEntry || r.entries == entryIfSent || undeclaredEntries
	}
	c.encoded = c.signature.Encode()
	return err
}

func (c *Codec) checkOptions() error {
	s := &c.signature
	undeclared := func(name string) bool {
		declaresTensors := len(s.Inputs) > 0 && len(s.Outputs) > 0
		return declaresTensors && tensor.Lookup(s.Inputs, name) == nil && tensor.Lookup(s.Outputs, name) == nil
	}
	for _, name := range s.PerQuery {
		if undeclared(name) {
			return fmt.Errorf("per_query names %q, and the model has no such input or output", name)
		}
	}
	for _, name := range c.options.PerRow {
		if name != tensor.Every && undeclared(name) {
			return fmt.Errorf("per_row names %q, and the model has no such input or output", name)
		}
		free := s.MayHaveRows(s.Inputs, name) && s.MayHaveRows(s.Outputs, name)
		if slices.Contains(s.PerQuery, name) || (!free && !c.ranker.uses(name)) {
			return fmt.Errorf("per_row names %q, so its first dimension must be -1, and per_query mustn't name it", name)
		}
	}
	for _, name := range c.options.Repeat {
		if len(s.Inputs) > 0 && tensor.Lookup(s.Inputs, name) == nil {
			return fmt.Errorf("repeat names %q, and the model has no such input", name)
		} else if !s.MayHaveRows(s.Inputs, name) {
			return fmt.Errorf("repeat names %q, so its first dimension must be -1, and per_query mustn't name it", name)
		}
	}
	return nil
}

// Signature is the model's, as a wire.Model holds it.
func (c *Codec) Signature() string { return c.encoded }

// Check says why the model can't score these parts in one batch, as far as that is quick to see.
func (c *Codec) Check(parts []wire.Rows) error {
	want := c.Features()
	for _, p := range parts {
		have := int(p.Format.Features)
		switch {
		case p.Format.IsColumnar():
			continue
		case c.ranker == nil && c.untried != nil:
			return c.untried
		case c.ranker == nil && len(c.signature.Inputs) == 0:
			return errors.New("the model takes no shopper and products, but its own inputs, as its sample_file has them")
		case c.ranker == nil:
			return fmt.Errorf("the model takes no shopper and products, but its own inputs, %q", tensor.Names(c.signature.Inputs))
		case c.Features() == AnyWidth:
			want = max(have, 1)
		}
		if p.Format.IDBytes == 0 || (want != 0 && have != want) {
			return fmt.Errorf("the model takes an ID and %d features for each product, and these have %d features", want, have)
		}
	}
	return nil
}

// Infer makes one call to the model. It keeps none of the request's tensors, but by a reference of its own.
type Infer func(*oip.Request) (*oip.Response, error)

// Run scores parts that have passed Check, with as few calls as it can, one after another. It returns the Body of a
// wire.Result. Errors of infer are returned as they are.
func (c *Codec) Run(parts []wire.Rows, infer Infer) (body []byte, err error) {
	return c.run(parts, false, infer)
}

// RunUnsplit is Run for parts that are each known to be a whole query.
func (c *Codec) RunUnsplit(parts []wire.Rows, infer Infer) (body []byte, err error) {
	return c.run(parts, true, infer)
}

func (c *Codec) run(parts []wire.Rows, unsplit bool, infer Infer) (body []byte, err error) {
	b := batches.Get().(*batch)
	defer b.release()
	b.unsplit = unsplit
	if len(parts) > 0 {
		b.frame = parts[0].Buffer
	}
	b.codec, b.infer, b.results = c, infer, slices.Grow(b.results, len(parts))[:len(parts)]
	groups, err := b.group(parts)
	if err != nil {
		return nil, InputError{err}
	}
	err = b.rank(parts)
	for i := 0; i < len(groups) && err == nil; i++ {
		err = b.run(groups[i])
	}
	if err != nil {
		return nil, err
	}
	body = b.appendRankingParameters(slices.Concat(b.results...), parts)
	if len(body) > wire.MaxAnswerBytes+wire.MaxFramingBytes {
		return nil, InputError{fmt.Errorf("its outputs take %d bytes, and may take %d", len(body), wire.MaxAnswerBytes)}
	}
	return body, nil
}

// batch is the state of one Run.
type batch struct {
	codec   *Codec
	infer   Infer
	frame   payload.Ref  // that the parts came in, if any. It is only lent.
	unsplit bool         // each part is a whole query
	results [][]byte     // for each part
	said    []wire.Table // the response parameters for each ranking part, or nil if none has any
	arena   []byte       // holds the merged inputs, and the results. Fresh memory would cost more than filling it does.
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) release() {
	clear(b.results)
	*b = batch{results: b.results[:0], arena: b.arena[:0]}
	batches.Put(b)
}

// buffer returns an empty slice with room for that many bytes, which lasts until the batch ends.
func (b *batch) buffer(size int) []byte {
	if used := len(b.arena); used+size > cap(b.arena) {
		b.arena = make([]byte, 0, cap(b.arena)+size)
	}
	start := len(b.arena)
	b.arena = b.arena[:start+size]
	return b.arena[start : start : start+size]
}

// join returns that many runs of bytes as one. It copies them only if they don't already follow each other, as a frame's do.
func (b *batch) join(count int, run func(i int) []byte) []byte {
	joined, size, inPlace := run(0), len(run(0)), true
	for i := 1; i < count; i++ {
		size += len(run(i))
		if inPlace {
			joined, inPlace = b.frame.Join(joined, run(i))
		}
	}
	if inPlace {
		return joined
	}
	joined = b.buffer(size)
	for i := range count {
		joined = append(joined, run(i)...)
	}
	return joined
}

// taker picks the outputs from a response for that many rows.
type taker func(r *oip.Response, rows int) ([]oip.Tensor, error)

// call runs the model on a merged part, in as many requests as the limit on rows needs. If fixed is set, every request has
// exactly that many rows. oneWholeQuery says that the part is nothing more or less.
func (b *batch) call(p *tensor.Part, fixed int, oneWholeQuery bool, take taker) (answer tensor.Answer, err error) {
	most := cmp.Or(fixed, b.codec.options.MaxRows, p.Rows)
	if !slices.Contains(p.ByRow, true) {
		most = p.Rows
	}
	for from := 0; from < p.Rows; from += most {
		count := min(most, p.Rows-from)
		r := request(p.Slice(from, count).Pad(fixed))
		r.Buffer = b.frame
		response, err := b.infer(r)
		if errors.Is(err, oip.ErrNotText) || errors.Is(err, oip.ErrNoForm) {
			return answer, InputError{err}
		} else if err != nil {
			return answer, err
		}
		rows := max(count, fixed)
		outputs, err := take(response, rows)
		if err != nil {
			return answer, AnswerError{err}
		}
		got, err := b.codec.answerOf(response, outputs, oneWholeQuery && count == p.Rows && rows == count)
		if err == nil && from > 0 {
			got, err = concat(answer, got)
		}
		if err != nil {
			return answer, AnswerError{err}
		}
		answer = got
	}
	return answer, nil
}

func request(p tensor.Part) *oip.Request {
	return &oip.Request{Inputs: p.Inputs, Outputs: p.Outputs, Options: p.Options}
}

// concat appends the rows of one response to those of the responses before it, and keeps the parameters that all have.
func concat(a, more tensor.Answer) (tensor.Answer, error) {
	if a.Parameters.Encoding() != more.Parameters.Encoding() {
		return a, errors.New("each of its answers has another content_type")
	}
	a.Parameters = a.Parameters.Common(more.Parameters)
	for i := range a.Outputs {
		to, t := &a.Outputs[i], tensor.Find(more.Outputs, a.Outputs[i].Name)
		if t == nil || !sameRows(to, t) || to.Parameters.Encoding() != t.Parameters.Encoding() {
			return a, fmt.Errorf("its output %.64q has another shape, datatype or content_type in each answer", to.Name)
		}
		to.Shape, to.Raw = append([]int64{to.Shape[0] + t.Shape[0]}, to.Shape[1:]...), append(slices.Clip(to.Raw), t.Raw...)
		to.Parameters = to.Parameters.Common(t.Parameters)
	}
	return a, nil
}

// sameRows reports whether the rows of two tensors, neither a scalar, can stand in one.
func sameRows(a, b *oip.Tensor) bool {
	return a.Datatype == b.Datatype && slices.Equal(a.Shape[1:], b.Shape[1:])
}
