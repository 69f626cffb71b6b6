package netloop

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// One socket takes one core at each end, and so carries about 2 GB a second. A very fast machine needs more. So a worker whose
// connection brings many bytes opens more sockets, called strands, to the same listener. That sends each long frame down a
// strand, and puts a marker in its place on the connection. The worker delivers the frame when it reaches the marker.
// A listener that expects so many bytes offers strands unasked.
//
// The roles still see one ordered stream, which ends if any of its sockets that is in use does.
const (
	// strandCount is how many strands a connection may have, beside its own socket.
	strandCount = 3
	// A worker asks for strands once its connection has brought braidBytes within braidSpan.
	braidBytes = 32 << 20
	braidSpan  = 100 * time.Millisecond
	// strandFrame is the shortest frame that is worth a marker, which costs a write.
	strandFrame = 128 << 10
)

// These are the first byte of the body of a frame of kindLink.
const (
	askForStrands = iota + 1 // from the worker
	offerStrands             // the answer, followed by a token. A strand's ticket is that token and its number
	markFrame                // followed by the number of the strand whose next frame belongs here
	reportUnread             // from the worker, followed by the bytes that have reached its host and wait there, as a uint32
)

var errBadMarker = errors.New("the peer has marked a frame on a strand that doesn't exist")

// braid is a connection's strands, at either end.
type braid struct {
	main    *conn
	strands [strandCount]strand

	// At the listener's end.
	token    string
	drafting *conn  // takes the pieces of the frame that is being written
	unread   [2]int // as the worker last reported, and the time before

	// At the worker's end.
	behind []heldFrame // of the connection, from a marker whose frame hasn't come
	end    error       // of the connection, behind those
	owed   int         // the reports of nothing unread that the listener has yet to get
}

// strand is the Handler of one more socket.
type strand struct {
	braid   *braid
	conn    *conn
	sent    int         // bytes, so that the strands take equal shares
	arrived []heldFrame // ahead of their markers
	end     error
}

// heldFrame is a frame that has come before its turn, and owns its body.
type heldFrame struct {
	kind byte
	body payload.Ref
}

func newBraid(c *conn) *braid {
	c.braid = &braid{main: c}
	for i := range c.braid.strands {
		c.braid.strands[i].braid = c.braid
	}
	return c.braid
}

// inflowMeter counts the bytes of a connection that may ask for strands.
type inflowMeter struct {
	began time.Duration
	bytes int
}

// braidIfBusy follows a turn's reads of a connection that a worker has dialled.
func (c *conn) braidIfBusy(bytes int) {
	m := c.mayBraid
	if c.readAt-m.began > braidSpan {
		*m = inflowMeter{began: c.readAt}
	}
	m.bytes += bytes
	if m.bytes >= braidBytes && !c.closed {
		c.expectStrands()
		c.Reserve(kindLink, 1, 0)[0] = askForStrands
	}
}

// expectStrands readies the worker's end, unless it is ready.
func (c *conn) expectStrands() {
	if c.mayBraid != nil {
		c.mayBraid = nil
		newBraid(c)
		c.Doze(false)
	}
}

// isFromWorker reports whether this is the listener's end of a connection that a worker has dialled.
func (c *conn) isFromWorker() bool { return c.Peer().Role == node.Worker && c.link.remote == "" }

// Widen offers strands to a worker, once. See node.Widen. With one core the loop could write no faster, and the markers would only cost.
func (c *conn) Widen() {
	l := c.loop
	pointless := l.crew.cores == 1 || c.braid != nil || c.closed
	if pointless || !c.isFromWorker() {
		return
	}
	b := newBraid(c)
	b.token, b.drafting = rand.Text(), c
	l.braids[b.token] = b
	body := c.Reserve(kindLink, 1+len(b.token), 0)
	body[0] = offerStrands
	copy(body[1:], b.token)
}

// dialStrands takes up an offer. A strand that never opens is never used.
func (b *braid) dialStrands(token string) {
	k := b.main.link
	for i := range b.strands {
		if s := &b.strands[i]; s.conn == nil {
			s.conn = b.main.loop.dial(k.self, k.credentials, k.remote, k.peer.Role, token+string(rune('0'+i)), s)
		}
	}
}

// acceptStrand returns the handler for a socket that has shown a ticket, or nil if the ticket isn't that peer's to use.
func (l *Loop) acceptStrand(c *conn, ticket string) node.Handler {
	b, i := l.braids[ticket[:len(ticket)-1]], int(ticket[len(ticket)-1]-'0')
	if b == nil || b.main.Peer() != c.Peer() || i >= strandCount {
		return nil
	}
	used := b.strands[i].conn != nil || b.strands[i].end != nil
	if used {
		return nil
	}
	b.strands[i].conn = c
	return &b.strands[i]
}

// isSending reports whether this is the listener's end.
func (b *braid) isSending() bool { return b != nil && b.token != "" }

// route chooses the socket for a frame, and marks its place if that is a strand.
func (b *braid) route(size int, hold time.Duration) *conn {
	b.drafting = b.main
	chosen := -1
	for i := range b.strands {
		if s := &b.strands[i]; s.conn != nil && (chosen < 0 || s.sent < b.strands[chosen].sent) {
			chosen = i
		}
	}
	if size >= strandFrame && chosen >= 0 {
		copy(b.main.Reserve(kindLink, 2, hold), []byte{markFrame, byte(chosen)})
		b.strands[chosen].sent += size
		b.drafting = b.strands[chosen].conn
	}
	return b.drafting
}

// open yields the strands that have a connection. There are none if b is nil.
func (b *braid) open(yield func(*conn) bool) {
	if b == nil {
		return
	}
	for i := range b.strands {
		if c := b.strands[i].conn; c != nil && !yield(c) {
			return
		}
	}
}

func (*strand) Opened(node.Conn) {}

func (s *strand) Frame(c node.Conn, kind byte, body []byte) {
	if !s.braid.isSending() {
		s.arrived = append(s.arrived, heldFrame{kind, node.Hold(c, body)})
		s.braid.advance()
	}
}

// Receiving implements node.Receiver.
func (s *strand) Receiving(node.Conn) {
	main := s.braid.main
	if r, ok := main.handler.(node.Receiver); ok && !main.closed {
		r.Receiving(main)
	}
}

func (s *strand) Closed(_ node.Conn, err error) {
	s.end = err
	switch b := s.braid; {
	case !b.isSending():
		b.advance()
	case s.sent == 0:
		s.conn = nil
	case b.main.writable():
		b.main.failSoon(err) // after this turn's reads, which bring the last frames of a worker that has closed all its sockets
	}
}

// take is given each of the connection's frames at the worker's end, and reports whether the frame must wait its turn.
func (b *braid) take(kind byte, body []byte) (held bool) {
	if len(b.behind) == 0 && !isMarker(kind, body) {
		return false
	}
	b.behind = append(b.behind, heldFrame{kind, node.Hold(b.main, body)})
	b.advance()
	return true
}

func isMarker(kind byte, body []byte) bool {
	return kind == kindLink && len(body) == 2 && body[0] == markFrame
}

// advance delivers the connection's frames, as far as the first marker whose frame hasn't come.
func (b *braid) advance() {
	for len(b.behind) > 0 {
		next := b.behind[0]
		if body := next.body.Bytes(); isMarker(next.kind, body) {
			if body[1] >= strandCount {
				b.main.fail(errBadMarker)
				return
			}
			s := &b.strands[body[1]]
			if len(s.arrived) == 0 {
				if s.end != nil {
					b.main.fail(s.end)
				}
				return
			}
			next.body.Release()
			next = s.arrived[0]
			s.arrived = slices.Delete(s.arrived, 0, 1)
			b.reportUnread()
		}
		b.behind = slices.Delete(b.behind, 0, 1)
		b.main.hand(next.kind, next.body.Bytes(), next.body)
		next.body.Release()
	}
	if b.end != nil {
		b.main.fail(b.end)
	}
}

// unravel closes the strands, and drops the frames that wait. It does nothing to nil.
func (b *braid) unravel() {
	if b == nil {
		return
	}
	delete(b.main.loop.braids, b.token)
	for c := range b.open {
		c.Close()
	}
	releaseAll(&b.behind)
	for i := range b.strands {
		releaseAll(&b.strands[i].arrived)
	}
}

func releaseAll(frames *[]heldFrame) {
	for _, f := range *frames {
		f.body.Release()
	}
	*frames = nil
}

// hearOfStrands takes a frame of kindLink that has a body, and reports whether the connection expected it.
func (c *conn) hearOfStrands(body []byte) bool {
	switch dialled := c.link.remote != ""; {
	case len(body) == 1 && body[0] == askForStrands && c.isFromWorker(): // it may have crossed an offer
		c.Widen()
	case body[0] == offerStrands && dialled && (c.braid != nil || c.mayBraid != nil):
		c.expectStrands()
		c.braid.dialStrands(string(body[1:]))
	case len(body) == 5 && body[0] == reportUnread && c.braid.isSending():
		c.braid.unread = [2]int{int(binary.LittleEndian.Uint32(body[1:])), c.braid.unread[0]}
	default:
		return false
	}
	return true
}
