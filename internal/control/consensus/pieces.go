package consensus

import (
	"errors"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
)

// A log, a snapshot or a backup is as large as the state, which nothing bounds. So a message goes in pieces: frames of kindPiece, and
// then the last in a frame of the message's own kind. Each piece shows that the peer is alive, however long the whole takes.

const (
	// pieceSize crosses a link of 100 kbit/s before that counts as dead.
	pieceSize = 16 << 10
	// maxMessage is protobuf's own limit.
	maxMessage = 1<<31 - 1
)

// send writes a message of any size.
func send(c node.Conn, kind byte, message []byte) {
	for ; len(message) > pieceSize; message = message[pieceSize:] {
		checked.Send(c, kindPiece, message[:pieceSize])
	}
	checked.Send(c, kind, message)
}

// assembler puts the messages of one connection together.
type assembler struct{ partial []byte }

// take reads a frame. Unless that is a piece, it returns the whole message.
func (a *assembler) take(kind byte, body []byte) (message []byte, err error) {
	message, err = checked.Read(kind, body)
	switch {
	case err != nil:
	case len(message) > maxMessage-len(a.partial):
		err = errors.New("a message is over 2 GiB")
	case kind == kindPiece:
		message, a.partial = nil, append(a.partial, message...)
	case a.partial != nil:
		message, a.partial = append(a.partial, message...), nil
	}
	return message, err
}

// ShowLife keeps the leadership through a long turn, in which no heartbeat leaves. Call it between the steps of any work that grows
// with the state. It sends each peer an empty piece, at most once a heartbeat.
func (m *Member) ShowLife() {
	now := m.env.Now()
	if !m.status.Leading || now-m.showedLife <= heartbeat {
		return
	}
	m.showedLife = now
	for _, l := range m.mesh.out {
		conns := []node.Conn{m.mesh.conn(l.addr)}
		if in := m.mesh.in[l.addr]; in != nil {
			conns = append(conns, in.conn)
		}
		for _, c := range conns {
			if c != nil {
				checked.Send(c, kindPiece, nil)
				node.Flush(c)
			}
		}
	}
}
