package dispatch

import (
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
	id      uint64
	machine *match.Machine
	holding *holding // the version that scores it
	// ticket names its booking on the machine.
	ticket    match.Ticket
	sent      time.Duration
	products  int
	takes     time.Duration // as predicted
	predicted time.Duration // its end
	parts     []match.Part  // none in a probe
	// hedgeAt is when it is hedged if it is still open, or node.Never.
	hedgeAt  time.Duration
	hedged   bool
	uncopied []*query // that its hedge left out
	spans    []batchSpan
	alone    bool      // as in wire.Batch
	copy     bool      // it is a probe with a caller's rows. See sick.go.
	control  bool      // so is this. See control.go.
	share    slotShare // that it counts for, if its tenant is confined
}

// isProbe reports whether the batch has no caller's query. A probe may be for a version that the machine has never served, so
// its holding may have no version yet.
func (b *batch) isProbe() bool { return len(b.parts) == 0 }

type batchPool struct {
	free []*batch
	open int // probes don't count, since an idle cell sends them too
	// last is the latest batch's ID. None is used twice, so a stray result can't pass for a newer batch's.
	last   uint64
	frame  wire.Batch // scratch
	unsent node.Conn  // the connection of the latest batch, which hasn't been flushed yet

	largestWhole int           // see noteWhole
	wholeUntil   time.Duration // when it is forgotten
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
	b.abandonSpans()
	b.machine, b.holding, b.alone, b.copy, b.control, b.parts = nil, nil, false, false, false, b.parts[:0]
	p.free = append(p.free, b)
}

// sink is the dispatcher as its policy sees it.
type sink Dispatcher

// company says whether a server may run other batches beside one.
type company bool

const merged, alone company = false, true

// Send makes a batch of each call that the parts take, so that each is booked for its own time.
func (s *sink) Send(m *match.Machine, parts []match.Part) {
	var calls [][]match.Part
	if s.snapshot.RealModel {
		calls = byKind(parts)
	}
	if calls == nil {
		s.send(m, parts, merged)
	}
	for _, call := range calls {
		s.send(m, call, merged)
	}
}

// send writes one batch of queries. It halves one that is too large for a frame.
func (s *sink) send(m *match.Machine, parts []match.Part, how company) {
	w, _ := m.Owner.(*worker)
	prefetch.Between(w, &w.membership)
	m.Prefetch()
	prefetchQueries(parts)
	if last := s.batches.unsent; last != w.conn {
		node.Flush(last) // its machine has had all its batches
		s.batches.unsent = w.conn
	}
	now, b, frame := s.env.Now(), s.batches.get(), &s.batches.frame
	b.products, b.parts = 0, append(b.parts, parts...)
	b.holding = w.servingAs(owner(parts[0]).version)
	w.noteDebut(b.holding.version)
	s.batches.open++
	*frame = wire.Batch{StartBy: parts[0].Query.Deadline, Parts: frame.Parts[:0]}
	size := 0
	for _, p := range parts {
		frame.Parts = appendRows(frame.Parts, p)
		rows := &frame.Parts[len(frame.Parts)-1]
		prefetch.Slice(rows.IDs)
		b.products, size = b.products+p.Count, size+rows.PayloadBytes()
		frame.StartBy = max(frame.StartBy, p.Query.Deadline)
	}
	if size > maxBatchBytes { // which no single query is
		s.batches.put(b)
		s.Send(m, parts[:len(parts)/2])
		s.Send(m, parts[len(parts)/2:])
		return
	}
	b.alone = how == alone
	frame.Alone = b.alone
	frame.Unsplit = w.config.Model.Real && !slices.ContainsFunc(parts, func(p match.Part) bool { return !isWholeList(p) })
	frame.StartBy -= 2 * m.Link.Hop // the worker reads this clock one hop late, and the result needs another
	if b.products > m.Type.Curve.Max() {
		w.d.noteWhole(now, b.products)
	}
	if q := owner(parts[0]); q.apart {
		s.policy.lane.hold(b, q.slotShare())
	}
	w.startSpans(now, b)
	w.gaugeLink(now, size, b)
	w.send(now, b, frame)
	b.predicted = m.LastEnd()
	for _, p := range parts {
		owner(p).record.Sent(&w.config, p.Count, b.products, now-p.Query.Arrived, b.predicted-p.Query.Arrived)
	}
	b.hedgeAt, w.batchSentAt = w.hedgeAt(b, b.predicted), now
	s.hedgeBudget.earn(b.products)
	w.usage.Batches++
	w.usage.Products += uint64(b.products)
	w.watch()
}

// probe sends a batch whose scores nobody waits for, to see how the machine and its path fare now.
func (w *worker) probe(now time.Duration, h *holding) {
	products := min(probeProducts, w.machine.Type.Curve.Max())
	w.sendProbe(now, h, products, &wire.Batch{Parts: []wire.Rows{wire.Trial(products)}})
}

func (w *worker) sendProbe(now time.Duration, h *holding, products int, frame *wire.Batch) *batch {
	b := w.d.batches.get()
	b.holding, b.products, b.hedgeAt, frame.StartBy = h, products, node.Never, node.Never
	w.send(now, b, frame)
	return b
}

// send books a batch on the machine, and writes it.
func (w *worker) send(now time.Duration, b *batch, frame *wire.Batch) {
	m := w.machine
	b.machine, b.sent, b.hedged = m, now, false
	b.ticket = m.BookAs(w.profileOf(b.holding), now, b.products, len(frame.Parts))
	b.takes = m.LastTakes()
	frame.ID, frame.Sent, frame.FlushDelay, frame.Notes = b.id, now, m.FlushDelay, m.Notes(now)
	frame.Version = b.holding.key
	frame.Send(w.conn)
	w.batches, w.probedAt = append(w.batches, b), now
	w.pulse.SentBatch(now)
}

func (s *sink) Drop(p match.Part) { giveUp(s.env.Now(), p, unmatched) }

// giveUp ends a part's query, unless a hedge, or the query sent whole, may yet score that part.
func giveUp(now time.Duration, p match.Part, why cause) {
	q := owner(p)
	if !superseded(p) && (!q.hedged || q.held-p.Count < q.unscored) {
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
	if r.Version != b.holding.key {
		return errors.New("a result from another model version than its batch named")
	}
	probe := b.isProbe()
	excess := w.path.TimeResult(now, b.sent, &r, w.duty())
	d.congestion.excess = append(d.congestion.excess, excess)
	w.timeResult(now, b, &r, excess)
	w.endSpans(now, b, &r)
	switch started, finished := w.path.Local(r.Started), w.path.Local(r.Finished); {
	case r.End != wire.Scored:
		b.machine.Cancel(b.ticket, now)
		w.batches = slices.Delete(w.batches, i, i+1) // first, or its queries would seem to be running here still
		if !probe {
			w.unscored(now, b, &r)
		}
	case probe:
		b.machine.FinishProbe(b.ticket, started, finished)
	default:
		r.Borrow(w.conn)
		billed := w.billOverrun(now, b, finished-started) // first, since its queries may then be freed
		if err := w.deliver(now, b, &r); err != nil {
			return err
		}
		if billed {
			b.machine.FinishProbe(b.ticket, finished-b.takes, finished)
		} else {
			w.learnFrom(b, started, finished)
			b.machine.Finish(b.ticket, started, finished)
		}
		w.survived(now, b)
	}
	if r.End == wire.Scored {
		w.batches = slices.Delete(w.batches, i, i+1)
	}
	w.noteResult(now, b, r.End)
	if r.End == wire.Failed && b.holding.ejection.Ejected() && b.holding.serving {
		d.env.Log().Warn("a worker's model keeps failing", "worker", w.config.Name, "model", b.holding.model, "error", string(r.Body))
	}
	w.probeBesideOthers(now)
	if r.End == wire.Scored && b.holding.serving && w.machine.MayBeCold() {
		w.probe(now, b.holding)
	}
	if w.serving && b.machine == w.machine {
		w.freed(now)
	}
	d.policy.lane.letGo(b)
	d.batches.put(b)
	d.rematch = true
	return nil
}

// deliver gives each part's scores to its query.
func (w *worker) deliver(now time.Duration, b *batch, r *wire.Result) error {
	want, model, scores := 0, b.holding.version.namedBy(r.Naming), r.Body
	for _, p := range b.parts {
		prefetch.Slice(owner(p).answer.Scores())
		if format := owner(p).ownRows.Format(); !format.IsColumnar() {
			want += p.Count * format.ScoreBytes(tensor.Scoring(model, format).Scores)
		} else if table, _, err := wire.CutTable(scores[min(want, len(scores)):], p.Count); err == nil {
			want += len(table)
		} else {
			return err
		}
	}
	parameters, err := cutParameters(b.parts, scores, want)
	if err != nil {
		return err
	}
	for _, p := range b.parts {
		q := owner(p)
		if q.cannotJoin(p, scores) {
			_, scores, _ = wire.CutTable(scores, p.Count)
			q.release(p.Count)
			continue
		}
		q.noteFlaws(b.holding.version, model, p.Count, scores)
		if q.ownRows.Format().IsColumnar() {
			scores = q.collect(now, model, p, scores, r.Buffer)
		} else {
			by := tensor.Scoring(model, q.ownRows.Format())
			width := q.ownRows.Format().ScoreBytes(by.Scores)
			if !q.Ended && !superseded(p) {
				q.answer.Score(&q.d.queries.buffers, by, p.From*width, q.Size*width, scores[:p.Count*width])
			}
			scores = scores[p.Count*width:]
			parameters = q.collectParameters(now, by, p, parameters)
		}
		if len(w.d.policy.lane.awaitingCopy) > 0 {
			w.offerCopy(now, b.holding, p)
		}
		if !superseded(p) {
			if model.Real {
				noteSpecimen(now, p)
			}
			q.unscored -= q.countScored(p)
			if q.unscored == 0 {
				if model.Real {
					w.noteScored(now, q)
				}
				q.end(now, scored)
			}
		}
		q.release(p.Count)
	}
	return nil
}
