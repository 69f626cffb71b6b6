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
}

// NewJudge is given the cell's machines of each version, and the addresses of the other dispatchers.
func NewJudge(env node.Env, machines func(key uint64) []Machine, peers func() []string) *Judge {
	return &Judge{env: env, machines: machines, peers: peers, trials: map[uint64]*trial{}, polls: map[uint64]*poll{}}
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
		j.hear(from.Conn, c.ID, prints)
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
		j.ask(c, nil, func(prints []wire.Fingerprint) {
			send(from, wire.Comparison{Step: wire.CompareReply, ID: c.ID, Prints: prints})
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
	cells    []node.Conn
	evidence evidence
}

// begin starts a comparison, unless the version has one. That one's verdict then serves.
func (j *Judge) begin(question wire.Comparison) {
	if j.trials[question.Key] != nil {
		return
	}
	t := &trial{judge: j, question: question}
	j.trials[question.Key] = t
	for _, addr := range j.peers() {
		t.cells = append(t.cells, j.env.Dial(addr, node.Dispatcher, t))
	}
	t.round()
}

func (t *trial) round() {
	j := t.judge
	j.ask(t.question, t.cells, func(prints []wire.Fingerprint) {
		disputed, settled := t.evidence.add(prints)
		if !settled {
			t.round()
			return
		}
		delete(j.trials, t.question.Key)
		verdict := wire.Comparison{Step: wire.CompareVerdict, Key: t.question.Key, Example: t.question.Example, Disputed: disputed}
		j.tell(verdict)
		for _, c := range t.cells {
			send(c, verdict)
			j.env.NewTimer(c.Close).Set(j.env.Now() + lingers)
		}
	})
}

func (*trial) Opened(node.Conn) {}

func (t *trial) Frame(from node.Conn, kind byte, body []byte) {
	var c wire.Comparison
	if kind == wire.KindCompare && json.Unmarshal(body, &c) == nil && c.Step == wire.CompareReply {
		t.judge.hear(from, c.ID, c.Prints)
	}
}

func (t *trial) Closed(c node.Conn, _ error) {
	t.cells = slices.DeleteFunc(t.cells, func(other node.Conn) bool { return other == c })
	t.judge.Forget(c)
}

func (j *Judge) tell(verdict wire.Comparison) {
	for _, m := range j.machines(verdict.Key) {
		send(m.Conn, verdict)
	}
}

// poll is a question that some have yet to reply to.
type poll struct {
	awaited map[node.Conn]bool
	prints  []wire.Fingerprint
	timer   node.Timer
}

// ask puts a question to this cell's machines and to some other cells, and calls done with the replies that come in time.
func (j *Judge) ask(question wire.Comparison, cells []node.Conn, done func([]wire.Fingerprint)) {
	j.lastID++
	question.Step, question.ID = wire.CompareQuestion, j.lastID
	p, asked, wait := &poll{awaited: map[node.Conn]bool{}}, slices.Clone(cells), question.Wait
	for _, m := range j.machines(question.Key) {
		asked = append(asked, m.Conn)
	}
	for _, c := range asked {
		p.awaited[c] = true
		send(c, question)
	}
	if len(asked) == 0 {
		wait = 0
	} else if len(cells) > 0 {
		wait += cellSlack
	}
	p.timer = j.env.NewTimer(func() {
		delete(j.polls, question.ID)
		done(p.prints)
	})
	p.timer.Set(j.env.Now() + wait)
	j.polls[question.ID] = p
}

func (j *Judge) hear(from node.Conn, id uint64, prints []wire.Fingerprint) {
	p := j.polls[id]
	if p == nil || !p.awaited[from] {
		return
	}
	delete(p.awaited, from)
	p.prints = append(p.prints, prints...)
	if len(p.awaited) == 0 {
		p.timer.Set(j.env.Now())
	}
}

// Forget stops waiting for a connection that has closed.
func (j *Judge) Forget(c node.Conn) {
	for _, id := range slices.Sorted(maps.Keys(j.polls)) {
		j.hear(c, id, nil)
	}
}
