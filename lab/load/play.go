package load

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/misses"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

const (
	// perTurn bounds the queries sent between two reads, so that catching up doesn't delay the replies as well.
	perTurn = 1024
	// hopeless is the lag at which a generator stops offering. The run is invalid long before.
	hopeless = 10 * time.Second
	// gracePeriod is how long the generator listens for second responses after the last query has ended.
	gracePeriod = 200 * time.Millisecond
)

// playing is the state of one run. Its times count from zero.
type playing struct {
	zero, end time.Duration
	sink      record.Sink
	misses    *misses.Counter
	done      func()
	schedule  *schedules
	shoppers  zipf
	resends   []resends
	versions  map[wire.Model]uint16 // that answers may name: see versionsOf
	ranking   *ranking              // nil if every answer is a whole list's scores
	top       int                   // as in wire.Query
	callers   record.Callers
	timedIDs  bool

	open    ring
	twins   map[uint64]*twin // by number
	busyTil time.Duration    // when every attempt sent so far should have ended
	quiet   bool             // windDown's last look found nothing to wait for
}

// open is a query that has been sent.
type open struct {
	number  uint64 // 0 in a free slot
	shopper uint64
	least   uint16      // as in wire.Query
	hollow  bool        // its rows have no products, and get no scores
	digest  wire.Digest // zero for a plain ID
	twin    *twin       // nil unless it is sent twice
	row     record.Query
}

// twin holds both rows of an ID that is sent twice until both have ended, because they go into the record together.
type twin struct {
	router int // of the second attempt
	first  record.Query
	again  open
	open   int // attempts that haven't ended
}

// resends is one resend event, with the twins that wait for their time, soonest first.
type resends struct {
	scenario.Resend
	from    time.Duration
	waiting []*twin
}

func newPlaying(run *record.Run, seats []seat, zero time.Duration, sink record.Sink, done func()) *playing {
	p := &playing{
		zero: zero, end: run.End(), sink: sink, done: done, schedule: newSchedules(run, seats), shoppers: newZipf(run.Scenario.Shoppers),
		open: ring{slots: make([]open, 64)}, twins: map[uint64]*twin{},
		versions: versionsOf(run.Scenario), callers: run.Callers(), ranking: newRanking(run.Scenario), top: run.Scenario.TopK,
		timedIDs: run.Scenario.TimedIDs,
	}
	for _, e := range run.Scenario.Events {
		if e.Resend != nil {
			p.resends = append(p.resends, resends{Resend: *e.Resend, from: e.At})
		}
	}
	return p
}

// A handle is a query's number, and a last bit that marks its second attempt.
func handle(number, attempts uint64) uint64 { return number<<1 | attempts }

// wake sends what is due, and sets the timer for what comes next.
func (g *Generator) wake() {
	p := g.run
	now, s := g.env.Now()-p.zero, p.schedule
	if s.due < now-hopeless {
		s.stop()
	}
	for sent := 0; s.due <= now && sent < perTurn; sent++ {
		g.offer(now)
		s.advance()
	}
	next := s.due
	for i := range p.resends {
		r := &p.resends[i]
		for ; len(r.waiting) > 0; r.waiting = r.waiting[1:] {
			t := r.waiting[0]
			if at := t.first.Due + t.first.Sent + r.After; at > now {
				next = min(next, at)
				break
			}
			g.resend(t, now)
		}
	}
	if next == node.Never {
		next = p.windDown(now)
	}
	if next == node.Never {
		g.run = nil
		g.timer.Set(node.Never)
		p.done()
		return
	}
	g.timer.Set(p.zero + next)
}

func (g *Generator) offer(now time.Duration) {
	p, s := g.run, g.run.schedule
	g.numbered++
	q := p.open.add(g.numbered)
	q.shopper, q.hollow, q.twin = 0, g.realEvery != 1 && q.number%g.realEvery != 0, nil
	q.least, q.digest = s.shape.least, wire.Digest{}
	if p.timedIDs {
		q.digest = wire.DigestBornAt(g.env.WallClock())
	}
	q.row = record.Query{
		ID: g.id(q.number), Due: s.due, Sent: record.RoundUp(now - s.due), Deadline: record.RoundUp(s.shape.deadline),
		Client: uint16(g.seats[s.seat].client), Size: s.shape.size, Class: s.shape.class, Model: s.model, Outcome: record.Unanswered,
	}
	if !q.hollow || p.splits() { // the shopper decides the version
		q.shopper = p.shoppers.draw(g.rand)
	}
	for i := range p.resends {
		if r := &p.resends[i]; s.due >= r.from && s.due-r.from < r.For && g.rand.Float64() < r.Share {
			t := &twin{router: g.resender(s.seat), first: q.row, again: *q, open: 2}
			q.twin, p.twins[q.number], r.waiting = t, t, append(r.waiting, t)
			break
		}
	}
	p.busyTil = max(p.busyTil, now+2*q.row.Deadline)
	g.query = route.Query{
		Handle: handle(q.number, 0), Key: q.row.ID, Due: p.zero + s.due, Deadline: s.shape.deadline, Rows: g.fill(q), ModelVersion: g.targets[s.model],
		Least: int(q.least), Top: p.top, Digest: q.digest,
	}
	g.routers[s.seat].Send(&g.query)
}

// resender returns the router for a second attempt of a seat's query. It must be able to reach a dispatcher that the first
// could not, so where clients use subsets it is the next seat's.
func (g *Generator) resender(seat int) int {
	for i := 1; g.subsets && i < len(g.seats); i++ {
		if next := (seat + i) % len(g.seats); g.seats[next].Tenant == g.seats[seat].Tenant { // another tenant's ID is another ID
			return next
		}
	}
	return seat
}

// resend gives the second attempt a whole deadline of its own, or it would only ever be refused as too late.
func (g *Generator) resend(t *twin, now time.Duration) {
	p, q := g.run, &t.again
	q.row.Sent, q.row.Flags = record.RoundUp(now-q.row.Due), record.Again
	p.busyTil = max(p.busyTil, now+2*q.row.Deadline)
	g.query = route.Query{
		Handle: handle(q.number, 1), Key: q.row.ID, Due: p.zero + now, Deadline: q.row.Deadline, Rows: g.fill(q), To: route.Random,
		ModelVersion: g.targets[q.row.Model], Least: int(q.least), Top: p.top, Digest: q.digest,
	}
	g.routers[t.router].Send(&g.query)
}

// ended takes the outcome of one attempt.
func (g *Generator) ended(r *route.Result) {
	p, number := g.run, r.Handle>>1
	if p == nil {
		return
	}
	if r.Handle&1 == 1 {
		if t := p.twins[number]; t != nil {
			g.settle(&t.again, r)
			p.closeAttempt(t)
		}
	} else if q := p.open.at(number); q.number == number {
		g.settle(q, r)
		p.close(q)
	}
}

func (g *Generator) settle(q *open, r *route.Result) {
	row := &q.row
	row.Took = record.RoundUp(g.env.Now() - g.run.zero - row.Due)
	row.Outcome, row.Dispatcher, row.Version = r.Outcome, r.Dispatcher, uint32(r.Version)
	if r.Local {
		row.Flags |= record.Local
	}
	if r.Outcome != wire.Predicted {
		return
	}
	row.ScoredBy = r.Model.Version
	if g.run.ranking != nil {
		g.settleRanked(q, r)
		return
	}
	scored := r.Rows(int(row.Size)) // whether its caller would take so few is the checker's to judge
	if scored > int(row.Size) {
		row.Flags |= record.Wrong
		return
	}
	row.Unscored = row.Size - uint16(scored)
	if g.reference != nil {
		row.Flags |= record.Checked
		if !g.reference.Right(row.ID, int(row.Size), &r.Reply) {
			row.Flags |= record.Wrong
		}
		return
	}
	g.scores = g.scores[:0]
	if g.run.splits() {
		g.scoredBy[catalog.ModelID{Model: r.Model.Name, Version: r.Model.Version}]++
	}
	if !q.hollow {
		g.draw(q)
		g.scores = g.drawn.AppendScores(r.Model, g.scores, q.shopper)
		row.Flags |= record.Checked
	}
	want := g.scores[:len(g.scores)/int(row.Size)*scored]
	if !bytes.Equal(want, r.Body) || r.Ranked != nil || !g.run.scoresFor(&r.Model, row.Model) {
		row.Flags |= record.Wrong
	}
}

func (p *playing) close(q *open) {
	if !p.callers.Gone(&q.row) {
		p.misses.Ended(&q.row)
	}
	if t := q.twin; t != nil {
		t.first = q.row
		p.closeAttempt(t)
	} else {
		p.sink.Add(&q.row)
	}
	p.open.remove(q)
}

func (p *playing) closeAttempt(t *twin) {
	t.open--
	if t.open == 0 {
		p.sink.Add(&t.first)
		p.sink.Add(&t.again.row)
		delete(p.twins, t.again.number)
	}
}

func (g *Generator) stray(client int, r *route.Result) {
	if p := g.run; p != nil {
		p.sink.Add(&record.Query{
			ID: g.id(r.Handle >> 1), Due: g.env.Now() - p.zero, Dispatcher: r.Dispatcher, Version: uint32(r.Version),
			Client: uint16(client), Outcome: r.Outcome, Flags: record.Stray,
		})
	}
}

// windDown runs once nothing is left to send. It returns when to look again, or node.Never if the run is over.
func (p *playing) windDown(now time.Duration) time.Duration {
	if now < p.end {
		return p.end
	}
	// Two looks in a row must find nothing to wait for. That also gives the routers of a generator that was stalled a
	// turn in which to end their queries.
	waiting := p.open.count+len(p.twins) > 0 && now <= p.busyTil
	if waiting || !p.quiet {
		p.quiet = !waiting
		return now + gracePeriod
	}
	p.abandon()
	return node.Never
}

// abandon records the attempts that never ended as unanswered.
func (p *playing) abandon() {
	for i := range p.open.slots {
		if q := &p.open.slots[i]; q.number != 0 {
			p.close(q)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(p.twins)) {
		p.closeAttempt(p.twins[number])
	}
}
