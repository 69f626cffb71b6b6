package auth

import (
	"crypto/rand"
	"errors"
	"strings"
)

// tenantPrefix starts every tenant's token, and no other. A server can then tell a tenant's token that has been revoked
// from a token that it doesn't need.
const tenantPrefix = "tenant."

// ErrUnknownTenant is the refusal of a tenant's token that the cluster doesn't list.
var ErrUnknownTenant = errors.New("the tenant's token is wrong, or has been revoked")

// ErrNoTenant is the refusal of a caller without a tenant's token, once the default tenant has been revoked.
var ErrNoTenant = errors.New("this cluster takes queries only with a tenant's token")

// NewTenantToken returns a token with 128 random bits. The cluster keeps only its Hash.
func NewTenantToken() string { return tenantPrefix + rand.Text() }

// DeriveTenantToken returns the token that follows from a secret and a tenant's name, for processes that share the secret.
func DeriveTenantToken(secret, name string) string { return tenantPrefix + Hash(secret+"\x00"+name) }

// IsTenantToken reports whether a token has the form of a tenant's.
func IsTenantToken(token string) bool { return strings.HasPrefix(token, tenantPrefix) }

// WithToken returns a client's credentials for the same cluster, with that token.
func (c *Credentials) WithToken(token string) *Credentials {
	if c == nil {
		return nil
	}
	return &Credentials{source: c.source, token: token}
}

// SetTenants makes CheckTenant accept the tokens for whose hashes check returns nil. It is safe to call while handshakes run.
func (c *Credentials) SetTenants(check func(hash string) error) {
	if c != nil {
		c.tenants.Store(&check)
	}
}

// CheckTenant returns the hash of a tenant's token. Its error is ErrUnknownTenant only once the tenants are known.
func (c *Credentials) CheckTenant(token string) (hash string, err error) {
	if c == nil || c.tenants.Load() == nil {
		return "", errors.New("this server knows no tenants yet")
	}
	hash = Hash(token)
	if err := (*c.tenants.Load())(hash); err != nil {
		return "", err
	}
	return hash, nil
}
