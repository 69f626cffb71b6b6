package oip

import "math/bits"

// A JSON query is mostly decimal digits, in runs whose lengths no branch predictor can guess. So they are read and written
// eight at a time, as the bytes of one little-endian word.

const (
	everyByte  = 0x0101010101010101
	asciiZeros = '0' * everyByte
	// safeDigits can't overflow 64 bits.
	safeDigits = 19
)

var powersOfTen = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19}

// nextDigits returns the values of the text's next eight bytes from i as digits, and how many of the first are digits.
func nextDigits(text []byte, i int) (values uint64, n int) {
	if i+8 <= len(text) {
		values = le.Uint64(text[i:])
	} else {
		for k, c := range text[i:] {
			values |= uint64(c) << (8 * k)
		}
	}
	values ^= asciiZeros
	overNine := (values | (values + (0x80-10)*everyByte)) & (0x80 * everyByte) // a carry spoils only the bytes after one
	return values, bits.TrailingZeros64(overNine) / 8
}

// digits returns where the run of digits that starts at i ends.
func digits(text []byte, i int) int {
	for {
		_, n := nextDigits(text, i)
		if n < 8 {
			return i + n
		}
		i += 8
	}
}

// readDigits is digits, with the run's value. That is right for up to safeDigits of them.
func readDigits(text []byte, i int) (value uint64, end int) {
	for {
		v, n := nextDigits(text, i)
		v <<= 64 - 8*uint(n)
		v = (10*v + v>>8) & 0x00ff00ff00ff00ff
		v = (100*v + v>>16) & 0x0000ffff0000ffff
		value = value*powersOfTen[n] + (10000*v+v>>32)&0xffffffff
		if n < 8 {
			return value, i + n
		}
		i += 8
	}
}

// spread returns the eight digits of a number under 1e8, as values from 0 to 9.
func spread(v uint64) uint64 {
	v = v/1e4 | v%1e4<<32
	high := v * 10486 >> 20 & 0x0000007f0000007f // each half over 100
	v = high | (v-100*high)<<16
	high = v * 103 >> 10 & 0x000f000f000f000f // each quarter over 10
	return high | (v-10*high)<<8
}

// appendWhole is strconv.AppendUint.
func appendWhole(b []byte, v uint64) []byte {
	if v >= 1e8 {
		return le.AppendUint64(appendWhole(b, v/1e8), spread(v%1e8)|asciiZeros)
	}
	values := spread(v)
	zeros := min(bits.TrailingZeros64(values)/8, 7)
	return le.AppendUint64(b, (values|asciiZeros)>>(8*zeros))[:len(b)+8-zeros]
}

// appendFraction appends the decimal places of v/1e19, which is over 0 and under 1, without trailing zeros.
func appendFraction(b []byte, v uint64) []byte {
	first, second, third := spread(v/1e11), spread(v/1e3%1e8), spread(v%1e3*1e5)
	n := 8 - bits.LeadingZeros64(first)/8
	if longer := 16 - bits.LeadingZeros64(second)/8; second != 0 {
		n = longer
	}
	if longer := 24 - bits.LeadingZeros64(third)/8; third != 0 {
		n = longer
	}
	return le.AppendUint64(le.AppendUint64(le.AppendUint64(b, first|asciiZeros), second|asciiZeros), third|asciiZeros)[:len(b)+n]
}
