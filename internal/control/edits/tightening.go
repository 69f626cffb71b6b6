package edits

// MayTighten reports whether the edit is of a kind that can cut the budget, end a token or raise a price.
func (e *Edit) MayTighten() bool {
	endsToken := e.Tenant != nil && !e.Tenant.Add && (e.Tenant.Revoke || e.Tenant.TokenHash != "")
	hasPrices := len(e.Prices) > 0 || e.Catalog != nil || (e.Rollout != nil && e.Rollout.Catalog != nil)
	return e.Budget != nil || e.Apply != nil || endsToken || hasPrices
}
