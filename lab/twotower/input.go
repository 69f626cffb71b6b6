package twotower

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/wire"
)

const scoreBytes = 4

// Input is a query, or a slice of one, wherever its bytes lie.
type Input struct {
	Shopper      uint64
	RequestBytes []byte
	Count        int
	Products     Column // little-endian IDs of 4 or 8 bytes
	Features     Column // in the datatype that the caller sent
}

// Column has Width bytes for each row. Each row's start Stride bytes after the last one's.
type Column struct {
	Data          []byte
	Width, Stride int
}

// Packed returns the column whose count rows fill data.
func Packed(data []byte, count int) Column {
	return Column{Data: data, Width: len(data) / count, Stride: len(data) / count}
}

func (c *Column) row(i int) []byte { return c.Data[i*c.Stride:][:c.Width] }

// AppendScores appends each row's score from a model version, as a little-endian float32. Every version but Model scores as
// if for another shopper, so a score shows which version gave it.
func (in *Input) AppendScores(m wire.Model, scores []byte) []byte {
	shopper := in.Shopper ^ digest(in.RequestBytes)
	if m.Name != Model.Name || m.Version != Model.Version {
		shopper ^= wire.Key(m.String())
	}
	size := scoreBytes * in.Count
	scores = slices.Grow(scores, size)[:len(scores)+size]
	out, s := scores[len(scores)-size:], NewShopper(shopper)
	if in.Features.Width == 0 && in.Products.Stride == 4 {
		done := s.scoreWide(out, in.Products.Data)
		s.scoreNarrow(out[done:], in.Products.Data[done:])
		return scores
	}
	for i := range in.Count {
		score := s.Score(in.product(i) ^ featureDigest(in.Features.row(i)))
		binary.LittleEndian.PutUint32(out[scoreBytes*i:], math.Float32bits(score))
	}
	return scores
}

func (in *Input) product(i int) uint64 {
	id := in.Products.row(i)
	if len(id) == 4 {
		return uint64(binary.LittleEndian.Uint32(id))
	}
	return binary.LittleEndian.Uint64(id)
}

// digest changes with the value and the place of every byte. It is 0 for no bytes, so that XORing it changes nothing.
func digest(b []byte) uint64 {
	if len(b) == 0 {
		return 0
	}
	return xxhash.Sum64(b)
}

// featureDigest is 0 for features that are all zero bytes too, so that a caller who sends them only as padding can still
// check its scores from the IDs. No drawn feature is zero, so a row that is wiped on its way still shows.
func featureDigest(features []byte) uint64 {
	if !slices.ContainsFunc(features, func(b byte) bool { return b != 0 }) {
		return 0
	}
	return digest(features)
}
