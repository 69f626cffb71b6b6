package tensor

import (
	"math"

	"larkspur/internal/base/wire"
)

// Flaw is a way in which a model's floating-point outputs aren't finite. They are told apart because a model may have one on
// purpose, as when it masks some products with minus infinity, and its next version may then have another by mistake.
type Flaw int

// The flaws.
const (
	HasNaN Flaw = iota
	HasInfinity
	HasMinusInfinity
	NoneFinite // some output has no finite value at all
	NumFlaws
)

func (f Flaw) String() string {
	return [NumFlaws]string{"NaN", "infinity", "minus infinity", "an output with no finite value"}[f]
}

// Flaws is a set of flaws.
type Flaws uint8

// Has reports whether the set has a flaw.
func (s Flaws) Has(f Flaw) bool { return s&(1<<f) != 0 }

// Census is what a scan of some floating-point outputs has found.
type Census struct {
	Flaws
	// Values counts all their values, and Flawed those with each flaw.
	Values int
	Flawed [NumFlaws]int
}

// FlawsOfScores returns the flaws of a ranking query's scores.
func FlawsOfScores(p wire.Precision, scores []byte) (found Census) {
	if p == wire.FP64 {
		found.scan(Float64, scores)
	} else {
		found.scan(Float32, scores)
	}
	return found
}

// FlawsOfOutputs returns the flaws of the outputs in a table with that many rows.
func FlawsOfOutputs(table wire.Table, rows int) (found Census) {
	for c := range table.Columns(rows) {
		if len(c.Label) > 0 && c.Label[0] > 0 && int(c.Label[0]) <= len(Datatypes) { // the other columns hold parameters
			found.scan(Datatypes[c.Label[0]-1], c.Data)
		}
	}
	return found
}

// exponentMask has the bits of an element's exponent, which are all set in NaN and the infinities. It is 0 unless the datatype
// is a floating-point one.
func (d Datatype) exponentMask() uint64 {
	switch d {
	case Float16:
		return 0x7c00
	case BFloat16:
		return 0x7f80
	case Float32:
		return 0x7f80_0000
	case Float64:
		return 0x7ff0_0000_0000_0000
	default:
		return 0
	}
}

// note counts some values with a flaw.
func (c *Census) note(f Flaw, values int) {
	c.Flaws |= 1 << f
	c.Flawed[f] += values
}

// scan adds one output, whose elements are little-endian.
func (c *Census) scan(d Datatype, raw []byte) {
	exponent, size := d.exponentMask(), d.Size()
	if exponent == 0 || len(raw) < size {
		return
	}
	c.Values += len(raw) / size
	sign := uint64(1) << (8*size - 1)
	rest := skipFinite(raw, exponent, sign)
	anyFinite := len(rest) < len(raw)
	for ; len(rest) >= size; rest = rest[size:] {
		var element [8]byte
		copy(element[:], rest[:size])
		switch bits := le.Uint64(element[:]); {
		case bits&exponent != exponent:
			anyFinite = true
		case bits == exponent:
			c.note(HasInfinity, 1)
		case bits == exponent|sign:
			c.note(HasMinusInfinity, 1)
		default:
			c.note(HasNaN, 1)
		}
	}
	if !anyFinite {
		c.note(NoneFinite, len(raw)/size)
	}
}

// skipFinite returns raw from the first block of 32 bytes that has an element which isn't finite, or else its last partial block.
//
// It tests 8 bytes at a time. Adding 1 to an exponent carries into the sign's place only if all its bits are set.
func skipFinite(raw []byte, exponent, sign uint64) []byte {
	each := math.MaxUint64 / (sign<<1 - 1) // a 1 in the lowest bit of each element
	exponents, ones, signs := each*exponent, each*(exponent&-exponent), each*sign
	for ; len(raw) >= 32; raw = raw[32:] {
		a, b := le.Uint64(raw)&exponents+ones, le.Uint64(raw[8:])&exponents+ones
		c, d := le.Uint64(raw[16:])&exponents+ones, le.Uint64(raw[24:])&exponents+ones
		if (a|b|c|d)&signs != 0 {
			break
		}
	}
	return raw
}
