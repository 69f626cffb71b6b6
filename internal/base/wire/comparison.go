package wire

import (
	"math"
	"slices"
	"time"
)

// KindCompare holds a Comparison as JSON. It goes both ways between a dispatcher and its workers, and between dispatchers.
const KindCompare byte = 104

// Comparison is one step in comparing the scores that a version's machines give for some of a caller's rows. See package compare.
type Comparison struct {
	Step ComparisonStep `json:"step"`
	ID   uint64         `json:"id,omitempty"`  // of a question, which its reply repeats
	Key  uint64         `json:"key,omitempty"` // Model.Key
	// Example is a request for the model, which only workers read. Wait is how long a machine may take to reply.
	Example []byte        `json:"example,omitempty"`
	Wait    time.Duration `json:"wait,omitempty"`
	Prints  []Fingerprint `json:"prints,omitempty"`
	// Asked is how many machines a cell's reply speaks for.
	Asked int `json:"asked,omitempty"`
	// Disputed names the machines whose weights may not be the version's, in a question by the rounds so far. Agreed names those that
	// a verdict clears. It says nothing of any other.
	Disputed []string `json:"disputed,omitempty"`
	Agreed   []string `json:"agreed,omitempty"`
}

// ComparisonStep says what a Comparison is.
type ComparisonStep string

// The steps.
const (
	CompareOffer    ComparisonStep = "offer"    // a dispatcher takes the requests of a worker whose Hello has Compares
	CompareRequest  ComparisonStep = "request"  // a worker wants its Example compared
	CompareQuestion ComparisonStep = "question" // a worker, or all of a cell's, are to score it
	CompareReply    ComparisonStep = "reply"    // with their Prints
	CompareVerdict  ComparisonStep = "verdict"
)

// Standing says how well a machine knows that its weights are its version's.
type Standing int

// Its values, weakest first.
const (
	NameLost      Standing = iota // they have changed since the operator named them
	OperatorNamed                 // the operator has named them, and the server may have loaded others since
	Untried                       // the server names them, or was made to load them by name, and may have other settings than its peers
	Tried                         // such a server has agreed with its peers since it joined, or had none
)

// Fingerprint is one machine's answer to an example.
type Fingerprint struct {
	// Machine and Type are filled in by its dispatcher.
	Machine  string   `json:"machine,omitempty"`
	Type     string   `json:"type,omitempty"`
	Standing Standing `json:"standing"`
	// Outputs has some values of each floating-point output that came twice alike, or if the model has none, of each integer one.
	Outputs map[string][]float64 `json:"outputs"`
	// Coarse says that an output has only 16 bits.
	Coarse bool `json:"coarse,omitempty"`
	// Discrete says that they are integers, such as ranks, a few of which rounding may change altogether.
	Discrete bool `json:"discrete,omitempty"`
}

// These are the gaps that rounding may leave between two machines' values, as shares of their size. Machines of one type may pick other
// kernels. One of another type may compute in 16 bits, or in 8.
const roundingInAType, roundingAcrossTypes = 1e-2, 5e-2

// Contradicts reports whether two machines differ in an output by more than rounding explains.
func (f *Fingerprint) Contradicts(other *Fingerprint, output string) bool {
	a, b, allowed := f.Outputs[output], other.Outputs[output], roundingInAType
	if len(a) != len(b) {
		return false
	}
	if f.Coarse || other.Coarse || f.Type != other.Type {
		allowed = roundingAcrossTypes
	}
	usual, unlike := max(usualSize(a), usualSize(b)), 0
	for i := range a {
		if math.Abs(a[i]-b[i]) > allowed*max(usual, math.Abs(a[i]), math.Abs(b[i])) {
			unlike++
		}
	}
	switch {
	case f.Discrete:
		return 2*unlike > len(a)
	case f.Type != other.Type: // rounding may put a row on the other side of a tree's threshold
		return 4*unlike > len(a)
	}
	return unlike > 0
}

// Moved reports whether a machine's later answer differs in an output by more than its last bits.
func (f *Fingerprint) Moved(later *Fingerprint, output string) bool {
	usual := usualSize(f.Outputs[output])
	return !slices.EqualFunc(f.Outputs[output], later.Outputs[output], func(a, b float64) bool {
		return math.Abs(a-b) <= roundingInAType/10*max(usual, math.Abs(a))
	})
}

// usualSize is what a value near 0 is measured against, since it may be the difference of two larger ones. Too few values
// may all be near 0 by chance.
func usualSize(values []float64) float64 {
	const least, fewestValues = 0.02, 4
	sizes := make([]float64, len(values))
	for i, v := range values {
		sizes[i] = math.Abs(v)
	}
	slices.Sort(sizes)
	sizes = slices.Compact(sizes)
	if len(sizes) < fewestValues {
		return slices.Max(append(sizes, least))
	}
	return sizes[len(sizes)/2]
}
