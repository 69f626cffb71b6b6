package httploop

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"golang.org/x/net/http2"
)

// maxBlockFactor times Limits.HeaderBytes is the most that the frames of one block may take. A smaller excess ends only its stream.
const maxBlockFactor = 4

// block is a request's headers, or its trailers. A server decodes every one into the same block. HTTP/2's Framer could
// decode them, but would allocate a kilobyte for each, which was a third of a refusal's cost.
type block struct {
	fields []Field
	room   int // bytes; it is negative if fields have been left out
	form
}

// form is what the fields of an HTTP/2 block have shown so far.
type form struct {
	length      int64 // of the body, or -1
	seen, given uint8 // a bit for each of pseudoHeaders that has come, and for each that isn't empty
	hasPseudo   bool  // so it is no trailers
	hasRegular  bool
	malformed   bool
}

func (b *block) add(f *classed) {
	b.room -= f.size()
	if b.room < 0 {
		return
	}
	b.fields = append(b.fields, Field{Name: f.name, Value: f.value})
	switch f.class {
	case regular:
		b.hasRegular = true
	case contentLength:
		n, err := strconv.ParseUint(f.value, 10, 63)
		b.malformed = b.malformed || err != nil || b.length >= 0
		b.length, b.hasRegular = int64(n), true
	case forbidden:
		b.malformed = true
	case unknownPseudo:
		b.hasPseudo, b.malformed = true, true
	default:
		bit := uint8(1) << f.class
		b.malformed = b.malformed || b.hasRegular || b.seen&bit != 0
		b.hasPseudo, b.seen = true, b.seen|bit
		if f.value != "" {
			b.given |= bit
		}
	}
}

// readBlock decodes the block that a frame begins, which may wait for more frames.
func (h *http2Conn) readBlock(encoded []byte, ended bool) (*block, error) {
	limit := h.server.limits.HeaderBytes
	if !ended {
		encoded, h.due = slices.Clone(encoded), h.server.now+h.server.limits.Transfer
		defer func() { h.gathering, h.due = false, 0 }()
	}
	const frameHeaderBytes = 9
	for taken := len(encoded); !ended; {
		h.gathering = taken > lightBytes
		header, err := h.framer.ReadFrameHeader()
		if err != nil {
			return nil, errProtocol
		}
		frame, err := h.readWhole(header)
		next, ok := frame.(*http2.ContinuationFrame)
		if err != nil || !ok {
			return nil, errProtocol
		}
		taken += frameHeaderBytes + int(next.Length)
		if taken > maxBlockFactor*limit {
			return nil, errProtocol
		}
		encoded, ended = append(encoded, next.HeaderBlockFragment()...), next.HeadersEnded()
	}
	b := &h.server.block
	b.fields, b.room, b.form = b.fields[:0], limit, form{length: -1}
	if !h.table.decode(encoded, limit, b) {
		return nil, http2.ConnectionError(http2.ErrCodeCompression)
	}
	h.work += time.Duration(len(encoded)+limit-max(b.room, 0)) * headerByteWork
	return b, nil
}

// check reports whether the block is well formed, and returns the body's declared length, or -1.
func (b *block) check() (length int64, ok bool) {
	const needed = 0b111 // the first three pseudoHeaders
	return b.length, !b.malformed && (b.seen == 0 || b.given&needed == needed)
}

// indexed is a block of an answer whose fields were all in HPACK's tables. Until those change, the same fields have the same
// bytes. Nearly all answers repeat one of a few blocks, and this spares them the encoder's look-ups.
type indexed struct {
	fields  []Field
	encoded []byte
}

// maxIndexed covers an answer's headers and trailers, and the refusals of an overload.
const maxIndexed = 6

// encode returns an answer's headers or trailers, in a buffer that is valid until the server's next block.
func (h *http2Conn) encode(fields []Field) *bytes.Buffer {
	block := &h.server.head
	if last := len(fields) - 1; last >= 0 && fields[last].Sensitive {
		h.encode(fields[:last])
		block.Write(appendNeverIndexed(block.AvailableBuffer(), fields[last]))
		return block
	}
	block.Reset()
	for _, known := range h.indexed {
		if slices.Equal(fields, known.fields) {
			block.Write(known.encoded)
			return block
		}
	}
	for _, f := range fields {
		_ = h.encoder.WriteField(f) // a buffer takes everything
	}
	allInTables := block.Len() == len(fields) // any other field takes two bytes at least
	if !allInTables || len(h.indexed) == maxIndexed {
		h.forgetIndexed()
	}
	if allInTables {
		h.indexed = append(h.indexed, indexed{slices.Clone(fields), bytes.Clone(block.Bytes())})
	}
	return block
}

func (h *http2Conn) forgetIndexed() { h.indexed = h.indexed[:0] }

// appendNeverIndexed appends a field as a literal that changes no table (RFC 7541, 6.2.3). The encoder would search its tables
// and compress the text, which was a tenth of a refusal's cost.
func appendNeverIndexed(b []byte, f Field) []byte {
	const neverIndexed, longLength = 0x10, 0x7f
	b = append(b, neverIndexed)
	for _, text := range [...]string{f.Name, f.Value} {
		b = append(b, byte(min(len(text), longLength)))
		if len(text) >= longLength {
			b = binary.AppendUvarint(b, uint64(len(text)-longLength))
		}
		b = append(b, text...)
	}
	return b
}
