package httploop

import (
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// A gRPC call's headers are nearly all references to the connection's table (RFC 7541). The library's decoder keeps two maps of
// that table, which only an encoder needs, and each call's new timeout changes both. With checking every field again, that was a
// tenth of a front's CPU. So the table is kept here, with each field's class beside it. A fuzz test holds it to the library.

// class is what a field means for the form of its block.
type class uint8

// The first classes are the places in pseudoHeaders.
const (
	regular class = iota + 4
	contentLength
	unknownPseudo
	forbidden
)

var pseudoHeaders = [regular]string{":method", ":scheme", ":path", ":authority"}

// classed is a field and its class.
type classed struct {
	name, value string
	class       class
}

func classify(name, value string) classed {
	c, isPseudo := regular, strings.HasPrefix(name, ":")
	switch {
	case isPseudo:
		c = unknownPseudo
		if i := slices.Index(pseudoHeaders[:], name); i >= 0 && httpguts.ValidHeaderFieldValue(value) {
			c = class(i)
		}
	case !httpguts.ValidHeaderFieldValue(value):
		c = forbidden
	case name == "grpc-timeout": // which is new in every call
	case name == "content-length":
		c = contentLength
	case name == "connection", name == "keep-alive", name == "proxy-connection", name == "transfer-encoding", name == "upgrade",
		name == "te" && value != "trailers", !httpguts.ValidHeaderFieldName(name), name != strings.ToLower(name):
		c = forbidden
	}
	return classed{name, value, c}
}

// size is what the field counts for, in a table or a block.
func (f *classed) size() int {
	const overhead = 32
	return len(f.name) + len(f.value) + overhead
}

// staticTable is the library's, which it gives away one index at a time.
var staticTable = func() (table []classed) {
	for {
		fields, err := hpack.NewDecoder(0, nil).DecodeFull([]byte{0x80 | byte(len(table)+1)})
		if err != nil {
			return table
		}
		table = append(table, classify(fields[0].Name, fields[0].Value))
	}
}()

// headerTable decodes one connection's blocks.
type headerTable struct {
	entries    []classed // from first on, oldest first
	first      int
	size, most int
}

// decode adds the fields of a whole block to b, and reports whether it was valid. No name or value may be longer than longest.
func (t *headerTable) decode(encoded []byte, longest int, b *block) bool {
	in := hpackInput{rest: encoded, longest: longest}
	for begun := false; len(in.rest) > 0 && !in.failed; {
		switch first := in.rest[0]; {
		case first >= 0x80:
			if f := t.at(&in, in.number(7)); f != nil {
				b.add(f)
			}
		case first >= 0x40:
			f := t.literal(&in, 6)
			b.add(&f)
			t.insert(f)
		case first >= 0x20:
			t.most = in.number(5)
			in.failed = in.failed || t.most > tableBytes || (begun && t.size > 0)
			t.evict()
			continue
		default:
			b.add(new(t.literal(&in, 4)))
		}
		begun = true
	}
	return !in.failed
}

// at returns the field with that index, or fails the input.
func (t *headerTable) at(in *hpackInput, index int) *classed {
	switch age := index - len(staticTable); {
	case index > 0 && age <= 0:
		return &staticTable[index-1]
	case index > 0 && age <= len(t.entries)-t.first:
		return &t.entries[len(t.entries)-age]
	}
	in.failed = true
	return nil
}

// literal reads a field whose name's index has that many bits in its first byte.
func (t *headerTable) literal(in *hpackInput, bits uint) classed {
	var name string
	if index := in.number(bits); index == 0 {
		name = in.text()
	} else if f := t.at(in, index); f != nil {
		name = f.name
	}
	return classify(name, in.text())
}

func (t *headerTable) insert(f classed) {
	t.entries, t.size = append(t.entries, f), t.size+f.size()
	t.evict()
}

func (t *headerTable) evict() {
	for ; t.size > t.most; t.first++ {
		t.size -= t.entries[t.first].size()
		t.entries[t.first] = classed{}
	}
	if t.first > len(t.entries)/2 {
		t.entries, t.first = slices.Delete(t.entries, 0, t.first), 0
	}
}

// hpackInput is what is left of a block. Once it has failed, what it gives means nothing.
type hpackInput struct {
	rest    []byte
	longest int
	failed  bool
}

// number reads an integer that starts in the low bits of the next byte, which must be there.
func (in *hpackInput) number(bits uint) int {
	const lastShift = 21 // no index, length or size needs more
	full := 1<<bits - 1
	n := int(in.rest[0]) & full
	in.rest = in.rest[1:]
	for more, shift := n == full, 0; more; shift += 7 {
		if len(in.rest) == 0 || shift > lastShift {
			in.failed = true
			return 0
		}
		n, more, in.rest = n+int(in.rest[0]&0x7f)<<shift, in.rest[0] >= 0x80, in.rest[1:]
	}
	return n
}

func (in *hpackInput) text() (s string) {
	if len(in.rest) == 0 {
		in.failed = true
		return ""
	}
	compressed := in.rest[0] >= 0x80
	length := in.number(7)
	if length > min(len(in.rest), in.longest) {
		in.failed = true
		return ""
	}
	b := in.rest[:length]
	in.rest = in.rest[length:]
	if !compressed {
		return string(b)
	}
	s, ok := decodeHuffman(b)
	in.failed = in.failed || !ok || len(s) > in.longest
	return s
}
