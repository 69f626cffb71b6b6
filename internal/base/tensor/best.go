package tensor

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// Positions is the name of the output that says where an answer's rows were in the query's list.
const Positions = "positions"

// AsSent returns a query of so many products for a pipeline, whose dispatcher finds each stage's inputs among these.
func AsSent(products int, inputs []Tensor, outputs []string, o Options) (Part, error) {
	p := Part{Rows: products, Inputs: inputs, ByRow: make([]bool, len(inputs)), Outputs: outputs}
	return p, cmp.Or(new(Signature).Check(inputs, outputs), p.SetOptions(o))
}

// Selector finds the best of some scores. It keeps its memory from one call to the next.
//
// A comparison of two scores is a branch that no CPU can predict, so it makes few. It drops most rows by a bound from a sample, and
// deals the rest into buckets by value.
type Selector struct {
	keys        []uint64 // by index. The higher a score, the lower its key.
	positions   []uint16
	best, dealt []uint16
}

// Best returns the indexes of the k highest scores, the highest first. The result lasts until the next call.
// NaN is lower than every number, and the two zeros are equal. Of equal scores the one with the lower position comes first,
// or if there are no positions, the one with the lower index. There must be under 65,536 scores, of a datatype other than Bytes.
func (s *Selector) Best(scores *Tensor, positions []uint16, k int) []uint16 {
	s.keys, s.positions = scores.appendKeys(s.keys[:0]), positions
	n := len(s.keys)
	s.best, s.dealt, k = slices.Grow(s.best[:0], n)[:n], slices.Grow(s.dealt[:0], n)[:n], min(k, n)
	rows := s.within(s.likelyBound(k))
	if len(rows) < k {
		rows = s.within(math.MaxUint64)
	}
	s.order(rows, k)
	return rows[:k]
}

// likelyBound returns a key that at least k others are nearly always within, and not many more.
func (s *Selector) likelyBound(k int) uint64 {
	const samples, deviations = 48, 2
	n := len(s.keys)
	if n < 4*max(k, samples) {
		return math.MaxUint64
	}
	for i := range samples {
		s.best[i] = uint16(i * n / samples)
	}
	expected := float64(k) * samples / float64(n)
	rank := int(expected + deviations*math.Sqrt(expected) + 1)
	s.order(s.best[:samples], rank+1)
	return s.keys[s.best[rank]]
}

// within returns the rows whose keys are at most the bound, in the order of their indexes.
func (s *Selector) within(bound uint64) []uint16 {
	rows, kept := s.best, uint64(0)
	for i, key := range s.keys {
		rows[kept] = uint16(i)
		_, beyond := bits.Sub64(bound, key, 0)
		kept += 1 - beyond
	}
	return rows[:kept]
}

// order puts the best k of some rows first, in their order. It is a radix sort from the highest bit in which their keys differ.
func (s *Selector) order(rows []uint16, k int) {
	const fewest, mostBits = 12, 8
	if len(rows) <= fewest {
		s.insert(rows)
		return
	}
	keys, lowest, highest := s.keys, uint64(math.MaxUint64), uint64(0)
	for _, row := range rows {
		lowest, highest = min(lowest, keys[row]), max(highest, keys[row])
	}
	if lowest == highest {
		slices.SortFunc(rows, func(a, b uint16) int { return cmp.Compare(s.position(a), s.position(b)) })
		return
	}
	shift := uint(max(0, bits.Len64(highest-lowest)-min(mostBits, bits.Len(uint(len(rows)))+1)))
	var ends [1 << mostBits]uint16
	for _, row := range rows {
		ends[uint8((keys[row]-lowest)>>shift)]++
	}
	buckets, start := ends[:(highest-lowest)>>shift+1], uint16(0)
	for i, count := range buckets {
		buckets[i], start = start, start+count
	}
	for _, row := range rows {
		end := &ends[uint8((keys[row]-lowest)>>shift)]
		s.dealt[*end] = row
		*end++
	}
	copy(rows, s.dealt)
	from := 0
	for _, end := range buckets {
		if from >= k {
			break
		} else if int(end)-from > fewest {
			s.order(rows[from:end], int(end)-from)
		}
		from = int(end)
	}
	s.insert(rows[:from]) // each row is now within a few places of its own
}

// insert is an insertion sort.
func (s *Selector) insert(rows []uint16) {
	keys := s.keys
	for i := 1; i < len(rows); i++ {
		row, key, j := rows[i], keys[rows[i]], i
		for ; j > 0 && keys[rows[j-1]] >= key; j-- {
			if keys[rows[j-1]] == key && s.position(rows[j-1]) < s.position(row) {
				break
			}
			rows[j] = rows[j-1]
		}
		rows[j] = row
	}
}

func (s *Selector) position(row uint16) uint16 {
	if s.positions == nil {
		return row
	}
	return s.positions[row]
}

// appendKeys appends an integer for each element. The higher the element, the lower its key.
func (t *Tensor) appendKeys(keys []uint64) []uint64 {
	size := t.Datatype.Size()
	n, unused := len(t.Raw)/size, uint64(64-8*size)
	keys = slices.Grow(keys, n)[:n]
	switch infinity := t.Datatype.exponentMask() << unused; {
	case t.Datatype == Float32: // the usual case, in half the time
		for i, raw := 0, t.Raw; i < len(keys) && len(raw) >= 4; i, raw = i+1, raw[4:] {
			keys[i] = floatKey(uint64(le.Uint32(raw))<<32, infinity)
		}
	case t.Datatype.Float():
		for i := range keys {
			keys[i] = floatKey(t.Bits(i, size)<<unused, infinity)
		}
	default:
		flip := uint64(math.MaxUint64)
		if t.Datatype.Signed() {
			flip &^= signBit
		}
		for i := range keys {
			keys[i] = t.Bits(i, size)<<unused ^ flip
		}
	}
	return keys
}

const signBit = 1 << 63

// floatKey takes the bits of a floating-point number, and of infinity, both moved to the top.
func floatKey(v, infinity uint64) uint64 {
	magnitude, negative := v&^signBit, uint64(int64(v)>>63)
	if magnitude > infinity {
		return math.MaxUint64
	}
	return signBit - ((magnitude ^ negative) - negative) // which is signBit + magnitude for a negative number
}

// Take returns a tensor with those of the rows, in that order, whose elements it appends to the buffer.
func (t *Tensor) Take(buffer []byte, rows []uint16) Tensor {
	if t.Datatype != Bytes || t.Len() == 0 {
		return t.withRows(len(rows), TakeRows(buffer, t.Raw, len(t.Raw)/t.Rows(), rows))
	}
	lengths, starts := t.Column(true).Lengths, make([]int, t.Rows()+1)
	for i := range t.Rows() {
		starts[i+1] = starts[i] + int(le.Uint32(lengths[4*i:]))
	}
	for _, row := range rows {
		buffer = append(buffer, t.Raw[starts[row]:starts[row+1]]...)
	}
	return t.withRows(len(rows), buffer)
}

// TakeRows appends those of the rows of raw, each of which has so many bytes.
func TakeRows(buffer, raw []byte, width int, rows []uint16) []byte {
	buffer = slices.Grow(buffer, width*len(rows))
	for _, row := range rows {
		if width == 4 { // IDs and scores, in a third of the time
			buffer = le.AppendUint32(buffer, le.Uint32(raw[4*int(row):]))
		} else {
			buffer = append(buffer, raw[width*int(row):][:width]...)
		}
	}
	return buffer
}

// Number returns an element of any datatype but Bytes. An integer of over 53 bits is rounded.
func (t *Tensor) Number(i int) float64 {
	size := t.Datatype.Size()
	b, unused := t.Bits(i, size), 64-8*size
	switch {
	case t.Datatype == Float64:
		return math.Float64frombits(b)
	case t.Datatype == Float32 || t.Datatype == BFloat16:
		return float64(math.Float32frombits(uint32(b << unused >> 32)))
	case t.Datatype == Float16:
		return halfValue(b)
	case t.Datatype.Signed():
		return float64(int64(b<<unused) >> unused)
	}
	return float64(b)
}

func halfValue(b uint64) float64 {
	exponent, fraction, sign := int(b>>10&0x1f), float64(b&0x3ff), 1-2*float64(b>>15)
	switch {
	case exponent == 0:
		return sign * math.Ldexp(fraction, -24)
	case exponent < 0x1f:
		return sign * math.Ldexp(1024+fraction, exponent-25)
	case fraction == 0:
		return math.Inf(int(sign))
	}
	return math.NaN()
}
