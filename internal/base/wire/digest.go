package wire

import (
	"crypto/sha256"
	"time"
)

// Digest is what the cluster needs of a query's ID, besides its Key. It says nothing of whose ID it is: the server adds that.
type Digest [hashBytes + 4]byte

const hashBytes = 12

// DigestOf returns an ID's Digest.
func DigestOf(id string) (d Digest) {
	sum := sha256.Sum256([]byte(id))
	copy(d[:], sum[:hashBytes])
	le.PutUint32(d[hashBytes:], bornOf(id))
	return d
}

// DigestBornAt returns the Digest of a timed ID that has only a Key, as a load generator's do.
func DigestBornAt(wallClock time.Duration) (d Digest) {
	le.PutUint32(d[hashBytes:], uint32(max(wallClock/time.Second, 1)))
	return d
}

// Hash returns the start of the ID's SHA-256, which tells apart the IDs that share a Key.
func (d *Digest) Hash() []byte { return d[:hashBytes] }

// Born returns the time that the ID carries, in seconds since 1970, or 0 if it carries none.
func (d *Digest) Born() uint32 { return le.Uint32(d[hashBytes:]) }
