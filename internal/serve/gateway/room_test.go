package gateway

// FillBut is Fill that leaves room for so many bytes.
func (g *Gateway) FillBut(room int64) (release func()) {
	g.enter(MaxHeldBytes - room)
	return func() { g.leave(MaxHeldBytes - room) }
}
