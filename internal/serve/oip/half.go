package oip

import (
	"math"
	"strconv"
	"strings"

	"larkspur/internal/base/tensor"
)

// half is a 16-bit floating-point format, by the bits in its fraction. Only JSON and comparisons need the values of such numbers.
type half int

var halves = map[Datatype]half{tensor.Float16: 10, tensor.BFloat16: 7}

const halfSign = 1 << 15

func (h half) bias() int        { return 1<<(14-h) - 1 }
func (h half) infinity() uint64 { return halfSign - 1<<h }

func (h half) value(bits uint64) (v float64) {
	switch magnitude := bits &^ halfSign; {
	case magnitude > h.infinity():
		return math.NaN()
	case magnitude == h.infinity():
		v = math.Inf(1)
	default:
		exponent := max(magnitude>>h, 1) // subnormal numbers share the lowest, and have no leading 1
		v = math.Ldexp(float64(magnitude-(exponent-1)<<h), int(exponent)-h.bias()-int(h))
	}
	if bits&halfSign != 0 {
		return -v
	}
	return v
}

// FloatAt returns element i of a floating-point tensor.
func FloatAt(t *Tensor, i int) float64 {
	if p, err := t.Precision(); err == nil {
		return p.Value(t.Raw[i*p.Bytes():])
	}
	return halves[t.Datatype].value(t.Bits(i, t.Datatype.Size()))
}

// parse rounds a JSON number to the nearest value. A finite one that is too large is an error.
func (h half) parse(word string) (bits uint64, err error) {
	bits, err = parseFloat(word, 8)
	if err != nil {
		return 0, err
	}
	v, sign := math.Abs(math.Float64frombits(bits)), bits>>48&halfSign
	switch {
	case math.IsNaN(v):
		return h.infinity() | 1<<(h-1), nil
	case math.IsInf(v, 0):
		return sign | h.infinity(), nil
	}
	exponent := max(math.Ilogb(v), 1-h.bias())
	steps := math.Ldexp(v, int(h)-exponent)
	if steps-math.Floor(steps) == 0.5 { // the number itself may be to either side of this tie
		const allDigits = 100 // of any tie
		steps += 0.5 * float64(strings.Compare(significant(word), significant(strconv.FormatFloat(v, 'e', allDigits, 64))))
	}
	bits = uint64(exponent+h.bias()-1)<<h + uint64(math.RoundToEven(steps))
	if bits >= h.infinity() {
		return 0, strconv.ErrRange
	}
	return sign | bits, nil
}

// significant returns a number's digits, which put numbers in order if no power of ten lies between them.
func significant(number string) string {
	if i := strings.IndexAny(number, "eE"); i >= 0 {
		number = number[:i]
	}
	return strings.Trim(strings.Replace(number, ".", "", 1), "-0")
}
