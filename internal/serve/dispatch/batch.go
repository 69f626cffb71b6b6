package dispatch

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// maxBatchBytes leaves a batch's rows room for their headers in one frame. A larger frame would cost the worker its connection.
const maxBatchBytes = node.MaxFrame - 1<<20

// batch is one run of the model that has been sent to a worker, and whose result hasn't come.
type batch struct {
	id        uint64
	machine   *match.Machine
	ticket    match.Ticket
	sent      time.Duration
	products  int
	takes     time.Duration // as predicted
	predicted time.Duration // its end
	parts     []match.Part  // none in a probe
	hedgeAt   time.Duration
	hedged    bool
	uncopied  []*query // that its hedge left out
	spans     []batchSpan
	failedOn  *worker // whose verdict a probe checks, if any
	apart     lane    // that it counts for, if its tenant is doubted
}

type batchPool struct {
	free   []*batch
	open   int // probes don't count, since an idle cell sends them too
	last   uint64
	frame  wire.Batch // scratch
	unsent node.Conn  // the connection of the latest batch, which hasn't been flushed yet

	largestWhole int           // see noteWhole
	wholeUntil   time.Duration // when it is forgotten

	// These are what failed batches have shown of contents and of senders.
	records crashRecords
	wastes  wastes
	apart   map[lane]int // open batches
	verdicts
}

func (p *batchPool) get() *batch {
	p.last++
	n := len(p.free)
	if n == 0 {
		return &batch{id: p.last}
	}
	b := p.free[n-1]
	p.free, b.id = p.free[:n-1], p.last
	return b
}

func (p *batchPool) put(b *batch) {
	if len(b.parts) > 0 {
		p.open--
	}
	if b.apart.party != nil {
		p.uncountApart(b)
	}
	b.abandonSpans()
	b.machine, b.failedOn, b.parts = nil, nil, b.parts[:0]
	p.free = append(p.free, b)
}

// sink is the dispatcher as its policy sees it.
type sink Dispatcher

func (s *sink) Send(m *match.Machine, parts []match.Part) {
	w, _ := m.Owner.(*worker)
	prefetch.Value(w)
	m.Prefetch()
	prefetchQueries(parts)
	if last := s.batches.unsent; last != w.conn {
		node.Flush(last) // its machine has had all its batches
		s.batches.unsent = w.conn
	}
	now, b, frame := s.env.Now(), s.batches.get(), &s.batches.frame
	b.products, b.parts = 0, append(b.parts, parts...)
	s.batches.open++
	*frame = wire.Batch{StartBy: parts[0].Query.Deadline, Parts: frame.Parts[:0]}
	size := 0
	for _, p := range parts {
		frame.Parts = append(frame.Parts, w.rowsOf(p))
		data := frame.Parts[len(frame.Parts)-1].Data
		prefetch.Slice(data)
		b.products, size = b.products+p.Count, size+len(data)
		frame.StartBy = max(frame.StartBy, p.Query.Deadline)
	}
	if size > maxBatchBytes { // which no single query is
		s.batches.put(b)
		s.Send(m, parts[:len(parts)/2])
		s.Send(m, parts[len(parts)/2:])
		return
	}
	if w.config.Model.Real && !slices.ContainsFunc(parts, func(p match.Part) bool { return p.Count < p.Query.Size }) {
		b.id |= wire.Unsplit
	}
	if first := owner(parts[0]).rejectedOn; first != nil && first != w && first.version == w.version && len(parts) == 1 {
		b.id |= wire.SecondOpinion
	}
	frame.StartBy -= 2 * m.Link.Hop // the worker reads this clock one hop late, and the result needs another
	if b.products > m.Type.Curve.Max() {
		w.d.noteWhole(now, b.products)
	}
	s.batches.countApart(b)
	w.startSpans(now, b)
	w.send(now, b, frame)
	b.predicted = m.LastEnd()
	for _, p := range parts {
		owner(p).trace.sent(&w.config, p, b.products, now, b.predicted)
	}
	b.hedgeAt, w.batchSentAt = w.hedgeAt(b, b.predicted), now
	s.hedgeBudget.earn(b.products)
	w.usage.Batches++
	w.usage.Products += uint64(b.products)
	w.watch()
}

// probe sends a batch whose scores nobody waits for, to see how the machine and its path fare now.
func (w *worker) probe(now time.Duration) {
	products := min(probeProducts, w.machine.Type.Curve.Max())
	w.sendProbe(now, w.d.batches.get(), products, wire.Trial(products))
}

func (w *worker) sendProbe(now time.Duration, b *batch, products int, rows wire.Rows) {
	b.products, b.hedgeAt = products, node.Never
	w.send(now, b, &wire.Batch{StartBy: node.Never, Parts: []wire.Rows{rows}})
}

// send books a batch on the machine, and writes it.
func (w *worker) send(now time.Duration, b *batch, frame *wire.Batch) {
	m := w.machine
	b.machine, b.sent, b.hedged, b.takes, b.ticket = m, now, false, m.Predict(b.products), m.Book(now, b.products)
	frame.ID, frame.Sent, frame.FlushDelay, frame.Notes = b.id, now, m.FlushDelay, m.Notes(now)
	frame.Send(w.conn)
	w.batches, w.spoke, w.probedAt, w.toldParked = append(w.batches, b), now, now, false
}

func (s *sink) Drop(p match.Part) { giveUp(s.env.Now(), p, unmatched) }

// giveUp ends a part's query, unless a hedge, or the query sent whole, may yet score that part.
func giveUp(now time.Duration, p match.Part, why cause) {
	q := owner(p)
	if !superseded(p) && (!q.hedged || q.held-p.Count < q.unscored) {
		q.endUnconfirmed(now)
		q.end(now, why)
	}
	q.release(p.Count)
}

// result ends one of the worker's batches.
func (w *worker) result(now time.Duration, body []byte) error {
	var r wire.Result
	if err := r.Parse(body); err != nil {
		return err
	}
	i := slices.IndexFunc(w.batches, func(b *batch) bool { return b.id == r.ID })
	if i < 0 {
		return errors.New("a result for no open batch")
	}
	d, b := w.d, w.batches[i]
	probe := len(b.parts) == 0
	excess := w.timeTrip(now, b.sent, &r)
	w.timeResult(now, b, &r, excess)
	w.endSpans(now, b, &r)
	// Whether these are the machine's fault shows only if another scores the query.
	open := (r.End == wire.Rejected && w.config.Model.Real) || (r.End == wire.Failed && bytes.HasPrefix(r.Body, []byte(wire.FailedAlone)))
	switch started, finished := r.Started+w.path.offset, r.Finished+w.path.offset; {
	case r.End != wire.Scored:
		b.machine.Cancel(b.ticket, now)
		w.batches = slices.Delete(w.batches, i, i+1) // first, or its queries would seem to be running here still
		if open {
			w.checkLateVerdict(now, b, &r)
		}
		w.unscored(now, b, &r)
	case probe:
		b.machine.FinishProbe(b.ticket, started, finished)
		if b.failedOn != nil {
			b.failedOn.overrule(now)
		}
	default:
		if err := w.deliver(now, b, r.Body); err != nil {
			return err
		}
		b.machine.Finish(b.ticket, started, finished)
	}
	if r.End == wire.Scored {
		w.batches = slices.Delete(w.batches, i, i+1)
	}
	if ofItself := probe && b.failedOn == nil; !open || ofItself { // such a probe holds nothing that a sound machine fails
		w.noteOutcome(now, ofItself, open || r.End == wire.Failed)
	}
	if r.End == wire.Failed && w.ejection.Ejected() && w.serving {
		d.env.Log().Warn("a worker's model keeps failing", "worker", w.config.Name, "error", string(r.Body))
	}
	if w.serving && b.machine == w.machine {
		d.policy.Freed(now, w.machine)
	}
	d.batches.put(b)
	d.rematch = true
	return nil
}

// deliver copies each part's scores into its query.
func (w *worker) deliver(now time.Duration, b *batch, scores []byte) error {
	want, model := 0, &w.version.model
	for _, p := range b.parts {
		if format := owner(p).rows.Format; !format.IsColumnar() {
			want += p.Count * format.ScoreBytes(tensor.Scoring(model, format).Scores)
		} else if table, _, err := wire.CutTable(scores[min(want, len(scores)):], p.Count); err == nil {
			want += len(table)
		} else {
			return err
		}
	}
	if want != len(scores) {
		return errors.New("a result with the wrong number of scores")
	}
	for _, p := range b.parts {
		q := owner(p)
		if q.rows.Format.IsColumnar() {
			scores = q.collect(now, model, p, scores)
		} else {
			by := tensor.Scoring(model, q.rows.Format)
			width := q.rows.Format.ScoreBytes(by.Scores)
			if !q.Ended && !superseded(p) {
				q.score(by, p.From*width, q.Size*width, scores[:p.Count*width])
			}
			scores = scores[p.Count*width:]
		}
		if len(w.d.batches.awaitingCopy) > 0 {
			w.offerCopy(now, p)
		}
		if !superseded(p) {
			q.unscored -= q.countScored(p)
			if q.unscored == 0 {
				w.vindicate(now, q)
				q.end(now, scored)
			}
		}
		q.release(p.Count)
	}
	return nil
}

// unscored handles a batch that ended without scores. A query is retried only once after a failure, since it may be the
// cause.
func (w *worker) unscored(now time.Duration, b *batch, r *wire.Result) {
	if len(b.parts) > 0 && r.End != wire.Expired {
		w.noteWaste(b, r.Finished-r.Started)
	}
	if r.End == wire.Rejected {
		w.isolate(now, b, r.Body)
		return
	}
	if w.serverLost(now, b, r.Body) || w.failedAlone(now, b.parts, r.Body) || (r.End == wire.Failed && w.retryElsewhere(now, b.parts)) {
		return
	}
	for _, p := range b.parts {
		switch q := owner(p); {
		case r.End == wire.Expired && now >= q.Deadline-2*w.path.link.Hop:
			giveUp(now, p, batchExpired)
		case q.retried || superseded(p):
			giveUp(now, p, batchFailed)
		default:
			q.retried = true
			w.d.policy.Retry(now, p)
		}
	}
}
