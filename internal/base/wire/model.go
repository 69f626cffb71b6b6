package wire

import (
	"fmt"
	"math"
)

// Precision is the type of features or scores. They cross the cluster in the type that they came in.
type Precision uint8

// The precisions: IEEE 754 numbers of 32 and 64 bits, little-endian.
const (
	FP32 Precision = iota
	FP64
)

// Bytes is the size of one value.
func (p Precision) Bytes() int { return 4 << p }

// Value reads the value at the start of b. Every FP32 number is also an FP64 one, so nothing is rounded.
func (p Precision) Value(b []byte) float64 {
	if p == FP32 {
		return float64(math.Float32frombits(le.Uint32(b)))
	}
	return math.Float64frombits(le.Uint64(b))
}

// Append appends a value. FP32 rounds it, unless it is an FP32 number.
func (p Precision) Append(b []byte, v float64) []byte {
	if p == FP32 {
		return le.AppendUint32(b, math.Float32bits(float32(v)))
	}
	return le.AppendUint64(b, math.Float64bits(v))
}

// Float32s reads FP32 values.
func Float32s(b []byte) []float32 {
	values := make([]float32, len(b)/4)
	for i := range values {
		values[i] = math.Float32frombits(le.Uint32(b[4*i:]))
	}
	return values
}

// Float64s reads FP64 values.
func Float64s(b []byte) []float64 {
	values := make([]float64, len(b)/8)
	for i := range values {
		values[i] = FP64.Value(b[8*i:])
	}
	return values
}

// MaxModelBytes is the most bytes in a model's name, and in its version.
const MaxModelBytes = math.MaxUint8

// Model is one version of one model. Machines share a query only if they declare equal Models.
type Model struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	// Real says that a model server gives the scores. Otherwise a simulated machine makes them up.
	Real     bool      `json:"real,omitempty"`
	Features Precision `json:"features,omitempty"` // that it takes
	Scores   Precision `json:"scores,omitempty"`   // that it gives
	// Signature is the model's own tensors, for package tensor. Workers and cells declare it, and replies leave it out.
	Signature string `json:"signature,omitempty"`
	// AnyInputs is set only in an answer of the UnknownVersion. It says that the model declares no inputs, which a gateway can't
	// look up without the version's name.
	AnyInputs bool `json:"-"`
}

func (m Model) String() string { return m.Name + "/" + m.Version }

// Check says why a reply couldn't name the model, if it couldn't.
func (m Model) Check() error {
	fits := func(word string) bool { return word != "" && len(word) <= MaxModelBytes }
	switch {
	case !fits(m.Name) || !fits(m.Version):
		return fmt.Errorf("a model's name and version need 1 to %d bytes each, and these are %.64q and %.64q", MaxModelBytes, m.Name, m.Version)
	case m.Features > FP64 || m.Scores > FP64:
		return fmt.Errorf("model %q has an unknown precision", m)
	}
	return nil
}

const modelHeader = 5

func (m *Model) size() int { return modelHeader + len(m.Name) + len(m.Version) }

func (m *Model) put(b []byte) (rest []byte) {
	b[0], b[1], b[2], b[3], b[4] = byte(len(m.Name)), byte(len(m.Version)), flag(m.Real)|flag(m.AnyInputs)<<1, byte(m.Features), byte(m.Scores)
	b = b[modelHeader:]
	b = b[copy(b, m.Name):]
	return b[copy(b, m.Version):]
}

func (m *Model) parse(b []byte) (rest []byte, err error) {
	cutShort := len(b) < modelHeader || len(b) < modelHeader+int(b[0])+int(b[1])
	if cutShort || b[2] > 3 || Precision(max(b[3], b[4])) > FP64 {
		return nil, ErrMalformed
	}
	m.Real, m.AnyInputs, m.Features, m.Scores = b[2]&1 != 0, b[2]&2 != 0, Precision(b[3]), Precision(b[4])
	rest = takeString(&m.Name, b[modelHeader:], b[0])
	return takeString(&m.Version, rest, b[1]), nil
}

// takeString sets s to the first bytes of b. It allocates only if that changes s.
func takeString(s *string, b []byte, length byte) (rest []byte) {
	if *s != string(b[:length]) {
		*s = string(b[:length])
	}
	return b[length:]
}
