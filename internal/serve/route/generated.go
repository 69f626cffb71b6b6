package route

import (
	"math/rand/v2"
	"strings"
)

// A generated ID is randomChars of base 32 and then generatedSuffix. No caller may send an ID of that form, so a
// generated ID has one attempt, and needs no registrar.
const (
	randomChars     = 26
	generatedSuffix = ".generated"
)

// FreshID returns an ID that no other query has. The query that gets it must be marked Generated.
// Its 130 bits come from the runtime's ChaCha8, which the operating system seeds.
func FreshID() string {
	const alphabet, charBits, charsPerDraw = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567", 5, 12
	var id [randomChars + len(generatedSuffix)]byte
	var bits uint64
	for i := range randomChars {
		if i%charsPerDraw == 0 {
			bits = rand.Uint64()
		}
		id[i], bits = alphabet[bits%uint64(len(alphabet))], bits>>charBits
	}
	copy(id[randomChars:], generatedSuffix)
	return string(id[:])
}

func hasGeneratedForm(id string) bool {
	return len(id) == randomChars+len(generatedSuffix) && strings.HasSuffix(id, generatedSuffix)
}

// CauseReturned is why a Returned query is a duplicate.
const CauseReturned = "the ID was generated for an earlier query"

// Returned reports whether a caller has sent back an ID that was generated for an earlier query.
func (q *Query) Returned() bool { return q.generatedForm && !q.Generated }
