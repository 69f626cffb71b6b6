package gateway

// NoteProbe tells the gateway that something follows its readiness by another way, so that Stop gives it time to notice.
// Any goroutine may call it.
func (g *Gateway) NoteProbe() { g.probes.note(g.now()) }
