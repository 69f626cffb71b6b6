package retry

import (
	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/wire"
)

// Content is what a model gets of a query. Its bytes are read only while a Crashes has a reason to.
type Content struct {
	Rows *wire.Rows
	Salt uint64 // whatever else tells two queries apart, such as the shopper and the model
}

const (
	// A content's key begins with its glimpse: 16 bits from the two ends of each of its runs of bytes, however long.
	glimpseShift, glimpseBytes = 48, 32
	odd                        = 0x9e3779b97f4a7c15
)

func (c Content) glimpse() uint16 {
	sum := c.Salt * odd
	for run := range c.Rows.Runs() {
		n := min(len(run), glimpseBytes)
		sum = (sum + uint64(len(run)) ^ xxhash.Sum64(run[:n])) * odd
		sum = (sum ^ xxhash.Sum64(run[len(run)-n:])) * odd
	}
	return glimpseOf(sum)
}

func (c Content) key() uint64 {
	sum := c.Salt
	for run := range c.Rows.Runs() {
		sum = (sum ^ xxhash.Sum64(run)) * odd
	}
	return uint64(c.glimpse())<<glimpseShift | sum>>(64-glimpseShift)
}

func glimpseOf(key uint64) uint16 { return uint16(key >> glimpseShift) }
