package auth

import (
	"errors"
	"io/fs"

	"larkspur/internal/base/node"
)

// DiscoveryKey is what an xDS caller shows to learn of the gateways' zones and models. It is good for nothing else. It follows from the
// client token's hash, so every server can work it out, and is empty without that.
func (c *Credentials) DiscoveryKey() string {
	if c == nil || c.hashes[node.Client] == "" {
		return ""
	}
	return discoveryKey(c.hashes[node.Client])
}

// ReadDiscoveryKey is DiscoveryKey for a folder that has the client's token, or its hash.
func ReadDiscoveryKey(dir string) (string, error) {
	hash, err := readLine(dir, hashFile(node.Client))
	if errors.Is(err, fs.ErrNotExist) {
		var token string
		token, err = readLine(dir, TokenFile(node.Client))
		hash = Hash(token)
	}
	if err != nil {
		return "", err
	}
	return discoveryKey(hash), nil
}

func discoveryKey(clientHash string) string { return Hash("discovery:" + clientHash) }
