package consensus

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
)

// ErrNoAnswer means that a request was passed to the leader, which may or may not have acted on it.
var ErrNoAnswer = errors.New("the leader didn't answer: the change may or may not be saved")

// envelope carries a request for the leader, or its reply. On the wire, the body follows the ID's eight bytes.
type envelope struct {
	// ID pairs a reply with its request. It is unique on one link.
	ID   uint64
	Body json.RawMessage
}

func (e envelope) encode() []byte { return append(binary.BigEndian.AppendUint64(nil, e.ID), e.Body...) }

func decodeEnvelope(data []byte) (e envelope, err error) {
	n, err := binary.Decode(data, binary.BigEndian, &e.ID)
	e.Body = slices.Clone(data[n:])
	return e, err
}

// CallLeader passes a JSON request to Options.Serve on the member that this one takes for the leader, which may be
// itself. It fails with ErrNotLeader if the request wasn't sent, or with ErrNoAnswer once the leader has died or been
// silent for a few seconds. A leader that is alive may take as long as it needs.
func (m *Member) CallLeader(request json.RawMessage, done func(reply json.RawMessage, err error)) {
	leader := m.status.Leader // the caller may have checked what this one understands
	m.env.Post(func() {
		switch addr := m.leaderAddr(); {
		case leader != m.status.Leader:
			done(nil, ErrNotLeader)
		case addr == m.about.Addr:
			m.opts.Serve(request, func(reply json.RawMessage) { done(reply, nil) })
		case m.mesh.conn(addr) == nil:
			done(nil, ErrNotLeader)
		default:
			m.mesh.link(addr).call(request, done)
		}
	})
}

// leaderAddr returns the address of the leader, or "".
func (m *Member) leaderAddr() string { return m.Roster().withID(raftID(m.status.Leader)).Addr }

// call is a request that waits for its reply.
type call struct {
	id   uint64
	done func(json.RawMessage, error)
}

func (l *link) call(request json.RawMessage, done func(json.RawMessage, error)) {
	l.lastCall++
	l.calls = append(l.calls, call{l.lastCall, done})
	send(l.conn, kindCall, envelope{l.lastCall, request}.encode())
}

func (l *link) onReply(e envelope) {
	if i := slices.IndexFunc(l.calls, func(c call) bool { return c.id == e.ID }); i >= 0 {
		done := l.calls[i].done
		l.calls = slices.Delete(l.calls, i, i+1)
		done(e.Body, nil)
	}
}

// failCalls ends every call that waits on a connection that has gone. None is sent again, since the leader may have
// acted on it.
func (l *link) failCalls() {
	calls := l.calls
	l.calls = nil
	for _, c := range calls {
		c.done(nil, ErrNoAnswer)
	}
}
