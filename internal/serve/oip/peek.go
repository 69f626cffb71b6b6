package oip

import (
	"bytes"
	"strconv"
	"unicode/utf8"

	"larkspur/internal/base/wire"
)

// To peek at a request is to find its ID without decoding it, for a server that is going to refuse it.

// PeekProtoID returns the ID of an encoded ModelInferRequest, or of its first bytes, since encoders write the ID before
// the tensors. It is sure if ReadProto can't find another ID. One that is too long is cut to a byte over the limit.
func PeekProtoID(message []byte) (id string, sure bool) {
	var last []byte
	fields := 0
	for f := (field{}); fields < maxFields && f.cut(&message); fields++ {
		if f.is(fieldID) {
			last = f.bytes
		}
	}
	last = last[:min(len(last), wire.MaxIDBytes+1)]
	return string(last), len(message) == 0 && len(last) <= wire.MaxIDBytes && utf8.Valid(last)
}

// PeekJSONID is PeekProtoID for the body of a REST request, with that value of LengthHeader. It leaves escapes to ReadRequest: they make it unsure.
func PeekJSONID(length string, body []byte) (id string, sure bool) {
	body = jsonPart(length, body)
	if bytes.IndexByte(body, '\\') >= 0 {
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

// jsonPart returns a REST body without the raw tensors that follow its JSON.
func jsonPart(length string, body []byte) []byte {
	if length != "" {
		if n, err := strconv.Atoi(length); err == nil && n >= 0 && n <= len(body) {
			return body[:n]
		}
	}
	return body
}
