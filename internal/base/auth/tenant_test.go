package auth_test

import (
	"errors"
	"testing"

	"larkspur/internal/base/auth"
)

func TestATokenIsCalledWrongOnlyOnceTheTenantsAreKnown(t *testing.T) {
	c, token := new(auth.Credentials), auth.NewTenantToken()
	if _, err := c.CheckTenant(token); err == nil || errors.Is(err, auth.ErrUnknownTenant) {
		t.Errorf("before: %v", err)
	}
	c.SetTenants(func(string) error { return auth.ErrUnknownTenant })
	if _, err := c.CheckTenant(token); !errors.Is(err, auth.ErrUnknownTenant) {
		t.Errorf("after: %v", err)
	}
}
