package retry

import "github.com/cespare/xxhash/v2"

// Content is what a model gets of a query. Its bytes are read only while a Crashes has a reason to.
type Content struct {
	Rows []byte
	Salt uint64 // whatever else tells two queries apart, such as the shopper and the model
}

const (
	// A content's key begins with its glimpse: 16 bits that take the same short time for a content of any size.
	glimpseShift, glimpseBytes = 48, 32
	odd                        = 0x9e3779b97f4a7c15
)

func (c Content) glimpse() uint16 {
	n := min(len(c.Rows), glimpseBytes)
	sum := (c.Salt + uint64(len(c.Rows))) * odd
	sum = (sum ^ xxhash.Sum64(c.Rows[:n])) * odd
	sum = (sum ^ xxhash.Sum64(c.Rows[len(c.Rows)-n:])) * odd
	return glimpseOf(sum)
}

func (c Content) key() uint64 {
	return uint64(c.glimpse())<<glimpseShift | (xxhash.Sum64(c.Rows)^c.Salt)*odd>>(64-glimpseShift)
}

func glimpseOf(key uint64) uint16 { return uint16(key >> glimpseShift) }
