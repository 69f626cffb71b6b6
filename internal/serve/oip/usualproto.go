package oip

import (
	"google.golang.org/protobuf/encoding/protowire"

	"larkspur/internal/base/tensor"
)

// WeighProto, ReadProto and ProtoText each go through a request, and together took a sixth of a front's CPU. So a request in the usual
// form is scanned once: its tensors are raw and have no parameters, and its fields are as every encoder writes them. Any other goes
// to those three, which also find every fault. A fuzz test holds both ways to the same result.

// maxUsualText bounds the bytes outside the raw tensors, and so the memory that a scan takes before it has been weighed.
const maxUsualText = 2 << 10

// Scanned is what WeighProto and ProtoText would return.
type Scanned struct {
	Weight int64
	Text   int
}

// cutUsual returns a message's first field, if it has a tag of one byte and a length. Otherwise its number is 0.
func cutUsual(message []byte) (number protowire.Number, value, rest []byte) {
	if len(message) < 2 || message[0]&0x87 != byte(protowire.BytesType) {
		return 0, nil, nil
	}
	length, n := uint64(message[1]), 1
	if length >= 0x80 {
		length, n = protowire.ConsumeVarint(message[1:])
	}
	if n < 0 || length > uint64(len(message)-1-n) {
		return 0, nil, nil
	}
	rest = message[1+n:]
	return protowire.Number(message[0] >> 3), rest[:length], rest[length:]
}

// ScanProto is ReadProtoInto for a message in the usual form, which needn't have been weighed. For any other, and for one with a fault,
// it reports false and leaves the request Reset.
func ScanProto(r *Request, message []byte) (_ Scanned, usual bool) {
	s := protoScan{Request: r}
	if !s.scan(message) {
		r.Reset()
		return Scanned{}, false
	}
	return Scanned{Weight: s.weight(), Text: s.outside}, true
}

// protoScan is the state of one ScanProto.
type protoScan struct {
	*Request
	parts
	outside int // bytes outside the raw tensors
	raws    int
	others  passing
}

func (s *protoScan) scan(message []byte) bool {
	for len(message) > 0 {
		var ok bool
		number, value, rest := cutUsual(message)
		s.outside += len(message) - len(rest)
		if number == fieldRawInputs {
			s.outside -= len(value)
		}
		if s.outside > maxUsualText {
			return false
		}
		switch number {
		case fieldModel:
			s.Model, ok = s.name(value)
		case fieldVersion:
			s.Version, ok = s.name(value)
		case fieldID:
			s.ID, ok = s.name(value)
		case fieldParameters:
			ok = s.parameter(value)
		case fieldInputs:
			ok = s.input(value)
		case fieldWantedOutputs:
			ok = s.output(value)
		case fieldRawInputs:
			ok = s.raw(value)
		}
		if !ok {
			return false
		}
		message = rest
	}
	var err error
	s.Parameters, err = s.others.forModel()
	s.Binary = true
	return err == nil && s.raws > 0 && s.raws == len(s.Inputs) && max(s.raws, len(s.Outputs)) <= tensor.MaxTensors
}

func (s *protoScan) name(b []byte) (_ string, ok bool) {
	s.fields, s.text = s.fields+1, s.text+len(b)
	name, err := text(b)
	return name, err == nil
}

// parameter takes a map's entry that has a key, and then a value with one field.
func (s *protoScan) parameter(entry []byte) bool {
	keyNumber, key, rest := cutUsual(entry)
	valueNumber, value, rest := cutUsual(rest)
	var choice field
	if keyNumber != fieldKey || valueNumber != fieldValue || len(rest) > 0 || !choice.cut(&value) || len(value) > 0 {
		return false
	}
	s.fields, s.text = s.fields+4, s.text+len(key)+len(choice.bytes)
	// Every query may have these two, whose digits only an error would need.
	if name := usualName(key); (name == "timeout" || name == "sent_at") && choice.number == fieldInt64 && choice.wireType == protowire.VarintType {
		return s.adopt(parameter{name: name, kind: integerValue, number: float64(int64(choice.scalar))}, nil) == nil
	}
	return s.adoptProto(readParameter(entry), &s.others) == nil
}

// input takes a tensor that has a name, a datatype and a packed shape, in that order.
func (s *protoScan) input(message []byte) bool {
	nameNumber, name, rest := cutUsual(message)
	datatypeNumber, datatype, rest := cutUsual(rest)
	shapeNumber, shape, rest := cutUsual(rest)
	if nameNumber != fieldName || datatypeNumber != fieldDatatype || shapeNumber != fieldShape || len(rest) > 0 {
		return false
	}
	if n := len(s.Inputs); n < cap(s.Inputs) {
		s.Inputs = s.Inputs[:n+1]
	} else {
		s.Inputs = append(s.Inputs, Tensor{})
	}
	t := &s.Inputs[len(s.Inputs)-1]
	var named bool
	var err error
	t.Name, named = s.name(name)
	typeName, typed := s.name(datatype)
	t.Datatype = Datatype(typeName)
	t.Shape, err = appendVarints(t.Shape, shape)
	s.fields, s.numbers = s.fields+2, s.numbers+len(t.Shape)
	return named && typed && err == nil
}

// output takes a wanted output that has only a name.
func (s *protoScan) output(message []byte) bool {
	number, name, rest := cutUsual(message)
	s.fields, s.text = s.fields+2, s.text+len(name)
	return number == fieldName && len(rest) == 0 && s.readWantedOutput(message) == nil
}

// raw takes the elements of the next input, which must have come before them.
func (s *protoScan) raw(elements []byte) bool {
	if s.raws == len(s.Inputs) {
		return false
	}
	t := &s.Inputs[s.raws]
	t.Raw = elements
	s.raws, s.fields, s.text = s.raws+1, s.fields+1, s.text+len(elements)
	return t.Check() == nil
}

// usualName returns the one of usualNames that has that text, or nothing.
func usualName(text []byte) string {
	if len(text) > 0 {
		for _, usual := range usualByInitial[text[0]] {
			if usual == string(text) {
				return usual
			}
		}
	}
	return ""
}

var usualByInitial = func() (names [256][]string) {
	for _, name := range usualNames {
		names[name[0]] = append(names[name[0]], name)
	}
	return names
}()
