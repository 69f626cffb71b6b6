package gateway

// FillBut is Fill that leaves room for so many bytes.
func (g *Gateway) FillBut(room int64) (release func()) {
	g.enter(MaxHeldBytes - room)
	return func() { g.leave(MaxHeldBytes - room) }
}

// FillBacklog has every query shed until release is called.
func (g *Gateway) FillBacklog() (release func()) {
	work := &g.forwarder.shedder.backlog.work
	work.Add(1 << 50)
	return func() { work.Add(-1 << 50) }
}
