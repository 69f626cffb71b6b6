package oip

import (
	"bytes"
	"math"
	"strconv"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"larkspur/internal/base/wire"
)

// To peek at a request is to find its ID without decoding it, for a server that is going to refuse it. A refusal is a response
// too, and needs the request's date. So a peek is never sure of a request that may have one.

var dateName = []byte("sent_at")

// PeekProtoID returns the ID of an encoded ModelInferRequest, or of its first bytes, since encoders write the ID before
// the tensors. It is sure if ReadProto can't find another ID. One that is too long is cut to a byte over the limit.
func PeekProtoID(message []byte) (id string, sure bool) {
	var last []byte
	fields, dated := 0, false
	for f := (field{}); fields < maxFields && f.cut(&message); fields++ {
		if f.is(fieldID) {
			last = f.bytes
		}
		dated = dated || (f.is(fieldParameters) && bytes.Contains(f.bytes, dateName))
	}
	last = last[:min(len(last), wire.MaxIDBytes+1)]
	readAll := len(message) == 0
	if !readAll || dated {
		return string(last), false
	}
	return string(last), len(last) <= wire.MaxIDBytes && utf8.Valid(last)
}

// PeekProtoStart is PeekProtoID for the start of a message of that size. A later field could give another ID, or a date. So it is sure
// only if the start ends within a raw tensor, and the raw tensors that the inputs still need leave no byte for any other field.
// A message that has one there lacks some of a tensor, and is invalid whatever its ID.
func PeekProtoStart(start []byte, size int64) (id string, sure bool) {
	rest, raws := start, 0
	for f, fields := (field{}), 0; fields < maxFields && f.cut(&rest); fields++ {
		if f.is(fieldRawInputs) {
			raws++
		}
	}
	before := start[:len(start)-len(rest)]
	number, wireType, tagBytes := protowire.ConsumeTag(rest)
	if tagBytes < 0 || number != fieldRawInputs || wireType != protowire.BytesType {
		return "", false
	}
	length, lengthBytes := protowire.ConsumeVarint(rest[tagBytes:])
	left := size - int64(len(before)+tagBytes+lengthBytes)
	if lengthBytes < 0 || length > uint64(left) || left-int64(length) != leastRawBytes(before, raws+1) {
		return "", false
	}
	return PeekProtoID(before)
}

// leastRawBytes returns the fewest bytes that the raw tensors of a message's inputs can take, with their tags and lengths. It leaves
// out the first so many.
func leastRawBytes(message []byte, skipped int) (bytes int64) {
	for f := (field{}); f.cut(&message); {
		if !f.is(fieldInputs) {
			continue
		}
		skipped--
		if skipped < 0 {
			bytes += int64(protowire.SizeTag(fieldRawInputs) + protowire.SizeBytes(leastContentBytes(f.bytes)))
		}
	}
	return bytes
}

// leastContentBytes returns what an encoded input's shape and datatype need. That is 0 for strings, and for a size that no valid input has.
func leastContentBytes(input []byte) int {
	const most = math.MaxInt32
	var datatype []byte
	elements := uint64(1)
	grow := func(dimension uint64) { elements = min(elements*min(dimension, most), most) }
	for f := (field{}); f.cut(&input); {
		switch {
		case f.is(fieldDatatype):
			datatype = f.bytes
		case f.is(fieldShape):
			for dimension, n := protowire.ConsumeVarint(f.bytes); n > 0; dimension, n = protowire.ConsumeVarint(f.bytes) {
				grow(dimension)
				f.bytes = f.bytes[n:]
			}
		case f.number == fieldShape && f.wireType == protowire.VarintType:
			grow(f.scalar)
		}
	}
	if bytes := elements * uint64(Datatype(datatype).Size()); bytes < most {
		return int(bytes)
	}
	return 0
}

// PeekProtoTimeout returns the timeout that an encoded ModelInferRequest, or its start, asks for. It is 0 if there is no valid one.
func PeekProtoTimeout(message []byte) (asked time.Duration) {
	for f, fields := (field{}), 0; fields < maxFields && f.cut(&message); fields++ {
		if !f.is(fieldParameters) {
			continue
		}
		if p := readParameter(f.bytes); p.name == "timeout" {
			asked, _ = timeout(p.number) // ReadProto reports a wrong one
		}
	}
	return asked
}

// ProtoText returns how many bytes of an encoded ModelInferRequest lie outside its raw tensors and runs of floats. Only those
// take time to decode.
func ProtoText(message []byte) int {
	text := len(message)
	for f, fields := (field{}), 0; fields < maxFields && f.cut(&message); fields++ {
		if f.is(fieldRawInputs) {
			text -= len(f.bytes)
		} else if f.is(fieldInputs) {
			text -= packedFloatBytes(f.bytes)
		}
	}
	return text
}

// packedFloatBytes returns the size of an encoded input's typed contents, if they are a long run of floats.
func packedFloatBytes(input []byte) int {
	const long, usualFields = 1 << 10, 16
	for f, fields := (field{}), 0; len(input) > long && fields < usualFields && f.cut(&input); fields++ {
		var run field
		hasRun := f.is(fieldContents) && run.cut(&f.bytes)
		if hasRun && (run.is(contentsField(Float32)) || run.is(contentsField(Float64))) {
			return len(run.bytes)
		}
	}
	return 0
}

// PeekJSONID is PeekProtoID for the body of a REST request, with that value of LengthHeader. It leaves escapes to ReadRequest: they make it unsure.
func PeekJSONID(length string, body []byte) (id string, sure bool) {
	body = JSONPart(length, body)
	if bytes.IndexByte(body, '\\') >= 0 || bytes.Contains(body, dateName) {
		return "", false
	}
	// Without escapes, every other quote starts a string, and the text between strings holds all the braces.
	var last []byte
	depth, isID := 0, false
	for len(body) > 0 {
		between, rest, _ := bytes.Cut(body, []byte{'"'})
		word, rest, _ := bytes.Cut(rest, []byte{'"'})
		depth += bytes.Count(between, []byte{'{'}) - bytes.Count(between, []byte{'}'})
		if isID {
			last = word
			if string(bytes.TrimSpace(between)) != ":" {
				return "", false
			}
		}
		isID, body = depth == 1 && !isID && bytes.EqualFold(word, []byte("id")), rest
	}
	if depth != 0 || len(last) > wire.MaxIDBytes || !utf8.Valid(last) {
		return "", false
	}
	return string(last), true
}

// JSONPart returns a REST body without the raw tensors that follow its JSON.
func JSONPart(length string, body []byte) []byte {
	if length != "" {
		if n, err := strconv.Atoi(length); err == nil && n >= 0 && n <= len(body) {
			return body[:n]
		}
	}
	return body
}
