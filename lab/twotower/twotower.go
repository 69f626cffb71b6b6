// Package twotower is the ranking model that simulated machines run: two hashed embeddings and their dot product.
//
// A score depends on every byte of its row and of its query's request bytes, so one that is lost, moved or overwritten
// on the way shows. All of it is integer arithmetic, and every score is exact in a float32. docs/model.md gives the formula.
package twotower

import (
	"encoding/binary"
	"math"

	"larkspur/internal/base/wire"
)

const (
	shopperSalt = 0x5348_4f50_5045_5253
	productSalt = 0x5052_4f44_5543_5453

	firstFactor, secondFactor = 0x9e37_79b9_7f4a_7c15, 0xd6e8_feb8_6659_fd93

	// An embedding has 8 entries: the low 7 bits of each byte of a hash, less centre.
	centre = 64
	scale  = 1.0 / (centre * centre)

	laneMask = 0x007f_007f_007f_007f
	laneBias = 0x8000_8000_8000_8000
)

func hash(x uint64) uint64 {
	x *= firstFactor
	x ^= x >> 32
	x *= secondFactor
	return x ^ x>>32
}

// Shopper is one shopper's embedding, laid out so that one multiplication sums four terms of a dot product.
//
// With a's four 16-bit lanes in order and b's reversed, the top lane of a×b is Σ aᵢbᵢ. No lane's sum reaches ±2¹⁵, so
// laneBias keeps every lane from borrowing from the next.
type Shopper struct {
	even, odd uint64
	entries   uint64 // the same in plain order, a signed byte each
	offset    int32  // undoes laneBias, and centres the product's entries
}

// NewShopper embeds a shopper.
func NewShopper(id uint64) Shopper {
	s, h := Shopper{offset: 2 << 15}, hash(id^shopperSalt)
	for lane := range 4 {
		even, odd := int64(h>>(16*lane)&0x7f)-centre, int64(h>>(16*lane+8)&0x7f)-centre
		s.even += uint64(even) << (48 - 16*lane)
		s.odd += uint64(odd) << (48 - 16*lane)
		s.entries |= uint64(byte(even))<<(16*lane) | uint64(byte(odd))<<(16*lane+8)
		s.offset += centre * int32(even+odd)
	}
	return s
}

// Score scores one product for the shopper.
func (s Shopper) Score(product uint64) float32 {
	h := hash(product ^ productSalt)
	dot := (h&laneMask*s.even+laneBias)>>48 + (h>>8&laneMask*s.odd+laneBias)>>48
	return float32(int32(dot)-s.offset) * scale
}

// Score scores one product without features, for a query without request bytes.
func Score(shopper, product uint64) float32 { return NewShopper(shopper).Score(product) }

// scoreNarrow is the common case, in a function of its own so that everything stays in registers.
//
//go:noinline
func (s Shopper) scoreNarrow(out, ids []byte) {
	ids = ids[:len(out)]
	for i := 0; i+4 <= len(out); i += 4 {
		score := s.Score(uint64(binary.LittleEndian.Uint32(ids[i : i+4 : i+4])))
		binary.LittleEndian.PutUint32(out[i:i+4:i+4], math.Float32bits(score))
	}
}

// Model is what a simulated machine declares, unless it was rented for another version.
var Model = wire.Model{Name: "two-tower", Version: "1"}
