package tensor

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Kind is the type of a parameter's value.
type Kind uint8

// The kinds. All but KindJSON are the choices of gRPC's InferParameter.
const (
	KindString Kind = iota
	KindNull        // JSON's null, or an InferParameter with nothing chosen
	KindBool
	KindInt64
	KindUint64
	KindDouble
	KindJSON // a list, an object, or an integer of over 64 bits
)

// Parameter is a named option of a request, of a response, or of a tensor in either.
type Parameter struct {
	Name string
	// Value is a string's content, or else the value as JSON has it. Each boolean and number has only one spelling, and a
	// double's never reads as an integer. A double may also be NaN, +Inf or -Inf.
	Value string
	Kind  Kind
}

// NewParameter takes nil, a bool, a string, an integer or a floating-point number. Any other value goes as its JSON.
func NewParameter(name string, value any) (Parameter, error) {
	if number, ok := value.(json.Number); ok {
		return NumberParameter(name, string(number)), nil
	}
	switch v := reflect.ValueOf(value); {
	case value == nil:
		return Parameter{name, "null", KindNull}, nil
	case v.Kind() == reflect.Bool:
		return Parameter{name, strconv.FormatBool(v.Bool()), KindBool}, nil
	case v.Kind() == reflect.String:
		return Parameter{name, v.String(), KindString}, nil
	case v.CanInt():
		return Parameter{name, strconv.FormatInt(v.Int(), 10), KindInt64}, nil
	case v.CanUint():
		return Parameter{name, strconv.FormatUint(v.Uint(), 10), KindUint64}, nil
	case v.CanFloat():
		return DoubleParameter(name, v.Float()), nil
	}
	text, err := json.Marshal(value)
	if err != nil {
		return Parameter{}, fmt.Errorf("the parameter %.64q: %w", name, err)
	}
	return Parameter{name, string(text), KindJSON}, nil
}

// DoubleParameter returns a parameter of KindDouble.
func DoubleParameter(name string, value float64) Parameter {
	text := strconv.FormatFloat(value, 'g', -1, 64)
	if !strings.ContainsAny(text, ".eNI") {
		text += ".0"
	}
	return Parameter{name, text, KindDouble}
}

// NumberParameter reads a JSON number. One with a point or an exponent is a double, and so is -0.
func NumberParameter(name, text string) Parameter {
	if strings.ContainsAny(text, ".eE") || text == "-0" {
		if value, err := strconv.ParseFloat(text, 64); err == nil || math.IsInf(value, 0) {
			return DoubleParameter(name, value)
		}
	} else if _, err := strconv.ParseInt(text, 10, 64); err == nil {
		return Parameter{name, text, KindInt64}
	} else if _, err := strconv.ParseUint(text, 10, 64); err == nil {
		return Parameter{name, text, KindUint64}
	}
	return Parameter{name, text, KindJSON}
}

// Any returns the value as nil, a bool, a string, an int64, a uint64, a float64 or a json.RawMessage.
func (p Parameter) Any() any {
	switch p.Kind {
	case KindNull:
		return nil
	case KindBool:
		return p.Value == "true"
	case KindInt64:
		value, _ := strconv.ParseInt(p.Value, 10, 64) // check reports a value that doesn't parse
		return value
	case KindUint64:
		value, _ := strconv.ParseUint(p.Value, 10, 64)
		return value
	case KindDouble:
		value, _ := strconv.ParseFloat(p.Value, 64)
		return value
	case KindJSON:
		return json.RawMessage(p.Value)
	default:
		return p.Value
	}
}

// check verifies that Value is the one spelling of a value of its kind. Encoders write it out as it is.
func (p Parameter) check() error {
	if !utf8.ValidString(p.Name) || !utf8.ValidString(p.Value) {
		return fmt.Errorf("the parameter %.64q has a name or a value that isn't UTF-8", p.Name)
	}
	valid := p.Kind == KindString || (p.Kind == KindJSON && json.Valid([]byte(p.Value)))
	if !valid && p.Kind < KindJSON {
		again, _ := NewParameter(p.Name, p.Any()) // it fails only on KindJSON
		valid = again == p
	}
	if !valid {
		return fmt.Errorf("the parameter %.64q has the malformed value %.32q", p.Name, p.Value)
	}
	return nil
}

// Parameters is a set of parameters, which never changes. Equal sets are ==, and the zero value is the empty set.
type Parameters struct {
	// encoded has, in order of name, each one's kind, the lengths of its name and its value in 4 bytes each, and those two.
	encoded string
}

const parameterHeader = 9

var errMalformedParameters = errors.New("the parameters are malformed")

// NewParameters returns the set of those parameters, and sorts the list. Of several with one name, it keeps the last.
func NewParameters(list ...Parameter) (Parameters, error) {
	slices.SortStableFunc(list, func(a, b Parameter) int { return strings.Compare(a.Name, b.Name) })
	encoded := make([]byte, 0, 128)
	for i, p := range list {
		if err := p.check(); err != nil {
			return Parameters{}, err
		}
		if i+1 == len(list) || list[i+1].Name != p.Name {
			encoded = p.append(encoded)
		}
	}
	return Parameters{string(encoded)}, nil
}

func (p Parameter) append(b []byte) []byte {
	b = append(b, byte(p.Kind))
	b = le.AppendUint32(b, uint32(len(p.Name)))
	b = le.AppendUint32(b, uint32(len(p.Value)))
	return append(append(b, p.Name...), p.Value...)
}

// parseParameters reads a set that has crossed the network.
func parseParameters(b []byte) (Parameters, error) {
	s, size, last := Parameters{string(b)}, 0, ""
	for p := range s.All() {
		if err := p.check(); err != nil {
			return Parameters{}, err
		}
		if size > 0 && p.Name <= last {
			return Parameters{}, errMalformedParameters
		}
		size, last = size+parameterHeader+len(p.Name)+len(p.Value), p.Name
	}
	if size != len(b) {
		return Parameters{}, errMalformedParameters
	}
	return s, nil
}

// All yields the parameters in order of name.
func (s Parameters) All() iter.Seq[Parameter] {
	return func(yield func(Parameter) bool) {
		for rest := s.encoded; len(rest) >= parameterHeader; {
			header := []byte(rest[:parameterHeader])
			nameEnd := parameterHeader + uint64(le.Uint32(header[1:]))
			end := nameEnd + uint64(le.Uint32(header[5:]))
			if end > uint64(len(rest)) || !yield(Parameter{rest[parameterHeader:nameEnd], rest[nameEnd:end], Kind(header[0])}) {
				return
			}
			rest = rest[end:]
		}
	}
}

// IsZero reports whether the set is empty.
func (s Parameters) IsZero() bool { return s.encoded == "" }

// Get returns the value of the parameter with that name, as Parameter.Any does, and whether there is one.
func (s Parameters) Get(name string) (any, bool) {
	for p := range s.All() {
		if p.Name == name {
			return p.Any(), true
		}
	}
	return nil, false
}

// Map returns each parameter's value, as Parameter.Any does.
func (s Parameters) Map() map[string]any {
	values := map[string]any{}
	for p := range s.All() {
		values[p.Name] = p.Any()
	}
	return values
}

// String implements fmt.Stringer.
func (s Parameters) String() string {
	var list []string
	for p := range s.All() {
		if p.Kind == KindString {
			p.Value = strconv.Quote(p.Value)
		}
		list = append(list, p.Name+"="+p.Value)
	}
	return "{" + strings.Join(list, " ") + "}"
}

// MarshalJSON implements json.Marshaler.
func (s Parameters) MarshalJSON() ([]byte, error) { return json.Marshal(s.Map()) }

// Filter returns the parameters for which keep holds.
func (s Parameters) Filter(keep func(Parameter) bool) Parameters {
	if s.IsZero() {
		return s
	}
	encoded := make([]byte, 0, 128)
	for p := range s.All() {
		if keep(p) {
			encoded = p.append(encoded)
		}
	}
	if len(encoded) == len(s.encoded) {
		return s
	}
	return Parameters{string(encoded)}
}

// Common returns the parameters that both sets have, with the same kind and value.
func (s Parameters) Common(other Parameters) Parameters {
	if s == other {
		return s
	}
	others := map[Parameter]bool{}
	for p := range other.All() {
		others[p] = true
	}
	return s.Filter(func(p Parameter) bool { return others[p] })
}
