package consensus

import (
	"encoding/json"
	"errors"
	"time"

	"larkspur/internal/node"
)

// callTimeout is longer than a leader without a majority takes to say so itself.
const callTimeout = 8 * time.Second

// ErrNoAnswer means that a request was passed to the leader, which may or may not have acted on it.
var ErrNoAnswer = errors.New("the leader didn't answer: the change may or may not be saved")

// envelope carries a request for the leader, or its reply.
type envelope struct {
	ID   uint64          `json:"id"`
	Body json.RawMessage `json:"body"`
}

// CallLeader passes a JSON request to Options.Serve on the member that this one takes for the leader, which may be
// itself. It fails with ErrNotLeader if the request wasn't sent, or else with ErrNoAnswer.
func (m *Member) CallLeader(request json.RawMessage, done func(reply json.RawMessage, err error)) {
	m.env.Post(func() {
		switch leader := m.status.Leader; {
		case leader == m.opts.Index:
			m.opts.Serve(request, func(reply json.RawMessage) { done(reply, nil) })
		case leader == NoLeader || m.mesh.conn(leader) == nil:
			done(nil, ErrNotLeader)
		default:
			m.mesh.out[leader].call(request, done)
		}
	})
}

// call is a request that waits for its reply.
type call struct {
	id   uint64
	by   time.Duration
	done func(json.RawMessage, error)
}

func (l *link) call(request json.RawMessage, done func(json.RawMessage, error)) {
	l.lastCall++
	l.calls = append(l.calls, call{l.lastCall, l.mesh.m.env.Now() + callTimeout, done})
	node.SendJSON(l.conn, kindCall, envelope{l.lastCall, request})
}

// endCalls gives an outcome to the waiting calls that match.
func (l *link) endCalls(match func(call) bool, reply json.RawMessage, err error) {
	calls := l.calls
	l.calls = nil
	for _, c := range calls {
		if match(c) {
			c.done(reply, err)
		} else {
			l.calls = append(l.calls, c)
		}
	}
}
