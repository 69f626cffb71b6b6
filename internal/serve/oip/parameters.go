package oip

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// parameters are the options of a message in JSON, or of one of its tensors. A reader takes those that are its own, and
// passes the rest on (passing.go).
// They are in order of name. A map for each tensor would take longer to make than all the rest of a request does to read.
type parameters []jsonParameter

type jsonParameter struct {
	name  string
	value json.RawMessage
}

func (p parameters) find(name string) (int, bool) {
	return slices.BinarySearchFunc(p, name, func(e jsonParameter, name string) int { return strings.Compare(e.name, name) })
}

// get returns nil for a parameter that isn't there.
func (p parameters) get(name string) json.RawMessage {
	for _, e := range p {
		if e.name == name {
			return e.value
		}
	}
	return nil
}

func (p *parameters) set(name string, value json.RawMessage) {
	if i, found := p.find(name); found {
		(*p)[i].value = value
	} else {
		*p = slices.Insert(*p, i, jsonParameter{name, value})
	}
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *parameters) UnmarshalJSON(text []byte) error {
	byName := map[string]json.RawMessage{}
	for _, e := range *p {
		byName[e.name] = e.value
	}
	err := json.Unmarshal(text, &byName)
	*p = make(parameters, 0, len(byName))
	replaced := false // the library may have put that character in place of one that is broken
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		*p = append(*p, jsonParameter{name, byName[name]})
		replaced = replaced || strings.ContainsRune(name, utf8.RuneError)
	}
	if err == nil && replaced {
		return checkStrings(text)
	}
	return err
}

// take stores a parameter's value, if it has one, in v.
func (p parameters) take(name string, v any) error {
	if text := p.get(name); text != nil && !takeUsual(text, v) && json.Unmarshal(text, v) != nil {
		return fmt.Errorf("the parameter %q can't be %.32s", name, text)
	}
	return nil
}

// parameter is one option, by either protocol. Only its methods and Request.adopt give it a meaning.
type parameter struct {
	name string
	kind parameterKind
	// number is 0 or 1 for a boolean, and the length of a string.
	number float64
	// text is a string's content, or an integer's digits, or else what JSON had.
	text []byte
}

type parameterKind int

const (
	noValue parameterKind = iota
	booleanValue
	integerValue
	unsignedValue // gRPC's uint64_param
	floatValue
	stringValue
	nestedValue // a list or an object
	brokenText  // a string that isn't UTF-8, or has half of a surrogate pair
)

func (e jsonParameter) decode() parameter {
	p := parameter{name: e.name, kind: nestedValue, number: 1, text: e.value}
	switch e.value[0] {
	case '[', '{':
	case 'n':
		p.kind, p.number = noValue, 0
	case 't':
		p.kind = booleanValue
	case 'f':
		p.kind, p.number = booleanValue, 0
	case '"':
		p.kind = brokenText
		if s, err := unquote(e.value); err == nil {
			p.kind, p.number, p.text = stringValue, float64(len(s)), []byte(s)
		}
	default:
		p.number, _ = strconv.ParseFloat(string(e.value), 64) // infinite if it is too large
		p.kind = integerValue
		if bytes.ContainsAny(e.value, ".eE") || string(e.value) == "-0" {
			p.kind = floatValue
		}
	}
	return p
}

// adoptAll takes the parameters of a request in JSON.
func (r *Request) adoptAll(p parameters) (err error) {
	var others passing
	for i := 0; i < len(p) && err == nil; i++ {
		err = r.adopt(p[i].decode(), &others)
	}
	if err == nil {
		r.Parameters, err = others.forModel()
	}
	return err
}

// finish returns the parameters of a tensor, as forModel or fromModel leaves them.
func (p parameters) finish(as func(passing) (tensor.Parameters, error)) (tensor.Parameters, error) {
	list, err := p.passing()
	if err != nil {
		return tensor.Parameters{}, err
	}
	return as(list)
}

// adopt takes a request's parameter if tensor.ForCluster names it, and otherwise adds it to the others.
func (r *Request) adopt(p parameter, others *passing) (err error) {
	isNumber := p.kind == integerValue || p.kind == unsignedValue || p.kind == floatValue
	switch p.name {
	case "timeout":
		if !isNumber && p.kind != noValue {
			return p.wrong("a number of microseconds")
		}
		r.Timeout, err = timeout(p.number)
	case "sent_at":
		if !isNumber && p.kind != noValue {
			return p.wrong("a number of microseconds since 1970")
		}
		r.SentAt, err = sentAt(p.number)
	case "least_scored":
		r.LeastScored, err = p.leastScored()
	case "top_products":
		r.Top, err = p.top()
	case "priority":
		r.Priority = 0
		if isNumber {
			r.Priority = priority(p.number)
		}
	case "shopper":
		switch {
		case p.kind == noValue:
			r.Shopper = ""
		case p.kind == integerValue, p.kind == unsignedValue, p.kind == stringValue:
			r.Shopper = string(p.text)
		case p.kind == floatValue && !math.IsNaN(p.number) && !math.IsInf(p.number, 0):
			r.Shopper = wire.ShopperName(p.number)
		default:
			return p.wrong("a finite number, or a string of whole characters")
		}
	default:
		return others.add(p)
	}
	return err
}

// leastScored converts the "least_scored" parameter. It may be a number in a string, since older gRPC clients have no doubles.
func (p parameter) leastScored() (float64, error) {
	var share float64
	switch p.kind {
	case noValue:
		return 0, nil
	case integerValue, unsignedValue, floatValue:
		share = p.number
	case stringValue:
		share, _ = strconv.ParseFloat(string(p.text), 64) // 0 if it is no number
	}
	if wire.CheckLeastScored(share) != nil {
		return 0, p.wrong("a number above 0 and at most 1")
	}
	return share, nil
}

// top converts the "top_products" parameter.
func (p parameter) top() (int, error) {
	if p.kind == noValue {
		return 0, nil
	}
	isNumber := p.kind == integerValue || p.kind == unsignedValue || p.kind == floatValue
	if !isNumber || p.number != math.Trunc(p.number) || p.number < 0 || p.number > wire.MaxProducts {
		return 0, p.wrong(fmt.Sprintf("a whole number up to %d", wire.MaxProducts))
	}
	return int(p.number), nil
}

func (p parameter) wrong(want string) error {
	shown := fmt.Sprintf("%.32s", p.text)
	switch p.kind {
	case stringValue:
		shown = strconv.Quote(shown)
	case booleanValue:
		shown = strconv.FormatBool(p.number != 0)
	case floatValue:
		shown = fmt.Sprint(p.number)
	}
	return fmt.Errorf("the parameter %.64q can't be %s: it must be %s", p.name, strings.ToValidUTF8(shown, "?"), want)
}

func inTensor(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("tensor %.64q: %w", name, err)
}
