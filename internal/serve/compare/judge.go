// Package compare is a dispatcher's part in comparing the scores of a version's machines.
//
// Where only the operator names a version, its server may load other weights and say nothing. So such a worker asks for a comparison
// before its first answer, whenever its own answer to the last example changes, and now and then. Any other asks only
// before its first answer, since its server may have settings that no digest covers. The worker's dispatcher, the judge, has the version's
// machines in every cell score the same rows at the same time. Live data moves all their answers alike, and other weights don't.
// The verdict is only a veto: no agreement earns a name. See journal/comparing-scores.md.
package compare

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

const (
	// A machine gets from leastWait to mostWait to reply, and another cell cellSlack longer.
	leastWait, mostWait, cellSlack = 250 * time.Millisecond, 10 * time.Second, 250 * time.Millisecond
	// lingers is how long the connections to other cells stay open for the verdict.
	lingers = time.Second
)

// Machine is one that takes part.
type Machine struct {
	Conn node.Conn
	Type string
}

// Judge must be used on its node's goroutine.
type Judge struct {
	env      node.Env
	machines func(key uint64) []Machine
	peers    func() []string
	trials   map[uint64]*trial // by version
	polls    map[uint64]*poll  // by question
	lastID   uint64
	// away has the cells, by address, and the machines that have let a question pass and said nothing since. Nobody waits for them.
	away map[any]bool
}

// NewJudge is given the cell's machines of each version, and the addresses of the other dispatchers.
func NewJudge(env node.Env, machines func(key uint64) []Machine, peers func() []string) *Judge {
	return &Judge{env: env, machines: machines, peers: peers, trials: map[uint64]*trial{}, polls: map[uint64]*poll{}, away: map[any]bool{}}
}

// Offer tells a worker that it may ask.
func Offer(to node.Conn) { send(to, wire.Comparison{Step: wire.CompareOffer}) }

func send(to node.Conn, c wire.Comparison) { node.SendJSON(to, wire.KindCompare, c) }

var errStep = errors.New("a step of a comparison that isn't the sender's to take")

// FromWorker takes a frame of a machine that runs the version with that key.
func (j *Judge) FromWorker(from Machine, key uint64, body []byte) error {
	var c wire.Comparison
	if err := json.Unmarshal(body, &c); err != nil {
		return err
	}
	switch c.Step {
	case wire.CompareRequest:
		j.begin(wire.Comparison{Key: key, Example: c.Example, Wait: min(max(c.Wait, leastWait), mostWait)})
	case wire.CompareReply:
		prints := c.Prints[:min(1, len(c.Prints))]
		for i := range prints {
			prints[i].Machine, prints[i].Type = from.Conn.Peer().Name, from.Type
		}
		delete(j.away, from.Conn)
		j.hear(from.Conn, wire.Comparison{ID: c.ID, Prints: prints})
	default:
		return errStep
	}
	return nil
}

// FromJudge takes a frame of another dispatcher's comparison.
func (j *Judge) FromJudge(from node.Conn, body []byte) error {
	var c wire.Comparison
	if err := json.Unmarshal(body, &c); err != nil {
		return err
	}
	switch c.Step {
	case wire.CompareQuestion:
		j.ask(c, nil, func(prints []wire.Fingerprint, asked int) {
			send(from, wire.Comparison{Step: wire.CompareReply, ID: c.ID, Prints: prints, Asked: asked})
		})
	case wire.CompareVerdict:
		j.tell(c)
	default:
		return errStep
	}
	return nil
}

// trial is a comparison that this dispatcher judges. It is the handler of its connections to the others.
type trial struct {
	judge    *Judge
	question wire.Comparison
	cells    []cell
	evidence evidence
}

type cell struct {
	conn node.Conn
	addr string
}

// begin starts a comparison, unless the version has one. That one's verdict then serves.
func (j *Judge) begin(question wire.Comparison) {
	if j.trials[question.Key] != nil {
		return
	}
	t := &trial{judge: j, question: question}
	j.trials[question.Key] = t
	for _, addr := range j.peers() {
		t.cells = append(t.cells, cell{j.env.Dial(addr, node.Dispatcher, t), addr})
	}
	t.round()
}

func (t *trial) round() {
	j := t.judge
	j.ask(t.question, t.cells, func(prints []wire.Fingerprint, asked int) {
		before := len(t.evidence.prints)
		t.evidence.add(prints)
		agreed, disputed := t.evidence.sides()
		if len(disputed) > 0 && t.evidence.rounds < rounds {
			t.question.Disputed = disputed
			t.round()
			return
		}
		// It is no agreement if a machine's peers were all silent, or if those that differed from it have fallen silent.
		isCutShort := len(disputed) == 0 && len(t.evidence.prints) < before
		if isCutShort || (len(t.evidence.prints) == 1 && asked > 1) {
			agreed = nil
		}
		delete(j.trials, t.question.Key)
		verdict := wire.Comparison{Step: wire.CompareVerdict, Key: t.question.Key, Example: t.question.Example, Agreed: agreed, Disputed: disputed}
		j.tell(verdict)
		for _, c := range t.cells {
			send(c.conn, verdict)
			j.env.NewTimer(c.conn.Close).Set(j.env.Now() + lingers)
		}
	})
}

func (*trial) Opened(node.Conn) {}

func (t *trial) Frame(from node.Conn, kind byte, body []byte) {
	var c wire.Comparison
	if kind == wire.KindCompare && json.Unmarshal(body, &c) == nil && c.Step == wire.CompareReply {
		if i := slices.IndexFunc(t.cells, func(other cell) bool { return other.conn == from }); i >= 0 {
			delete(t.judge.away, t.cells[i].addr)
		}
		t.judge.hear(from, c)
	}
}

func (t *trial) Closed(c node.Conn, _ error) {
	t.cells = slices.DeleteFunc(t.cells, func(other cell) bool { return other.conn == c })
	t.judge.Forget(c)
}

func (j *Judge) tell(verdict wire.Comparison) {
	for _, m := range j.machines(verdict.Key) {
		send(m.Conn, verdict)
	}
}

// poll is a question that some have yet to reply to.
type poll struct {
	awaited map[node.Conn]any // with each one's key in Judge.away
	prints  []wire.Fingerprint
	asked   int // machines
	timer   node.Timer
}

// ask puts a question to this cell's machines and to some other cells, and calls done with the replies that come in time.
func (j *Judge) ask(question wire.Comparison, cells []cell, done func(prints []wire.Fingerprint, asked int)) {
	j.lastID++
	question.Step, question.ID = wire.CompareQuestion, j.lastID
	p, wait := &poll{awaited: map[node.Conn]any{}}, time.Duration(0)
	put := func(to node.Conn, key any, allowed time.Duration) {
		send(to, question)
		if !j.away[key] {
			p.awaited[to], wait = key, max(wait, allowed)
		}
	}
	for _, c := range cells {
		put(c.conn, c.addr, question.Wait+cellSlack)
	}
	for _, m := range j.machines(question.Key) {
		put(m.Conn, m.Conn, question.Wait)
		p.asked++
	}
	p.timer = j.env.NewTimer(func() {
		for _, key := range p.awaited {
			j.away[key] = true
		}
		delete(j.polls, question.ID)
		done(p.prints, p.asked)
	})
	p.timer.Set(j.env.Now() + wait)
	j.polls[question.ID] = p
}

func (j *Judge) hear(from node.Conn, reply wire.Comparison) {
	p := j.polls[reply.ID]
	if p == nil || p.awaited[from] == nil {
		return
	}
	delete(p.awaited, from)
	p.prints, p.asked = append(p.prints, reply.Prints...), p.asked+reply.Asked
	if len(p.awaited) == 0 {
		p.timer.Set(j.env.Now())
	}
}

// Forget stops waiting for a connection that has closed.
func (j *Judge) Forget(c node.Conn) {
	delete(j.away, c)
	for _, id := range slices.Sorted(maps.Keys(j.polls)) {
		j.hear(c, wire.Comparison{ID: id})
	}
}
