package netloop

import "larkspur/internal/base/node"

const ArrivalsPerTurn = arrivalsPerTurn

// AskForStrands has a worker's connection count as busy at its first read, so that a test needn't be quick.
func (*Loop) AskForStrands(c node.Conn) {
	*c.(*conn).mayBraid = inflowMeter{began: node.Never, bytes: braidBytes}
}

// StrandFD returns the socket of a connection's first strand.
func StrandFD(c node.Conn) int { return c.(*conn).braid.strands[0].conn.link.fd }

// StrandToken returns the token that a listener has offered.
func StrandToken(c node.Conn) string { return c.(*conn).braid.token }

// FD returns a connection's socket.
func FD(c node.Conn) int { return c.(*conn).link.fd }

// SendAskForStrands writes a worker's request, whatever it has been offered.
func SendAskForStrands(c node.Conn) { c.Reserve(kindLink, 1, 0)[0] = askForStrands }
