package gateway

// HoldEncoders leaves none for large answers. All must be idle.
func (g *Gateway) HoldEncoders() {
	e := g.fronts[0].encoders
	e.mu.Lock()
	defer e.mu.Unlock()
	e.free = 0
}
