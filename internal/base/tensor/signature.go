package tensor

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"larkspur/internal/base/wire"
)

// Any, as a dimension of a Spec, is one that each request chooses.
const Any = -1

// Spec declares one of a model's tensors, as in a server's model metadata.
type Spec struct {
	Name     string   `json:"name"`
	Datatype Datatype `json:"datatype"`
	Shape    []int64  `json:"shape"`
	Optional bool     `json:"optional,omitempty"`
}

// UnmarshalJSON also takes dimensions that are strings, as early releases of OpenVINO Model Server write them.
func (s *Spec) UnmarshalJSON(text []byte) error {
	var loose struct {
		Name     string
		Datatype Datatype
		Shape    []json.Number
		Optional bool
	}
	if err := json.Unmarshal(text, &loose); err != nil {
		return err
	}
	*s = Spec{loose.Name, loose.Datatype, make([]int64, len(loose.Shape)), loose.Optional}
	for i, dimension := range loose.Shape {
		var err error
		s.Shape[i], err = dimension.Int64()
		if err != nil {
			return err
		}
	}
	return nil
}

// Signature is what a model takes and gives. Where a server declares no inputs or no outputs, any are passed on.
type Signature struct {
	Platform string `json:"platform,omitempty"`
	Inputs   []Spec `json:"inputs,omitempty"`
	Outputs  []Spec `json:"outputs,omitempty"`
	// PerQuery names tensors that belong to the whole query although their first dimension is Any, such as a shopper's history.
	PerQuery []string `json:"per_query,omitempty"`
	// Rowwise is what the operator has declared of the other tensors whose first dimension is Any.
	Rowwise
	// Unshareable is that declaration instead, if nothing shows that the machine has its peers' weights. It only counts a query's products.
	Unshareable Rowwise `json:"unshareable,omitzero"`
	// Repeated names the inputs whose single row a worker repeats for each product.
	Repeated []string `json:"repeated,omitempty"`
	// Ranker says that the workers can also make the model's inputs from a shopper, products and features.
	Ranker  bool    `json:"ranker,omitempty"`
	Ranking Ranking `json:"ranking,omitzero"`
	// Unordered says that the model declares no inputs, and nobody has said in which order it takes a ranking query's. It gets only
	// queries that bring their own tensors.
	Unordered bool `json:"unordered,omitempty"`
	// Whole says that the model's usual query is neither merged nor split, which its machines are then rated for.
	Whole bool `json:"whole,omitempty"`
	// Unshared, only in a Brief, is the share of its queries that take a call each, though the others are merged.
	Unshared float64 `json:"unshared,omitempty"`
	Habits
	// Weights is a hash of the model's answer to a fixed request, if its server names no version and its queries are split.
	// Machines with other signatures never share a query.
	Weights string `json:"weights,omitempty"`
}

// Habits are those of a model's server that its callers rely on, so a gateway has them too. The protocol has no way to ask for them.
type Habits struct {
	// Triton says that the server is Triton, whose callers know its errors by their words.
	Triton bool `json:"triton,omitempty"`
	// TypedAnswers says that the server answers a gRPC request that has typed contents in kind. Others answer with raw tensors.
	TypedAnswers bool `json:"typed_answers,omitempty"`
}

// HabitsOf returns those of the server that has this name in its metadata.
func HabitsOf(server string) Habits {
	return Habits{Triton: server == "triton", TypedAnswers: server == "mlserver" || server == "kserve"}
}

// Ranking says how the workers score a ranking query.
type Ranking struct {
	// Roles names the tensors for the shopper, the products, the features and the scores. Those not in use are empty.
	Roles [4]string `json:"roles"`
	// Width is how many features the model declares for each product, or 0 if it takes none or any number.
	Width int `json:"width,omitempty"`
	// Whole says that it is neither merged nor split.
	Whole bool `json:"whole,omitempty"`
	// OneShopper and OneEntry say that a call holds only one shopper, or only one query's request bytes.
	OneShopper bool `json:"one_shopper,omitempty"`
	OneEntry   bool `json:"one_entry,omitempty"`
	// AsSent says that the model takes a ranking query's own tensors, with the shopper only once, where they fit its inputs.
	// For a model that declares no inputs, it says that the operator has declared none either.
	AsSent bool `json:"as_sent,omitempty"`
	// Renames says that the model declares its inputs and no outputs, and gives none that is named Scores.
	Renames bool `json:"renames,omitempty"`
	// Widens says that the scores are FP64 if the features are, and otherwise as the wire.Model says.
	Widens bool `json:"widens,omitempty"`
}

// Scoring returns a model with the precision of the scores that it gives to ranking queries of that format.
func Scoring(m *wire.Model, f wire.Format) *wire.Model {
	if f.Precision == wire.FP64 && m.Scores != wire.FP64 {
		if s := SignatureOf(m); s != nil && s.Ranking.Widens {
			wide := *m
			wide.Scores = wire.FP64
			return &wide
		}
	}
	return m
}

// Encode returns the signature as a wire.Model holds it.
func (s *Signature) Encode() string {
	b, _ := json.Marshal(s) // it holds only strings, integers and booleans
	return string(b)
}

// maxRemembered is far more signatures than a cluster serves at once.
const maxRemembered = 1024

var (
	signatures sync.Map
	remembered atomic.Int64
)

// SignatureOf returns a model's signature, which the caller must not change, or nil if it has none that can be read.
// Simulated models have none. It is quick enough to call for each query.
func SignatureOf(m *wire.Model) *Signature {
	if m.Signature == "" {
		return nil
	}
	if s, ok := signatures.Load(m.Signature); ok {
		return s.(*Signature)
	}
	s := new(Signature)
	if json.Unmarshal([]byte(m.Signature), s) != nil {
		s = nil
	}
	if remembered.Add(1)%maxRemembered == 0 {
		signatures.Clear()
	}
	signatures.Store(m.Signature, s)
	return s
}

// Brief returns as much of a model's signature as controllers need, which is whether its queries go whole, or how many take a call
// each all the same.
func Brief(m *wire.Model, callForEach bool, unshared float64) string {
	if s := SignatureOf(m); s != nil {
		return (&Signature{Whole: s.Whole || callForEach, Unshared: unshared}).Encode()
	}
	return ""
}

// Lookup returns the spec with that name, or nil.
func Lookup(specs []Spec, name string) *Spec {
	for i := range specs {
		if specs[i].Name == name {
			return &specs[i]
		}
	}
	return nil
}

// Names lists the specs' names.
func Names(specs []Spec) []string {
	list := make([]string, len(specs))
	for i := range specs {
		list[i] = specs[i].Name
	}
	return list
}

// Check says why the model doesn't take inputs with these names, datatypes and shapes, or doesn't give these outputs.
func (s *Signature) Check(inputs []Tensor, outputs []string) error {
	if n := max(len(inputs), len(outputs)); n > MaxTensors {
		return fmt.Errorf("a query may name %d inputs and as many outputs, and this one names %d", MaxTensors, n)
	}
	for i := range inputs {
		switch t, spec := &inputs[i], Lookup(s.Inputs, inputs[i].Name); {
		case Find(inputs[:i], t.Name) != nil:
			return fmt.Errorf("input %.64q is given twice", t.Name)
		case len(s.Inputs) == 0:
		case spec == nil:
			return fmt.Errorf("there is no input %.64q; the inputs are %q", t.Name, Names(s.Inputs))
		case t.Datatype != spec.Datatype:
			return fmt.Errorf("input %q must be %s, and is %s", t.Name, spec.Datatype, t.Datatype)
		case !slices.EqualFunc(spec.Shape, t.Shape, func(want, have int64) bool { return want < 0 || want == have }):
			return fmt.Errorf("input %q must have shape %v, and has %v", t.Name, spec.Shape, t.Shape)
		}
	}
	for _, spec := range s.Inputs {
		if !spec.Optional && Find(inputs, spec.Name) == nil {
			return fmt.Errorf("input %q is missing; the inputs are %q", spec.Name, Names(s.Inputs))
		}
	}
	for i, name := range outputs {
		switch {
		case len(name) > MaxNameBytes || (len(s.Outputs) > 0 && Lookup(s.Outputs, name) == nil):
			return fmt.Errorf("there is no output %.64q; the outputs are %q", name, Names(s.Outputs))
		case slices.Contains(outputs[:i], name):
			return fmt.Errorf("output %.64q is asked for twice", name)
		}
	}
	if len(inputs) == 0 {
		return errors.New("the query has no inputs")
	}
	return nil
}

// Ranks reports whether the model takes ranking queries with that many features.
func (s *Signature) Ranks(features int) bool {
	return s.Ranker && !s.Unordered && (s.Ranking.Width == 0 || s.Ranking.Width == features)
}

// TakesAnyInputs reports whether neither the model nor its operator has declared its inputs. A stock caller's request must then
// reach it unchanged, even if that has the form of a ranking query. The signature may be nil.
func (s *Signature) TakesAnyInputs() bool {
	return s != nil && len(s.Inputs) == 0 && (s.Ranking.AsSent || !s.Ranker)
}

// TakesAsSent reports whether a request that has the form of a ranking query is also one of the model's own. The signature may be nil.
func (s *Signature) TakesAsSent(inputs []Tensor, outputs []string) bool {
	if s == nil || (s.Ranking.Renames && slices.Contains(outputs, Scores)) {
		return false
	}
	if len(s.Inputs) > 0 && len(inputs) > len(s.Inputs) { // the usual ranking query, which needs no text for an error
		return false
	}
	return (s.Ranking.AsSent || !s.Ranker || s.isOwnSingleRow(inputs)) && s.Check(inputs, outputs) == nil
}

// isOwnSingleRow reports whether a request with one product, and so a shopper in each row, is meant as the model's own. It isn't if it
// has exactly a ranking query's shapes, unless it would lose an output as one, and the model's answer has its scores by that name too.
func (s *Signature) isOwnSingleRow(inputs []Tensor) bool {
	products := Find(inputs, productsInput)
	if len(s.Inputs) == 0 || products == nil || products.Len() != 1 {
		return false
	}
	return len(products.Shape) > 1 || (len(s.Outputs) > 1 && Lookup(s.Outputs, Scores) != nil)
}
