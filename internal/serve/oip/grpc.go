package oip

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"larkspur/internal/base/tensor"
)

// The generated code would copy every raw tensor, and allocate for every name and parameter. So a request's outer
// fields are read here with protowire, and a response's are written with it. A fuzz test holds both to the generated code.

// Field numbers, from inference.proto. Requests and responses share the first four, and so do their tensors.
const (
	fieldModel, fieldVersion, fieldID, fieldParameters         = 1, 2, 3, 4
	fieldInputs, fieldWantedOutputs, fieldRawInputs            = 5, 6, 7
	fieldOutputs, fieldRawOutputs                              = 5, 6
	fieldName, fieldDatatype, fieldShape, fieldContents        = 1, 2, 3, 5
	fieldOutputParameters                                      = 2
	fieldKey, fieldValue                                       = 1, 2 // of a map's entry
	fieldBool, fieldInt64, fieldString, fieldDouble, fieldUint = 1, 2, 3, 4, 5
	fieldStreamError, fieldStreamResponse                      = 1, 2
)

var errNotUTF8 = errors.New("the message can't be decoded: a string in it isn't UTF-8")

// field is one field of an encoded message.
type field struct {
	number   protowire.Number
	wireType protowire.Type
	bytes    []byte // if it has a length
	scalar   uint64 // if it is a varint, or has 64 bits
}

func (f *field) is(number protowire.Number) bool {
	return f.number == number && f.wireType == protowire.BytesType
}

// cut moves a message's first field into f. It returns false at the message's end, and at a field that is malformed or
// cut short, which it leaves in place. A group counts as malformed: the protocol has none, and they can nest without end.
func (f *field) cut(message *[]byte) bool {
	number, wireType, n := protowire.ConsumeTag(*message)
	if n < 0 || wireType == protowire.StartGroupType || !number.IsValid() {
		return false
	}
	*f = field{number: number, wireType: wireType}
	rest := (*message)[n:]
	switch wireType {
	case protowire.BytesType:
		f.bytes, n = protowire.ConsumeBytes(rest)
	case protowire.VarintType:
		f.scalar, n = protowire.ConsumeVarint(rest)
	case protowire.Fixed64Type:
		f.scalar, n = protowire.ConsumeFixed64(rest)
	default:
		n = protowire.ConsumeFieldValue(number, wireType, rest)
	}
	if n >= 0 {
		*message = rest[n:]
	}
	return n >= 0
}

// maxTextBytes bounds a name or an ID. It is over every limit on them, so that those limits can name the true length.
const maxTextBytes = 1 << 20

// ReadProto reads an encoded ModelInferRequest that WeighProto has passed. Its tensors may point into the message.
// The outputs are wanted as raw bytes if the inputs came that way.
func ReadProto(message []byte) (*Request, error) { return ReadProtoInto(new(Request), message) }

// ReadProtoInto is ReadProto, into a request that is new or has been Reset.
func ReadProtoInto(r *Request, message []byte) (*Request, error) {
	const usualInputs = 3
	inputs, raws := make([][]byte, 0, usualInputs), make([][]byte, 0, usualInputs)
	var f field
	var others passing
	var err error
	for err == nil && f.cut(&message) {
		switch {
		case f.is(fieldModel):
			r.Model, err = text(f.bytes)
		case f.is(fieldVersion):
			r.Version, err = text(f.bytes)
		case f.is(fieldID):
			r.ID, err = text(f.bytes)
		case f.is(fieldParameters):
			err = r.adoptProto(readParameter(f.bytes), &others)
		case f.is(fieldInputs):
			inputs = append(inputs, f.bytes)
		case f.is(fieldRawInputs):
			raws = append(raws, f.bytes)
		case f.is(fieldWantedOutputs):
			err = r.readWantedOutput(f.bytes)
		}
	}
	if err == nil {
		r.Parameters, err = others.forModel()
	}
	err = cmp.Or(err, checkCount(max(len(inputs), len(r.Outputs))))
	if err != nil {
		return nil, err
	}
	r.Binary = len(raws) > 0
	if r.Binary && len(raws) != len(inputs) {
		return nil, fmt.Errorf("there are %d inputs and %d raw_input_contents", len(inputs), len(raws))
	}
	if r.Inputs == nil || cap(r.Inputs) < len(inputs) {
		r.Inputs = make([]Tensor, len(inputs))
	}
	r.Inputs = r.Inputs[:len(inputs)]
	for i := 0; i < len(inputs) && err == nil; i++ {
		if r.Binary {
			r.Inputs[i].Raw = raws[i]
		}
		err = readProtoTensor(&r.Inputs[i], inputs[i], r.Binary)
	}
	return r, err
}

// adoptProto is adopt for a gRPC request.
func (r *Request) adoptProto(p parameter, others *passing) error {
	if p.name == "traceparent" && p.kind == stringValue {
		r.Traceparent = p.text
	}
	return r.adopt(p, others)
}

// Reset empties a request, and keeps the room of its inputs and their shapes.
func (r *Request) Reset() {
	for i := range r.Inputs {
		t := &r.Inputs[i]
		*t = (Tensor{Shape: t.Shape[:0]})
		if cap(t.Shape) > tensor.MaxRank {
			t.Shape = nil
		}
	}
	*r = Request{Inputs: r.Inputs[:0]}
}

func text(b []byte) (string, error) {
	switch name := usualName(b); {
	case name != "":
		return name, nil
	case len(b) > maxTextBytes:
		return "", fmt.Errorf("a name or an ID has %d bytes", len(b))
	case !utf8.Valid(b):
		return "", errNotUTF8
	}
	return string(b), nil
}

// readParameter reads one entry in a map of InferParameter.
func readParameter(entry []byte) (p parameter) {
	for f := (field{}); f.cut(&entry); {
		if f.is(fieldKey) {
			p.name = intern(f.bytes)
		}
		for v := (field{}); f.is(fieldValue) && v.cut(&f.bytes); {
			switch varint := v.wireType == protowire.VarintType; {
			case v.is(fieldString):
				p.kind, p.number, p.text = stringValue, float64(len(v.bytes)), v.bytes
			case varint && v.number == fieldInt64:
				p.kind, p.number, p.text = integerValue, float64(int64(v.scalar)), strconv.AppendInt(nil, int64(v.scalar), 10)
			case varint && v.number == fieldUint:
				p.kind, p.number, p.text = unsignedValue, float64(v.scalar), strconv.AppendUint(nil, v.scalar, 10)
			case varint && v.number == fieldBool:
				p.kind, p.number = booleanValue, float64(v.scalar)
			case v.wireType == protowire.Fixed64Type && v.number == fieldDouble:
				p.kind, p.number = floatValue, math.Float64frombits(v.scalar)
			}
		}
	}
	if p.kind == stringValue && !utf8.Valid(p.text) {
		p.kind = brokenText
	}
	return p
}

// readWantedOutput adds an InferRequestedOutputTensor to the request.
func (r *Request) readWantedOutput(message []byte) (err error) {
	var name string
	var list passing
	for f := (field{}); err == nil && f.cut(&message); {
		if f.is(fieldName) {
			name, err = text(f.bytes)
		} else if f.is(fieldOutputParameters) {
			err = list.add(readParameter(f.bytes))
		}
	}
	passed, refusal := list.forModel()
	r.Outputs = append(r.Outputs, name)
	r.SetOutputParameters(name, passed)
	return inTensor(name, cmp.Or(err, refusal))
}

// readProtoTensor reads an InferInputTensor. If raw is set, the tensor already has its elements.
func readProtoTensor(t *Tensor, message []byte, raw bool) (err error) {
	contents := make([][]byte, 0, 1) // encoded, and merged if there are several
	var list passing
	for f := (field{}); err == nil && f.cut(&message); {
		switch {
		case f.is(fieldName):
			t.Name, err = text(f.bytes)
		case f.is(fieldDatatype):
			var name string
			name, err = text(f.bytes)
			t.Datatype = Datatype(name)
		case f.is(fieldShape):
			t.Shape, err = appendVarints(t.Shape, f.bytes)
		case f.number == fieldShape && f.wireType == protowire.VarintType:
			t.Shape = append(t.Shape, int64(f.scalar))
		case f.is(fieldParameters):
			err = list.add(readParameter(f.bytes))
		case f.is(fieldContents) && raw && len(f.bytes) > 0:
			err = errors.New("it has both contents and raw_input_contents")
		case f.is(fieldContents):
			contents = append(contents, f.bytes)
		}
	}
	if err == nil {
		t.Parameters, err = list.forModel()
	}
	if err == nil && !raw {
		t.Raw, err = readContents(contents, t.Datatype)
	}
	if err != nil {
		return inTensor(t.Name, err)
	}
	return t.Check()
}

func appendVarints(values []int64, run []byte) ([]int64, error) {
	for len(run) > 0 {
		v, n := protowire.ConsumeVarint(run)
		if n < 0 {
			return nil, protowire.ParseError(n)
		}
		values, run = append(values, int64(v)), run[n:]
	}
	return values, nil
}

// AppendProto appends the response as a ModelInferResponse. Unless raw is set, the outputs go as typed contents.
func (r *Response) AppendProto(b []byte, raw bool) []byte {
	raw = raw || needRaw(r.Outputs)
	b = r.appendProtoHead(b, raw)
	for i := 0; raw && i < len(r.Outputs); i++ {
		b = appendField(b, fieldRawOutputs, r.Outputs[i].Raw)
	}
	return b
}

// appendProtoHead appends all of the response but its raw contents.
func (r *Response) appendProtoHead(b []byte, raw bool) []byte {
	b = appendField(appendField(appendField(b, fieldModel, r.Model), fieldVersion, r.Version), fieldID, r.ID)
	for i := range r.Parameters {
		b = appendProtoParameter(b, &r.Parameters[i])
	}
	return appendProtoOutputs(b, r.Outputs, raw)
}

// ProtoParts returns the bytes that AppendProto, or AppendStreamed, would append for raw outputs, and their number.
// The outputs' own bytes are among the parts, and aren't copied.
func (r *Response) ProtoParts(streamed bool) (parts [][]byte, size int) {
	head := r.appendProtoHead(nil, true)
	parts, size = [][]byte{head}, len(head)
	for i := range r.Outputs {
		raw := r.Outputs[i].Raw
		parts, size = append(parts, openField(nil, fieldRawOutputs, len(raw)), raw), size+fieldSize(len(raw))
	}
	if streamed {
		parts[0], size = append(openField(nil, fieldStreamResponse, size), head...), fieldSize(size)
	}
	return parts, size
}

// AppendStreamed appends the response as a ModelStreamInferResponse, with an error's text unless that is empty.
func (r *Response) AppendStreamed(b []byte, raw bool, failure string) []byte {
	if failure != "" {
		b = appendField(b, fieldStreamError, failure)
	}
	// The length comes first, and is known last. So the response is written in place, and then moved up behind it.
	start := len(b)
	b = r.AppendProto(b, raw)
	var head [1 + binary.MaxVarintLen64]byte
	return slices.Insert(b, start, openField(head[:0], fieldStreamResponse, len(b)-start)...)
}

// ProtoSize returns a little more than the bytes that AppendProto or AppendStreamed would append, with no failure.
func (r *Response) ProtoSize(raw bool) int {
	const aroundTensor = 64 + tensor.MaxRank*binary.MaxVarintLen64 // which also covers a stream's head
	bare, raw := *r, raw || needRaw(r.Outputs)
	bare.Outputs = nil
	size := len(bare.AppendProto(nil, raw)) + aroundTensor
	for i := range r.Outputs {
		t := &r.Outputs[i]
		size += len(t.Name) + aroundTensor + len(appendProtoParameters(nil, t.Parameters))
		if raw {
			size += len(t.Raw)
		} else {
			size += contentsOf(t).size()
		}
	}
	return size
}

// needRaw is for 16-bit floats, which have no typed contents. The protocol doesn't allow a mix.
func needRaw(tensors []Tensor) bool {
	return slices.ContainsFunc(tensors, func(t Tensor) bool { return contentsField(t.Datatype) == 0 })
}

func appendProtoOutputs(b []byte, tensors []Tensor, raw bool) []byte {
	for i := range tensors {
		t, shape := &tensors[i], make([]byte, 0, tensor.MaxRank*binary.MaxVarintLen64)
		for _, d := range t.Shape {
			shape = protowire.AppendVarint(shape, uint64(d))
		}
		var parameters []byte
		if !t.Parameters.IsZero() {
			parameters = appendProtoParameters(nil, t.Parameters)
		}
		size := fieldSize(len(t.Name)) + fieldSize(len(t.Datatype)) + fieldSize(len(shape)) + len(parameters)
		var contents typedContents
		if !raw {
			contents = contentsOf(t)
			size += fieldSize(contents.size())
		}
		b = appendField(openField(b, fieldOutputs, size), fieldName, t.Name)
		b = appendField(appendField(b, fieldDatatype, t.Datatype), fieldShape, shape)
		b = append(b, parameters...)
		if !raw {
			b = contents.append(openField(b, fieldContents, contents.size()))
		}
	}
	return b
}

// fieldSize is the bytes that a field of that length takes. Every tag here takes one.
func fieldSize(length int) int { return 1 + protowire.SizeBytes(length) }

func openField(b []byte, number protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, number, protowire.BytesType), uint64(length))
}

func appendField[T ~string | []byte](b []byte, number protowire.Number, value T) []byte {
	return append(openField(b, number, len(value)), value...)
}
