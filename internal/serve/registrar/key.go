package registrar

import (
	"crypto/sha256"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// Key stands for one tenant's ID. It is 96 bits of a SHA-256, so at a million IDs a second, a new one is taken for a duplicate about
// once in a million years.
type Key struct {
	Hash uint64
	Rest uint32
}

// KeyOf returns the Key of an ID, for the tenant that the caller's token has proved. Whatever a caller sends as key and digest, it
// reaches only its own tenant's Keys. They depend on nothing that a restore can lose, or that declaring tenants changes: a tenant
// that is nil or has no name is the default one.
func KeyOf(t *config.Tenant, key uint64, digest wire.Digest) Key {
	name := config.DefaultTenant
	if t != nil && t.Name != "" {
		name = t.Name
	}
	b := le.AppendUint64(make([]byte, 0, 128), key)
	sum := sha256.Sum256(append(append(b, digest.Hash()...), name...))
	return Key{le.Uint64(sum[:]), le.Uint32(sum[8:])}
}

const keyBytes = 12

func (k Key) put(b []byte) {
	le.PutUint64(b, k.Hash)
	le.PutUint32(b[8:], k.Rest)
}

func readKey(b []byte) Key { return Key{le.Uint64(b), le.Uint32(b[8:])} }
