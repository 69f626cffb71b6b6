package admin

import (
	"context"
	"errors"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
)

// TenantChange adds, changes or revokes one tenant.
type TenantChange struct {
	edits.TenantEdit
	// NewToken asks for a token in place of the tenant's own. Add implies it. The token is in the Result, and nowhere
	// else ever again. A caller that makes its own token sets TokenHash instead, and can then safely send the change twice.
	NewToken bool `json:"new_token,omitempty"`
}

// issue makes the token that the change asks for, if any, and leaves only its hash in the change.
func (c *Change) issue() (token string) {
	if t := c.Tenant; t != nil && t.wantsToken() {
		token, c.Tenant = auth.NewTenantToken(), &TenantChange{TenantEdit: t.TenantEdit}
		c.Tenant.TokenHash = auth.Hash(token)
	}
	return token
}

func (t *TenantChange) wantsToken() bool {
	newTenant := t.Add && t.Name != config.DefaultTenant
	return t.TokenHash == "" && (t.NewToken || newTenant)
}

func (t *TenantChange) edit(e *edits.Edit) error {
	if t == nil {
		return nil
	}
	if t.NewToken && t.TokenHash != "" {
		return errors.New("a tenant's change may have new_token or token_sha256, not both")
	}
	e.Tenant = &t.TenantEdit
	return nil
}

// ChangeTenant is Change for a tenant. It makes any new token itself, so the token never travels, and survives a retry.
func (c *Client) ChangeTenant(ctx context.Context, change Change) (Result, error) {
	token := change.issue()
	r, err := c.Change(ctx, change)
	if r.Saved {
		r.Token = token
	}
	if failure, failed := errors.AsType[*Error](err); failed && failure.Result != nil && token != "" { // the old one is void already
		failure.Result.Token, failure.Message = token, failure.Message+". The new token, which is shown only this once, is "+token
	}
	return r, err
}
