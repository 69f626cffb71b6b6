package dispatch

import (
	"errors"
	"slices"
	"time"

	"larkspur/internal/match"
	"larkspur/internal/node"
	"larkspur/internal/node/prefetch"
	"larkspur/internal/wire"
)

// call is a call that has been sent, and whose result hasn't come.
type call struct {
	id       uint64
	machine  *match.Machine
	ticket   match.Ticket
	sent     time.Duration
	products int
	parts    []match.Part // empty once they have been retried elsewhere
}

type callPool struct {
	free   []*call
	open   int
	last   uint64
	frame  wire.Call // scratch
	unsent node.Conn // that of the latest call
}

func (p *callPool) get() *call {
	p.open++
	p.last++
	n := len(p.free)
	if n == 0 {
		return &call{id: p.last}
	}
	c := p.free[n-1]
	p.free, c.id = p.free[:n-1], p.last
	return c
}

func (p *callPool) put(c *call) {
	p.open--
	c.machine, c.parts = nil, c.parts[:0]
	p.free = append(p.free, c)
}

// sink is the dispatcher as its policy sees it.
type sink Dispatcher

func (s *sink) Send(m *match.Machine, parts []match.Part) {
	w, _ := m.Owner.(*worker)
	prefetch.Value(w)
	m.Prefetch()
	prefetchQueries(parts)
	if last := s.calls.unsent; last != w.conn {
		node.Flush(last) // its machine has had all its calls
		s.calls.unsent = w.conn
	}
	now, c, frame := s.env.Now(), s.calls.get(), &s.calls.frame
	c.machine, c.sent, c.products, c.parts = m, now, 0, append(c.parts, parts...)
	*frame = wire.Call{ID: c.id, Sent: now, StartBy: parts[0].Query.Deadline, Linger: m.Linger, Parts: frame.Parts[:0]}
	for _, p := range parts {
		c.products += p.Count
		frame.Parts = append(frame.Parts, owner(p).rows.Slice(p.From, p.Count))
		prefetch.Slice(frame.Parts[len(frame.Parts)-1].Data)
		frame.StartBy = max(frame.StartBy, p.Query.Deadline)
	}
	frame.StartBy -= 2 * s.link.Hop // the worker reads this clock one hop late, and the result needs another
	predicted := m.FreeAt(now) + m.Predict(c.products)
	for _, p := range parts {
		owner(p).trace.sent(&w.config, p, c.products, now, predicted)
	}
	c.ticket = m.Book(now, c.products)
	frame.Notes = m.Notes(now)
	frame.Send(w.conn)
	w.calls, w.spoke = append(w.calls, c), now
	w.usage.Calls++
	w.usage.Products += uint64(c.products)
	w.watch()
}

func (s *sink) Drop(p match.Part) { giveUp(s.env.Now(), p, unmatched) }

func giveUp(now time.Duration, p match.Part, why cause) {
	q := owner(p)
	q.end(now, why)
	q.release(p.Count)
}

// result ends one of the worker's calls.
func (w *worker) result(now time.Duration, body []byte) error {
	var r wire.Result
	if err := r.Parse(body); err != nil {
		return err
	}
	i := slices.IndexFunc(w.calls, func(c *call) bool { return c.id == r.ID })
	if i < 0 {
		return errors.New("a result for no open call")
	}
	d, c, left := w.d, w.calls[i], r.Finished+r.Lingered
	w.skew.Observe(left, now)
	w.timeTrip(now, now-c.sent-(left-r.Arrived), now-w.skew.Local(left)) // on a starved host most calls expire
	if r.End == wire.Scored {
		if err := c.deliver(now, &w.version.model, r.Body); err != nil {
			return err
		}
		finished := w.skew.Local(r.Finished) - d.link.Hop
		c.machine.Finish(c.ticket, finished-(r.Finished-r.Started), finished)
		w.failures = 0
	} else {
		c.machine.Cancel(c.ticket, now)
		w.unscored(now, c, &r)
	}
	w.calls = slices.Delete(w.calls, i, i+1)
	if w.serving && c.machine == w.machine {
		d.policy.Freed(now, w.machine)
	}
	d.calls.put(c)
	d.rematch = true
	return nil
}

// deliver copies each part's scores into its query.
func (c *call) deliver(now time.Duration, model *wire.Model, scores []byte) error {
	want := 0
	for _, p := range c.parts {
		want += p.Count * owner(p).rows.Format.ScoreBytes(model.Scores)
	}
	if len(c.parts) > 0 && want != len(scores) {
		return errors.New("a result with the wrong number of scores")
	}
	for _, p := range c.parts {
		q := owner(p)
		width := q.rows.Format.ScoreBytes(model.Scores)
		if !q.Ended {
			q.score(model, p.From*width, q.Size*width, scores[:p.Count*width])
		}
		scores = scores[p.Count*width:]
		if q.unscored -= p.Count; q.unscored == 0 {
			q.end(now, scored)
		}
		q.release(p.Count)
	}
	return nil
}

// unscored handles a call that has no scores. A query gets one more try after a failure, in case it is the cause.
func (w *worker) unscored(now time.Duration, c *call, r *wire.Result) {
	if r.End == wire.Rejected {
		w.isolate(now, c.parts, r.Body)
		return
	}
	for _, p := range c.parts {
		switch q := owner(p); {
		case r.End == wire.Expired && now >= q.Deadline-2*w.d.link.Hop:
			giveUp(now, p, callExpired)
		case q.retried:
			giveUp(now, p, callFailed)
		default:
			q.retried = true
			w.d.policy.Retry(now, p)
		}
	}
	if r.End == wire.Failed {
		w.failed(now, string(r.Body))
	}
}

// retryCalls gives the parts of the worker's open calls back to the policy. While the worker may still answer, a call
// that is too near its deadline to run again is left to it.
func (w *worker) retryCalls(now time.Duration, mayAnswer bool) {
	for _, c := range w.calls {
		if mayAnswer && !slices.ContainsFunc(c.parts, func(p match.Part) bool { return p.Query.Deadline-now > owner(p).limit/4 }) {
			continue
		}
		for _, p := range c.parts {
			w.d.policy.Retry(now, p)
		}
		c.parts, w.d.rematch = c.parts[:0], true
	}
}
