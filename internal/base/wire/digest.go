package wire

import "crypto/sha256"

// Digest tells apart the query IDs that share a Key. It says nothing of whose ID it is: the server adds that.
type Digest [12]byte

// DigestOf returns the start of the ID's SHA-256.
func DigestOf(id string) Digest {
	sum := sha256.Sum256([]byte(id))
	return Digest(sum[:])
}
