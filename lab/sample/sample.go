// Package sample makes up ranking queries. Every byte of a query follows from its ID, so a caller keeps nothing while the
// query is open, and draws it again to check the answer.
package sample

import (
	"encoding/binary"
	"slices"

	"larkspur/internal/base/wire"
	"larkspur/lab/twotower"
)

// Shape is the size of a query.
type Shape struct {
	Products     int
	Features     int // of each product
	RequestBytes int
}

// Query holds what Draw drew. Numbers are little-endian.
type Query struct {
	Shape        Shape
	Products     []byte // a 32-bit ID for each product
	Features     []byte // FP32 values, product after product
	RequestBytes []byte
}

const (
	idBytes, featureBytes = 4, 4

	step = 0x9e37_79b9_7f4a_7c15

	// A feature has a random sign and mantissa, and a size from 1/128 to 2. A NaN or an infinity couldn't travel as JSON.
	// Each constant covers two features.
	featureRandomBits = 0x83ff_ffff_83ff_ffff
	featureFixedBits  = 0x3c00_0000_3c00_0000

	featureSalt, requestSalt = 0x4645_4154_5552_4553, 0x5245_5155_4553_5453
)

// Draw makes q the query with that ID. It reuses q's memory.
func (q *Query) Draw(id uint64, s Shape) {
	q.Shape = s
	q.Products = drawProducts(q.Products, id, s.Products)
	q.Features = drawBytes(q.Features, id^featureSalt, featureBytes*s.Products*s.Features, featureRandomBits, featureFixedBits)
	q.RequestBytes = drawBytes(q.RequestBytes, id^requestSalt, s.RequestBytes, ^uint64(0), 0)
}

// Take makes q the query that has those of another's products, in that order. It reuses q's memory.
func (q *Query) Take(from *Query, places []uint16) {
	q.Shape, q.RequestBytes, q.Products, q.Features = from.Shape, from.RequestBytes, q.Products[:0], q.Features[:0]
	q.Shape.Products = len(places)
	width := featureBytes * q.Shape.Features
	for _, place := range places {
		q.Products = binary.LittleEndian.AppendUint32(q.Products, binary.LittleEndian.Uint32(from.Products[idBytes*int(place):]))
		if width > 0 {
			q.Features = append(q.Features, from.Features[width*int(place):][:width]...)
		}
	}
}

// AppendScores appends the scores that a simulated model version owes the query. It reads the drawn bytes themselves, so
// a fault in the code that lays rows out can't hide by spoiling both sides alike.
func (q *Query) AppendScores(m wire.Model, scores []byte, shopper uint64) []byte {
	count := q.Shape.Products
	in := twotower.Input{
		Shopper: shopper, RequestBytes: q.RequestBytes, Count: count,
		Products: twotower.Packed(q.Products, count), Features: twotower.Packed(q.Features, count),
	}
	return in.AppendScores(m, scores)
}

// Scramble is SplitMix64's output function. It is one to one, so distinct inputs give distinct query IDs.
func Scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func drawProducts(buffer []byte, id uint64, count int) []byte {
	buffer = slices.Grow(buffer[:0], idBytes*count+idBytes)[:idBytes*count+idBytes]
	for b := buffer; len(b) >= 8; b = b[8:] {
		id += step
		binary.LittleEndian.PutUint64(b, Scramble(id))
	}
	return buffer[:idBytes*count]
}

// drawBytes returns size bytes, in words whose random bits are drawn and whose fixed bits are set. So that a generator's
// time goes into sending, it draws one word for each block, and XORs that with the query's own word for each place in a block.
func drawBytes(buffer []byte, seed uint64, size int, random, fixed uint64) []byte {
	const block = 32
	if size == 0 {
		return buffer[:0]
	}
	rounded := (size + block - 1) / block * block
	buffer = slices.Grow(buffer[:0], rounded)[:rounded]
	state := Scramble(seed)
	second, third, fourth := Scramble(state-1)&random, Scramble(state-2)&random, Scramble(state-3)&random
	for b := buffer; len(b) >= block; b = b[block:] {
		state += step
		word := Scramble(state)&random | fixed
		binary.LittleEndian.PutUint64(b, word)
		binary.LittleEndian.PutUint64(b[8:], word^second)
		binary.LittleEndian.PutUint64(b[16:], word^third)
		binary.LittleEndian.PutUint64(b[24:], word^fourth)
	}
	return buffer[:size]
}
