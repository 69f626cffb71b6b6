package oip

import (
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"larkspur/internal/base/tensor"
	pb "larkspur/internal/serve/oip/inference"
)

// This file reads and writes the parameters that pass between a caller and a model. Each keeps its type and its value.
// Two values have a form in only one protocol: gRPC has no list or object, and JSON has no NaN. A request that would lose
// one is refused. In a response the first becomes a string that holds its JSON, and the second null, as in a tensor.

// ErrNoForm is the error for a request's parameter that the model server's protocol can't hold.
var ErrNoForm = errors.New("the model server's protocol has no form for it")

// passing collects the parameters of one message or tensor.
type passing []Parameter

func (l *passing) add(p parameter) error {
	if tensor.ForOneHop(p.name) {
		return nil
	}
	exact := Parameter{Name: p.name, Value: string(p.text)}
	switch p.kind {
	case noValue:
		exact.Kind, exact.Value = tensor.KindNull, "null"
	case booleanValue:
		exact, _ = tensor.NewParameter(p.name, p.number != 0) // a bool can't fail
	case integerValue:
		exact = tensor.NumberParameter(p.name, exact.Value)
	case unsignedValue:
		exact.Kind = tensor.KindUint64
	case floatValue:
		exact = tensor.DoubleParameter(p.name, p.number)
	case stringValue:
	case nestedValue:
		exact.Kind = tensor.KindJSON
	case brokenText:
		return p.wrong("a string of whole characters")
	}
	*l = append(*l, exact)
	return nil
}

// forModel returns a caller's parameters as the model gets them.
func (l passing) forModel() (tensor.Parameters, error) {
	if len(l) == 0 {
		return tensor.Parameters{}, nil
	}
	if err := tensor.CheckSize(l); err != nil {
		return tensor.Parameters{}, err
	}
	set, err := tensor.NewParameters(l...)
	if err != nil {
		return set, err
	}
	return set.ForModel()
}

// fromModel returns a model's parameters as the caller gets them.
func (l passing) fromModel() (tensor.Parameters, error) {
	if len(l) == 0 {
		return tensor.Parameters{}, nil
	}
	return tensor.NewParameters(l...)
}

// passing returns all of the parameters but those that are for one hop.
func (p parameters) passing() (list passing, err error) {
	for i := 0; i < len(p) && err == nil; i++ {
		if !tensor.ForOneHop(p[i].name) {
			err = list.add(p[i].decode())
		}
	}
	return list, err
}

// checkForms names a parameter of the request, or of one of its tensors, for which lacksForm holds.
func (r *Request) checkForms(lacksForm func(Parameter) bool, what string) (err error) {
	check := func(set tensor.Parameters) {
		for p := range set.All() {
			if lacksForm(p) {
				err = fmt.Errorf("the parameter %.64q is %s, and %w", p.Name, what, ErrNoForm)
			}
		}
	}
	check(r.Parameters)
	for i := range r.Inputs {
		check(r.Inputs[i].Parameters)
	}
	for _, set := range r.OutputParameters {
		check(set)
	}
	return err
}

// CheckJSON names an input or a parameter that Write would change.
func (r *Request) CheckJSON() error {
	if err := CheckJSON(r.Inputs, r.Binary, nil); err != nil {
		return fmt.Errorf("the model server takes only JSON: %w", err)
	}
	return r.checkForms(func(p Parameter) bool { return p.Kind == tensor.KindDouble && p.Value == "NaN" }, "NaN")
}

// CheckProto names a parameter that Proto would change.
func (r *Request) CheckProto() error {
	return r.checkForms(func(p Parameter) bool { return p.Kind == tensor.KindJSON }, "a list, an object or an integer of over 64 bits")
}

// appendParameter appends a member of a JSON object, and a comma.
func appendParameter(b []byte, p Parameter) []byte {
	b = append(AppendString(b, p.Name), ':')
	switch {
	case p.Kind == tensor.KindString:
		b = AppendString(b, p.Value)
	case p.Kind == tensor.KindDouble && spellsNonFinite(p.Value):
		b = AppendFloat(b, p.Any().(float64))
	default:
		b = append(b, p.Value...)
	}
	return append(b, ',')
}

func spellsNonFinite(number string) bool {
	return number == "NaN" || number == "+Inf" || number == "-Inf"
}

func appendParameters(b []byte, set tensor.Parameters) []byte {
	for p := range set.All() {
		b = appendParameter(b, p)
	}
	return b
}

// closeObject ends a JSON object whose last member has a comma after it.
func closeObject(b []byte) []byte { return append(b[:len(b)-1], '}') }

// appendProtoParameter appends an entry in the map of InferParameter that a response and its outputs both have as field 4.
func appendProtoParameter(b []byte, p *Parameter) []byte {
	if p.Kind != tensor.KindString && p.Kind != tensor.KindJSON {
		return appendProtoScalar(b, p)
	}
	value := fieldSize(len(p.Value))
	b = appendField(openField(b, fieldParameters, fieldSize(len(p.Name))+fieldSize(value)), fieldKey, p.Name)
	return appendField(openField(b, fieldValue, value), fieldString, p.Value)
}

// appendProtoScalar is appendProtoParameter for a boolean, a number or null.
func appendProtoScalar(b []byte, p *Parameter) []byte {
	choice := make([]byte, 0, 16)
	varint := func(number protowire.Number, value uint64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(choice, number, protowire.VarintType), value)
	}
	switch value := p.Any().(type) {
	case bool:
		choice = varint(fieldBool, protowire.EncodeBool(value))
	case int64:
		choice = varint(fieldInt64, uint64(value))
	case uint64:
		choice = varint(fieldUint, value)
	case float64:
		choice = protowire.AppendFixed64(protowire.AppendTag(choice, fieldDouble, protowire.Fixed64Type), math.Float64bits(value))
	}
	b = appendField(openField(b, fieldParameters, fieldSize(len(p.Name))+fieldSize(len(choice))), fieldKey, p.Name)
	return appendField(b, fieldValue, choice)
}

func appendProtoParameters(b []byte, set tensor.Parameters) []byte {
	for p := range set.All() {
		b = appendProtoParameter(b, &p)
	}
	return b
}

// protoParameters returns a set as the generated code holds it, which is nil if it is empty.
func protoParameters(set tensor.Parameters) (m map[string]*pb.InferParameter) {
	for p := range set.All() {
		value := new(pb.InferParameter)
		switch v := p.Any().(type) {
		case nil:
		case bool:
			value.ParameterChoice = &pb.InferParameter_BoolParam{BoolParam: v}
		case int64:
			value.ParameterChoice = &pb.InferParameter_Int64Param{Int64Param: v}
		case uint64:
			value.ParameterChoice = &pb.InferParameter_Uint64Param{Uint64Param: v}
		case float64:
			value.ParameterChoice = &pb.InferParameter_DoubleParam{DoubleParam: v}
		default:
			value.ParameterChoice = &pb.InferParameter_StringParam{StringParam: p.Value}
		}
		if m == nil {
			m = map[string]*pb.InferParameter{}
		}
		m[p.Name] = value
	}
	return m
}

// passingFromProto is the reverse of protoParameters, and leaves out those that are for one hop.
func passingFromProto(m map[string]*pb.InferParameter) (list passing) {
	for name, p := range m {
		var value any
		switch choice := p.GetParameterChoice().(type) {
		case *pb.InferParameter_BoolParam:
			value = choice.BoolParam
		case *pb.InferParameter_Int64Param:
			value = choice.Int64Param
		case *pb.InferParameter_Uint64Param:
			value = choice.Uint64Param
		case *pb.InferParameter_DoubleParam:
			value = choice.DoubleParam
		case *pb.InferParameter_StringParam:
			value = choice.StringParam
		}
		if !tensor.ForOneHop(name) {
			exact, _ := tensor.NewParameter(name, value) // none of those types can fail
			list = append(list, exact)
		}
	}
	return list
}
