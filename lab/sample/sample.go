// Package sample makes up ranking queries. Every byte of a query follows from its ID, so a caller keeps nothing while the
// query is open, and draws it again to check the answer.
package sample

import (
	"crypto/subtle"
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
	q.Products = anyBytes.drawBytes(q.Products, id, idBytes*s.Products)
	q.Features = featureValues.drawBytes(q.Features, id^featureSalt, featureBytes*s.Products*s.Features)
	q.RequestBytes = anyBytes.drawBytes(q.RequestBytes, id^requestSalt, s.RequestBytes)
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

// drawBytes draws drawnBytes word by word, and derives the rest in chunks of up to chunkBytes.
const drawnBytes, chunkBytes = 128, 2 << 10

// pad is the random words that a kind of bytes is masked with. It is small enough to stay in a cache.
type pad struct {
	random, fixed uint64 // the bits of each word that are drawn, and those that are set
	words         []byte
}

// padPlaces is how many words a chunk's mask may start at. No two of so many chunks in a row have the same.
const padPlaces = 1024

var anyBytes, featureValues = newPad(^uint64(0), 0), newPad(featureRandomBits, featureFixedBits)

func newPad(random, fixed uint64) *pad {
	p := &pad{random, fixed, make([]byte, 8*padPlaces+chunkBytes)}
	drawWords(p.words, 0, random, 0)
	return p
}

func drawWords(out []byte, state, random, fixed uint64) {
	for ; len(out) >= 8; out = out[8:] {
		state += step
		binary.LittleEndian.PutUint64(out, Scramble(state)&random|fixed)
	}
}

// drawBytes returns size bytes. So that a generator's time goes into sending, it draws only the first few. Each later chunk is
// the start of the bytes so far, XORed with its own part of the pad. Every word is thus the query's own.
func (p *pad) drawBytes(buffer []byte, seed uint64, size int) []byte {
	rounded := (size + 7) &^ 7
	buffer = slices.Grow(buffer[:0], rounded)[:rounded]
	state := Scramble(seed)
	drawWords(buffer[:min(rounded, drawnBytes)], state, p.random, p.fixed)
	for at := drawnBytes; at < rounded; state++ {
		at += subtle.XORBytes(buffer[at:], buffer[:min(at, chunkBytes, rounded-at)], p.words[8*(state%padPlaces):])
	}
	return buffer[:size]
}
