package node

// Backlog returns about how many of a connection's bytes are queued on the way to its peer, or 0 if the Env can't tell. Unlike
// Conn.Pending it counts those in the sockets, and never waits for a write.
func Backlog(c Conn) int {
	if b, ok := c.(interface{ Backlog() int }); ok {
		return b.Backlog()
	}
	return 0
}
