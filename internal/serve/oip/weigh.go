package oip

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	pb "larkspur/internal/serve/oip/inference"
)

// Decoded, a request can take a hundred times its own size: an empty tensor is two bytes on the wire. To weigh a
// request is to count its parts without allocating, so that a server can find room for it, or refuse it, first.
const (
	// maxNumbers is the tensor elements of the largest query: FP32 features up to the limit on bytes, and the IDs.
	maxNumbers = wire.MaxRowBytes/4 + 2*wire.MaxProducts
	// maxStrings bounds the elements of typed BYTES contents, at 64 for each product of the largest query.
	maxStrings = 64 * wire.MaxProducts
	// maxFields bounds all other parts: names, tensors, parameters. A query has about 20, and tensor.MaxTensors fit.
	maxFields = 4096
	// maxJSONDepth leaves room for the data of a tensor with tensor.MaxRank dimensions, which starts at depth 4.
	maxJSONDepth = 32

	// A number is held three times, in up to 8 bytes: decoded, as a tensor's raw bytes, and as the query's own.
	bytesPerNumber = 3 * 8
	// bytesPerString is an element of typed BYTES contents: a slice in a list that has just grown, and its length.
	bytesPerString = 64
	// bytesPerField is the largest struct or map entry that a field becomes, in a list that has just doubled.
	bytesPerField = 256
	// Text and raw tensors are copied up to three times too.
	copiesOfText = 3
)

// parts counts what a request holds.
type parts struct {
	numbers, strings, fields int
	text                     int // bytes of strings and raw tensors
	// recopied counts the numbers before each packed run. The decoder copies a list whenever a run is added to it, so
	// many runs take quadratic time.
	recopied int
}

func (p *parts) check() error {
	switch {
	case p.numbers > maxNumbers:
		return fmt.Errorf("a request may hold %d numbers, and this one holds more", maxNumbers)
	case p.strings > maxStrings:
		return fmt.Errorf("a request's typed contents may hold %d strings, and these hold more; send them raw", maxStrings)
	case p.fields > maxFields:
		return fmt.Errorf("a request may hold %d fields beside its tensors' data, and this one holds more", maxFields)
	case p.recopied > tensor.MaxRank*maxNumbers:
		return fmt.Errorf("the request's %d numbers come in too many pieces; send each tensor's contents in one", p.numbers)
	}
	return nil
}

func (p *parts) weight() int64 {
	return int64(p.numbers*bytesPerNumber + p.strings*bytesPerString + p.fields*bytesPerField + p.text*copiesOfText)
}

// layout is what weighing needs to know of a message's type. Asking its descriptor took a twentieth of a streamed query's CPU.
type layout struct {
	name   protoreflect.Name
	fields [16]struct { // by number
		numbers protoreflect.Kind // of a list of numbers, or 0
		strings bool
		message *layout
	}
}

// newLayout recurses only as deep as the protocol's messages nest, and none of them holds its own type.
func newLayout(d protoreflect.MessageDescriptor) *layout {
	l := &layout{name: d.Name()}
	for i := range d.Fields().Len() {
		f := d.Fields().Get(i)
		switch to := &l.fields[f.Number()]; {
		case f.Kind() == protoreflect.MessageKind:
			to.message = newLayout(f.Message())
		case f.IsList() && f.Kind() != protoreflect.BytesKind:
			to.numbers = f.Kind()
		default:
			to.strings = f.Name() == "bytes_contents"
		}
	}
	return l
}

var requestLayout = newLayout((*pb.ModelInferRequest)(nil).ProtoReflect().Descriptor())

// WeighProto returns the bytes that an encoded ModelInferRequest may take on its way to being a query, beside its own.
// It fails if the message is malformed, or has more parts than any query.
func WeighProto(message []byte) (int64, error) {
	var p parts
	err := p.addMessage(message, requestLayout)
	return p.weight(), err
}

func (p *parts) addMessage(b []byte, l *layout) error {
	for next := (field{}); len(b) > 0; {
		if !next.cut(&b) {
			return fmt.Errorf("the message is not a valid %s", l.name)
		}
		f, value := &l.fields[0], next.bytes // no field has that number
		if int(next.number) < len(l.fields) {
			f = &l.fields[next.number]
		}
		switch {
		case f.numbers != 0 && next.wireType == protowire.BytesType:
			p.fields, p.recopied = p.fields+1, p.recopied+p.numbers
			p.numbers += countPacked(value, f.numbers)
		case f.numbers != 0:
			p.numbers++
		case f.strings:
			p.strings, p.text = p.strings+1, p.text+len(value)
		case f.message != nil:
			p.fields++
			if err := p.addMessage(value, f.message); err != nil {
				return err
			}
		default:
			p.fields, p.text = p.fields+1, p.text+len(value)
		}
		if err := p.check(); err != nil {
			return err
		}
	}
	return nil
}

func countPacked(run []byte, kind protoreflect.Kind) (n int) {
	switch kind {
	case protoreflect.FloatKind:
		return len(run) / 4
	case protoreflect.DoubleKind:
		return len(run) / 8
	default:
		for _, c := range run {
			n += int(^c >> 7) // a varint's last byte has its top bit clear
		}
		return n
	}
}

// WeighJSON is WeighProto for the body of a REST request, with that value of LengthHeader. It leaves other faults of syntax to ReadRequest.
func WeighJSON(length string, body []byte) (int64, error) {
	p := parts{text: len(body)}
	body = JSONPart(length, body)
	var open [maxJSONDepth]byte // the brackets around this place
	var lastString []byte
	depth, count := 0, &p.fields
	mayBeFlat := true    // one failed try at most, which keeps the time linear
	const tensor = "{[{" // an object in one of the request's lists
	for i := 0; i < len(body); i++ {
		switch c := body[i]; c {
		case ',':
			*count++
		case '"':
			start := i + 1
			i = endOfString(body, i)
			lastString = body[start:min(i, len(body))]
		case '[', '{':
			if depth == maxJSONDepth {
				return 0, fmt.Errorf("the body is nested more than %d deep", maxJSONDepth)
			}
			if c == '[' && string(open[:depth]) == tensor && bytes.EqualFold(lastString, []byte("data")) {
				count = &p.numbers
				p.numbers++
				// A flat list of numbers is counted without a look at each byte.
				if mayBeFlat {
					flat, _, _ := bytes.Cut(body[i+1:], []byte("]"))
					mayBeFlat = !containsAny(flat, `"[{}`)
					if mayBeFlat {
						p.numbers += bytes.Count(flat, []byte(","))
						i += len(flat)
					}
				}
			} else if count == &p.fields {
				p.fields++
			}
			open[depth] = c
			depth++
		case ']', '}':
			depth = max(depth-1, 0)
			if depth <= len(tensor) {
				count = &p.fields
			}
		}
	}
	return p.weight(), p.check()
}

// containsAny is bytes.ContainsAny, which is slower for a few bytes in a long text.
func containsAny(text []byte, set string) bool {
	return slices.ContainsFunc([]byte(set), func(c byte) bool { return bytes.IndexByte(text, c) >= 0 })
}
