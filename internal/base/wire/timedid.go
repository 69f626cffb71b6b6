package wire

import (
	"math"
	"strings"
	"unicode"

	"github.com/google/uuid"
)

// TimedPrefix starts an ID that carries its time. A UUIDv7 of 36 characters or a ULID of 26 follows it, and nothing else. It is long because
// callers already send such IDs that were made long before, and those must stay plain.
const TimedPrefix = "larkspur-at:"

// NewTimedID returns a timed ID that was born now.
func NewTimedID() string { return TimedPrefix + uuid.Must(uuid.NewV7()).String() }

// bornOf returns an ID's time in seconds since 1970, and at least 1. It is 0 for a plain ID.
func bornOf(id string) uint32 {
	const uuidChars, ulidChars = 36, 26
	var milliseconds uint64
	rest, isTimed := strings.CutPrefix(id, TimedPrefix)
	switch {
	case isTimed && len(rest) == uuidChars:
		milliseconds, isTimed = timeOfUUID(rest)
	case isTimed && len(rest) == ulidChars:
		milliseconds, isTimed = timeOfULID(rest)
	default:
		return 0
	}
	if !isTimed {
		return 0
	}
	return uint32(min(max(milliseconds/1000, 1), math.MaxUint32))
}

func timeOfUUID(text string) (milliseconds uint64, ok bool) {
	u, err := uuid.Parse(text)
	for _, b := range u[:6] {
		milliseconds = milliseconds<<8 | uint64(b)
	}
	return milliseconds, err == nil && u.Version() == 7 && u.Variant() == uuid.RFC4122
}

func timeOfULID(text string) (milliseconds uint64, ok bool) {
	const alphabet, timeChars = "0123456789ABCDEFGHJKMNPQRSTVWXYZ", 10
	for i, c := range []byte(text) {
		digit := strings.IndexRune(alphabet, unicode.ToUpper(rune(c)))
		if digit < 0 {
			return 0, false
		}
		if i < timeChars {
			milliseconds = milliseconds<<5 | uint64(digit)
		}
	}
	return milliseconds, milliseconds < 1<<48
}
