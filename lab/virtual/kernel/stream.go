package kernel

import (
	"encoding/binary"
	"slices"
)

// stream is a queue of a connection's bytes. It stores a run of zeros as a count, because most of a simulated query is zeros, and
// copying them from buffer to buffer would take much of a simulation's time.
//
// It is a list of records, and segments carry them as they are:
//
//	literal bytes (4) | zeros that follow them (4) | calls that begin in it (4) | the literal bytes
type stream struct {
	buffer []byte
	head   int // of the first record
	last   int // of the last, if open is set
	open   bool
	size   int // in bytes of the connection
}

const (
	recordHeader = 12
	// maxRecord is a packet's size on loopback. A send buffer or a read may go over its size by as much.
	maxRecord = 64 << 10
)

// zeros is never written. It is as large as a request may be.
var zeros [32 << 20]byte

// Zeros returns bytes that cost next to nothing to send, nor does any slice of them. They must not be changed.
func Zeros(count int) []byte { return zeros[:count] }

// IsZeros reports whether b is from Zeros.
func IsZeros(b []byte) bool { return cap(b) > 0 && &b[:cap(b)][cap(b)-1] == &zeros[len(zeros)-1] }

type record []byte

func (r record) field(i int) int    { return int(binary.LittleEndian.Uint32(r[4*i:])) }
func (r record) add(i, n int)       { binary.LittleEndian.PutUint32(r[4*i:], uint32(r.field(i)+n)) }
func (r record) literal() []byte    { return r[recordHeader:][:r.field(literalField)] }
func (r record) size() int          { return r.field(literalField) + r.field(zerosField) }
func (r record) encodedLength() int { return recordHeader + r.field(literalField) }

const literalField, zerosField, callsField = 0, 1, 2

// tail returns the record that more bytes can be added to. Literal bytes can't follow zeros.
func (s *stream) tail(forLiteral bool) record {
	if s.open {
		if r := record(s.buffer[s.last:]); r.size() < maxRecord && (!forLiteral || r.field(zerosField) == 0) {
			return r
		}
	}
	s.last, s.open = len(s.buffer), true
	s.buffer = append(s.buffer, make([]byte, recordHeader)...)
	return s.buffer[s.last:]
}

func (s *stream) write(b []byte) {
	for s.size += len(b); len(b) > 0; {
		r := s.tail(true)
		n := min(len(b), maxRecord-r.size())
		r.add(literalField, n)
		s.buffer, b = append(s.buffer, b[:n]...), b[n:]
	}
}

func (s *stream) writeZeros(count int) {
	for s.size += count; count > 0; {
		r := s.tail(false)
		n := min(count, maxRecord-r.size())
		r.add(zerosField, n)
		count -= n
	}
}

// append adds records that stand for that many bytes.
func (s *stream) append(records []byte, size int) {
	s.buffer, s.open, s.size = append(s.buffer, records...), false, s.size+size
}

// take removes records until they stand for at least that many bytes, or none is left. They are valid until the stream's next use.
func (s *stream) take(bytes int) (records []byte, size int) {
	if s.head > len(s.buffer)/2 {
		s.buffer, s.last, s.head = slices.Delete(s.buffer, 0, s.head), s.last-s.head, 0
	}
	start := s.head
	for s.head < len(s.buffer) && size < bytes {
		r := record(s.buffer[s.head:])
		s.head, size = s.head+r.encodedLength(), size+r.size()
	}
	records, s.size = s.buffer[start:s.head], s.size-size
	if s.head == len(s.buffer) {
		s.clear()
	}
	return records, size
}

// takeExactly is take that never goes over. A record that doesn't fit is split, if it is the first.
func (s *stream) takeExactly(bytes int) (records []byte, size int) {
	if s.size <= bytes || bytes <= 0 {
		return s.take(bytes)
	}
	fits := 0
	for r := record(s.buffer[s.head:]); fits+r.size() <= bytes; r = r[r.encodedLength():] {
		fits += r.size()
	}
	if fits > 0 {
		return s.take(fits)
	}
	first, _ := s.take(1)
	data, calls := expand(nil, first)
	var split stream
	split.tail(true).add(callsField, calls)
	split.write(data[:bytes])
	split.open = false
	split.write(data[bytes:])
	split.append(s.buffer[s.head:], s.size)
	*s = split
	return s.take(bytes)
}

func (s *stream) clear() { *s = stream{buffer: s.buffer[:0]} }

// expand appends the bytes that records stand for, and counts their calls.
func expand(to, records []byte) (_ []byte, calls int) {
	for len(records) > 0 {
		r := record(records)
		to = append(append(to, r.literal()...), make([]byte, r.field(zerosField))...)
		records, calls = records[r.encodedLength():], calls+r.field(callsField)
	}
	return to, calls
}
