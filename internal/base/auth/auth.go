// Package auth makes and checks a cluster's credentials: one authority, a certificate for each role, and two tokens.
//
// A certificate proves a role, not a host, so machines can come and go without new ones. It may name one node too.
// Servers hold only the tokens' hashes, so no role's files let it pose as another. Each handshake uses the newest certificates that the folder has
// held and that were valid together.
package auth

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"larkspur/internal/base/node"
)

// CAFile is the name of the authority's certificate in a credentials folder.
const CAFile = "ca.crt"

const caKeyFile = "ca.key"

// TokenFile is the name of the file that holds the token of node.Client or node.Operator.
func TokenFile(role node.Role) string { return string(role) + ".token" }

func hashFile(role node.Role) string { return TokenFile(role) + ".sha256" }
func certFile(role node.Role) string { return string(role) + ".crt" }
func keyFile(role node.Role) string  { return string(role) + ".key" }

var tokenRoles = []node.Role{node.Client, node.Operator}

// Credentials are what one role proves itself with, and checks others against. Nil means none: loopback only.
type Credentials struct {
	source *source
	// showsCertificate is false for a client, which may share its source with a node.
	showsCertificate bool
	token            string
	hashes           map[node.Role]string
	// tenants knows the hashes of the tenants' tokens. Only a dispatcher has it.
	tenants atomic.Pointer[func(hash string) error]
}

// DefaultDir is the credentials folder to use when none is named.
func DefaultDir() string {
	base, err := os.UserConfigDir()
	if err != nil {
		base = "/etc"
	}
	return filepath.Join(base, "larkspur", "credentials")
}

// Load reads a role's files from a folder that Generate made. Other roles' files need not be there.
func Load(dir string, role node.Role) (*Credentials, error) {
	c, err := load(dir, role)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no %s credentials: %w; give the cluster's folder with --credentials, or for a new cluster run `larkspur certs %s`", role, err, dir)
	}
	if err != nil {
		return nil, fmt.Errorf("%s credentials in %s: %w", role, dir, err)
	}
	return c, nil
}

func load(dir string, role node.Role) (*Credentials, error) {
	files, err := readFiles(dir, role)
	if err != nil {
		return nil, err
	}
	c := &Credentials{showsCertificate: role != node.Client, hashes: map[node.Role]string{}}
	for _, r := range tokenRoles {
		c.hashes[r], err = readLine(dir, hashFile(r))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if r == role {
			c.token, err = readLine(dir, TokenFile(r))
			if err != nil {
				return nil, err
			}
		}
	}
	c.source, err = newSource(dir, role, files)
	return c, err
}

func readLine(dir, name string) (string, error) {
	b, err := os.ReadFile(filepath.Join(dir, name))
	return strings.TrimSpace(string(b)), err
}

// ForClient returns the credentials of a caller that has the authority's certificate and a token.
func ForClient(caPEM []byte, token string) (*Credentials, error) {
	source, err := newSource("", node.Client, pemFiles{authority: caPEM})
	if err != nil {
		return nil, err
	}
	return &Credentials{source: source, token: token}, nil
}

// HasCertificate reports whether these credentials can prove a node's role.
func (c *Credentials) HasCertificate() bool { return c != nil && c.showsCertificate }

// Token is the bearer token of a client or an operator, and empty for other roles.
func (c *Credentials) Token() string {
	if c == nil {
		return ""
	}
	return c.token
}

// CheckToken returns an error unless token is that of the role, node.Client or node.Operator.
func (c *Credentials) CheckToken(role node.Role, token string) error {
	switch {
	case token == "":
		return fmt.Errorf("the %s token is required", role)
	case c == nil || c.hashes[role] == "":
		return fmt.Errorf("this server has no %s to check tokens against", hashFile(role))
	case subtle.ConstantTimeCompare([]byte(Hash(token)), []byte(c.hashes[role])) != 1:
		return fmt.Errorf("wrong %s token", role)
	}
	return nil
}

// CheckBearer is CheckToken for the value of an Authorization header, or of gRPC's "authorization" metadata.
func (c *Credentials) CheckBearer(role node.Role, header string) error {
	return c.CheckToken(role, Bearer(header))
}

// Bearer returns the token in such a header, or "".
func Bearer(header string) string {
	if scheme, token, _ := strings.Cut(header, " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}

// Hash is what servers keep of a token: its SHA-256, in hex.
func Hash(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}
