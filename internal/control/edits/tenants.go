package edits

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/control/store"
)

// TenantEdit adds, changes or revokes one tenant.
type TenantEdit struct {
	Name   string `json:"name"`
	Add    bool   `json:"add,omitempty"`
	Revoke bool   `json:"revoke,omitempty"`
	// Weight is the tenant's part of the capacity, against the other tenants' weights.
	Weight *float64 `json:"weight,omitempty"`
	// TokenHash is the auth.Hash of a token that replaces the tenant's.
	TokenHash string `json:"token_sha256,omitempty"`
}

var sha256Form = regexp.MustCompile(`^[0-9a-f]{64}$`)

// WriteTenant writes a tenant's edit into a draft. Callers without a tenant's token keep working when the first tenant
// is added: they become config.DefaultTenant, with weight 1.
func WriteTenant(d *store.Draft, e *TenantEdit) error {
	unlisted := config.Tenants{{Name: config.DefaultTenant, Weight: 1}}
	list := slices.Clone(d.Settings().Tenants)
	if len(list) == 0 {
		list = unlisted
	}
	i := list.Index(e.Name)
	exists := i >= 0 && !list[i].Revoked
	changes := e.Add || e.Weight != nil || e.TokenHash != ""
	switch {
	case e.Revoke && changes:
		return errors.New("a tenant can't be revoked and changed at once")
	case e.Add && exists:
		return fmt.Errorf("tenant %q exists already", e.Name)
	case !e.Add && !exists:
		return fmt.Errorf("there is no tenant %.80q", e.Name)
	case e.Revoke && len(list) == 1:
		return errors.New("add a tenant first, or nobody could send a query")
	case e.Revoke && e.Name == config.DefaultTenant:
		list[i].Revoked = true
	case e.Revoke:
		list = slices.Delete(list, i, i+1)
	case i < 0 && len(list) == config.MaxTenants:
		return fmt.Errorf("a cluster may have %d tenants", config.MaxTenants)
	case i < 0:
		i, list = len(list), append(list, config.Tenant{Name: e.Name, Weight: 1})
	}
	if e.Revoke {
		d.Note("tenant %s revoked", e.Name)
	} else if err := changeTenant(d, e, list, &list[i]); err != nil {
		return err
	}
	if len(list) == 1 && !list[0].Revoked {
		if !e.Revoke && !e.Add {
			return errors.New("add a tenant first: a weight counts only beside another")
		}
		list = nil
	}
	d.EditSettings().Tenants = list
	return nil
}

// changeTenant gives t, which is in the list, the edit's weight and token.
func changeTenant(d *store.Draft, e *TenantEdit, list config.Tenants, t *config.Tenant) error {
	t.Revoked = false
	if e.Weight != nil {
		t.Weight = *e.Weight
	}
	if err := t.Check(); err != nil {
		return err
	}
	if e.Add {
		d.Note("tenant %s added, with weight %v", t.Name, t.Weight)
	} else if e.Weight != nil {
		d.Note("weight of tenant %s set to %v", t.Name, t.Weight)
	}
	switch {
	case e.TokenHash == "":
		return nil
	case t.Name == config.DefaultTenant:
		return errors.New("the default tenant's token is the cluster's client token, which `larkspur certs` makes")
	case !sha256Form.MatchString(e.TokenHash):
		return errors.New("a token's hash is its SHA-256, in 64 lower-case hex digits")
	case d.Base.Limits.IsVoid(e.TokenHash):
		return errors.New("that token was revoked or replaced, and stays void: make a new one")
	}
	t.IssueSecretly(e.TokenHash)
	if slices.ContainsFunc(list, func(o config.Tenant) bool {
		return o.Name != t.Name && (o.TokenHash == t.TokenHash || o.Sender() == t.Sender())
	}) {
		return errors.New("the token clashes with another tenant's; try a new one")
	}
	if !e.Add {
		d.Note("tenant %s has a new token", t.Name)
	}
	return nil
}
