package httploop

import "larkspur/internal/base/netloop"

// Backlogged reports whether the client has more to send than the loop took in its last turn. Its requests then stand in a queue
// whose length nothing here can see: in the sockets, or in the client, behind a stream's window.
func (c *Conn) Backlogged() bool {
	// A client that is held by a window sends again only after a round trip, which may take a turn in which nothing comes.
	const turnsOfATrip = 2
	return c.raw.Flooded() || (c.filledInTurn > 0 && c.server.turn-c.filledInTurn <= turnsOfATrip)
}

// Defers implements netloop.Deferrer. It also asks the connection's handler, if that is one.
func (c *Conn) Defers() bool {
	if c.draining {
		return false
	}
	d, ok := c.handler.(netloop.Deferrer)
	return c.waitsInArrears() || (ok && d.Defers())
}

// noteBytes counts what a stream of messages has brought in this turn. Its window is renewed once a quarter is used, so a client
// that has brought the other three quarters may have been held by it.
func (x *Exchange) noteBytes(size int64) {
	if turn := x.conn.server.turn; x.turn != turn {
		x.turn, x.readInTurn = turn, 0
	}
	x.readInTurn += size
	if x.hasMessages && x.readInTurn >= x.window*3/4 {
		x.conn.filledInTurn = x.turn
	}
}
