package config

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// DefaultTenant is the tenant of callers that have no tenant's token: those with the cluster's own client token, and
// those on loopback with none.
const DefaultTenant = "default"

// Limits on tenants. Each has a few series in the metrics, and a line in every summary.
const (
	MaxTenants = 256
	// A weight is 0, or from MinWeight to MaxWeight.
	MinWeight, MaxWeight = 0.001, 1_000_000
)

// Tenant is a team that shares the pool.
type Tenant struct {
	Name string `json:"name"`
	// Weight is its part of whatever is short. With 0 it gets only what is spare.
	Weight float64 `json:"weight"`
	// TokenHash is the auth.Hash of its token. It is empty until a token is issued, and for DefaultTenant.
	TokenHash string `json:"token_sha256,omitempty"`
	// Salt gives it its Sender. It is set with the first token.
	Salt uint64 `json:"salt,omitempty"`
	// Revoked is set only on DefaultTenant. Any other tenant that is revoked leaves the list.
	Revoked bool `json:"revoked,omitempty"`
	// Withheld is set only in a Snapshot. The tenant has no token there, or is Revoked, just until the controllers know whether its
	// token is still good. So its callers are told to try again.
	Withheld bool `json:"withheld,omitempty"`
}

// Issue gives the tenant the token with that hash, in place of any that it had. Its salt stays, and so do its accounts.
func (t *Tenant) Issue(tokenHash string) {
	t.TokenHash = tokenHash
	if t.Salt == 0 {
		t.Salt = xxhash.Sum64String(tokenHash) | 1<<63 // the bit keeps its Sender from being DefaultTenant's, 0
	}
}

// IssueSecretly is Issue with a salt that doesn't follow from the token.
func (t *Tenant) IssueSecretly(tokenHash string) {
	t.Issue(rand.Text())
	t.TokenHash = tokenHash
}

// Sender is the tenant's wire.Query.Sender.
func (t *Tenant) Sender() uint32 { return uint32(t.Salt >> 33) }

var tenantName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Check names what is wrong with the tenant's name or weight, if anything.
func (t *Tenant) Check() error {
	switch w := t.Weight; {
	case !tenantName.MatchString(t.Name):
		return fmt.Errorf("a tenant's name has 1 to 63 letters, digits, '.', '_' or '-', and starts with a letter or digit, unlike %.80q", t.Name)
	case w != 0 && !(w >= MinWeight && w <= MaxWeight):
		return fmt.Errorf("a tenant's weight is 0, or from %v to %d, not %v", MinWeight, MaxWeight, w)
	}
	return nil
}

// Tenants lists a cluster's tenants. It is empty if none are declared, and otherwise starts with DefaultTenant.
// It is never changed in place.
type Tenants []Tenant

// Index returns the place of the tenant with that name, or -1.
func (ts Tenants) Index(name string) int {
	return slices.IndexFunc(ts, func(t Tenant) bool { return t.Name == name })
}

// CauseWithheld is what the callers of a Withheld tenant are told.
const CauseWithheld = "tokens can't be checked until the registrars or the operator confirm the controllers' state; see 'larkspur status'"

// AnyWithheld reports whether a token that the list lacks may yet turn out to be good.
func (ts Tenants) AnyWithheld() bool {
	return slices.ContainsFunc(ts, func(t Tenant) bool { return t.Withheld })
}

// Share returns the part of the rating that a tenant can count on, whatever the others send.
func (ts Tenants) Share(t *Tenant) float64 {
	if t.Revoked || t.Weight == 0 {
		return 0
	}
	sum := 0.0
	for i := range ts {
		if !ts[i].Revoked {
			sum += ts[i].Weight
		}
	}
	return t.Weight / sum
}

// TenantUsage counts one tenant's valid queries as they end.
type TenantUsage struct {
	Name    string `json:"name"`
	Queries uint64 `json:"queries"`
	InTime  uint64 `json:"in_time"`
	Refused uint64 `json:"refused,omitempty"` // for want of room
	// Work is the machine time that its admitted queries took, in products at the workload's deadlines.
	Work float64 `json:"work"`
}

// Lent counts the queries that Summary.Offered leaves out, so that they can't change the mix which the others' machines
// are planned for: those of tenants that have weight 0, or that are being held to their share, and those that are more
// urgent or much larger than any in the workload.
type Lent struct {
	Queries uint64 `json:"queries"`
	// Products counts only those of tenants with a weight. A demand that follows the load rents for them.
	Products uint64 `json:"products"`
}
