package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"time"
	"unsafe"

	"larkspur/internal/base/httploop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/base/process"
	"larkspur/internal/base/sets"
	"larkspur/internal/base/spares"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/hostgate"
)

const (
	// maxFronts read about 20 GB a second. Each one more makes all their turns smaller, and so costs CPU.
	maxFronts = 8
	// frontPace is the least time between a busy front's turns. It is also about what such a front adds to a query's time.
	frontPace = time.Millisecond
)

var connLimits = httploop.Limits{
	HeaderBytes: maxHeaderBytes, Streams: maxPerConn, Window: windowBytes, Transfer: transferTimeout,
	Silence: longestSilence, Idle: idleTimeout, TimeEvery: timeEvery,
}

// front is an event loop that reads, decodes and answers the requests of some of the connections. Jobs cross to the
// backend's loop and back in batches, one in a turn, so no query wakes a thread. A flood of requests or connections
// fills the fronts, and leaves the backend's loop to the queries that it has accepted.
type front struct {
	g       *Gateway
	loop    process.Loop
	origin  time.Time // no later than 0 on the loop's clock
	server  *httploop.Server
	streams sets.Ordered[interface{ drain() }] // the calls that wouldn't end by themselves

	encoders *encoders // those of all fronts

	lodgers []*call // strangers' calls, oldest first
	strange int     // those, and the ones that have made way and are yet to end

	discoveries discoveries

	gate                          *hostgate.Gate // see shed.go
	shedsLeft                     float64
	decoded                       map[*tenant]time.Duration // see hasHadItsTurn
	overheads, strangersOverheads overheads

	read       []*Job // in this turn, for the backend
	outbound   outbound
	spareCalls spares.List[unaryCall]
	spareJobs  spares.List[Job] // a flood's garbage would have the collector slow every loop several times a second

	// releases is set only while there are answers to look after. Each time that an idle front wakes, the runtime's monitor
	// thread goes back to its quickest pace (journal/bugs/idle-fronts.md).
	releases  node.Timer
	releaseAt time.Duration // 0 while it isn't set

	// Only the backend's loop uses these.
	ended   []*Job // in its turn, for this front
	hurry   node.Timer
	hurried bool

	inflated bytes.Buffer // a small body that came compressed

	// An answer is built in these, and is then copied to its connection.
	parts  answerParts
	out    []byte
	header http.Header
}

// newFronts returns fronts that aren't running yet.
func (g *Gateway) newFronts() error {
	cores := g.process.Cores()
	shared := &encoders{turns: turns{process: g.process, free: min(max(cores-1, 1), maxEncoders)}}
	for range min(max(cores-1, 1), maxFronts) { // one core is the backend's
		loop, err := g.process.NewLoop(frontPace, MaxHeldBytes+MaxCallBytes)
		if err != nil {
			return fmt.Errorf("gateway: %w", err)
		}
		f := &front{g: g, loop: loop, encoders: shared, header: http.Header{}, gate: hostgate.New(), shedsLeft: maxSheds, decoded: map[*tenant]time.Duration{}}
		f.origin = g.now().Add(-loop.Now())
		loop.EachTurn(f.handOver)
		f.gate.Attach(loop)
		loop.EachTurn(f.releaseIfDue)
		f.discoveries.next = loop.NewTimer(f.pollSome)
		f.releases = loop.NewTimer(func() {})
		f.server = httploop.New(loop, connLimits)
		loop.OnKill(f.server.Close)
		g.fronts = append(g.fronts, f)
	}
	g.decoders.free, g.inquiries.free = len(g.fronts), 1
	return nil
}

// startFronts runs on the backend's loop.
func (g *Gateway) startFronts() {
	for _, f := range g.fronts {
		f.hurry = g.env.NewTimer(f.handBack)
		g.env.EachTurn(f.handBack)
		f.loop.Start(g.env)
	}
	backend, takesGuests := g.env.(process.Thread)
	if !takesGuests {
		return
	}
	g.threads.backend = backend
	for _, f := range g.fronts {
		g.threads.fronts = append(g.threads.fronts, f.loop)
	}
	g.threads.most = min(len(g.fronts), threadsToSpare(g.process.Cores()))
	g.threads.set(0)
	backend.EachTurn(g.threads.review)
}

// drain takes no more queries. It may be called from any goroutine.
func (f *front) drain() {
	f.loop.Post(func() {
		f.server.Drain()
		for s := range f.streams.All {
			s.drain()
		}
	})
}

// close may be called from any goroutine.
func (f *front) close() {
	f.loop.Post(f.server.Close)
	f.loop.Stop()
}

// submit has a job answered, once the backend has ended it. One that has failed already is answered at once.
func (f *front) submit(j *Job) {
	f.g.unread.Add(-1)
	if j.request.failure != nil {
		f.g.startSpan(j)
		j.request.caller.answer(j)
		return
	}
	if stream, isStreamed := j.request.caller.(*streamCall); isStreamed && j.Shed == nil {
		stream.noteDeadline(j)
	}
	s := f.g.state.Load()
	j.sign()
	j.sentAfter = j.sending.after(f.g.process, f.origin, s.Deep)
	if j.Shed == nil && !j.request.admitted {
		j.conn.charge(j.tenant, j.request.meter.length, j.request.text, j.Query.Deadline)
	}
	f.g.startSpan(j)
	if f.g.hooks.Log.Samples(j.Query.Key, &j.Query.Digest) {
		f.g.openEntry(j)
	}
	f.read = append(f.read, j)
}

// handOver runs at the end of each of the front's turns.
func (f *front) handOver() {
	clear(f.decoded)
	if len(f.read) == 0 {
		return
	}
	jobs, g, at := f.read, f.g, f.g.now()
	f.gate.SetDeadline(g.state.Load().Deadline)
	g.gate.SetDeadline(g.state.Load().Deadline)
	f.read = make([]*Job, 0, len(jobs))
	g.env.Post(func() {
		now := g.now()
		for i, j := range jobs {
			prefetchJobs(jobs[i+1:])
			j.lag = (at.Sub(j.arrived)-j.decoding)/frontLagDivisor + now.Sub(at)
			g.forwarder.lag.waited(j.lag)
			g.forwarder.start(j, now.Sub(j.arrived))
		}
	})
}

// prefetchJobs asks for the memory of the next jobs, which another core wrote last.
func prefetchJobs(next []*Job) {
	if len(next) > 1 {
		prefetch.Value(next[1])
	}
	if len(next) > 0 {
		next[0].prefetchBytes()
	}
}

// prefetchLead is how many jobs ahead of its answer a job is first asked for.
const prefetchLead = 2

// prefetchAnswers asks for the memory of the jobs that follow the one at that index. Their calls have left the cache while they
// were scored.
func prefetchAnswers(jobs []*Job, at int) {
	if at+prefetchLead < len(jobs) {
		prefetch.Value(jobs[at+prefetchLead])
	}
	if next := at + 1; next >= 0 && next < len(jobs) {
		j := jobs[next]
		j.prefetchBytes()
		prefetch.Value(j.request.exchange)
		prefetchHolder(j.holder)
		prefetch.Slice(unsafe.Slice(unsafe.StringData(j.request.id), len(j.request.id)))
		if unary, ok := j.request.caller.(*unaryCall); ok {
			prefetch.Value(unary)
		}
	}
}

func prefetchHolder(h Holder) {
	if entry, ok := h.(*pooled); ok {
		prefetch.Value(&entry.owner)
	}
}

// prefetchBytes asks for the IDs of a job that has yet to be sent, or for the scores of one that has ended.
func (j *Job) prefetchBytes() {
	const usualBytes = 1 << 10
	for _, b := range [...][]byte{j.Query.Rows.IDs, j.result.Body} {
		prefetch.Slice(b[:min(len(b), usualBytes)])
	}
}

// releaseIfDue has the backend let go of the IDs whose answers have arrived. It runs ahead of each turn's writes, and not as a
// timer: a turn that has been paused skips its timers.
func (f *front) releaseIfDue() {
	if f.releaseAt == 0 || f.loop.Now() < f.releaseAt {
		return
	}
	if done := f.outbound.review(f.g.env.Now()); len(done) > 0 {
		f.g.env.Post(func() {
			for i, h := range done {
				if next := i + 4; next < len(done) {
					prefetchHolder(done[next])
				}
				h.Release()
			}
		})
	}
	f.releaseAt = 0
	if !f.outbound.empty() {
		f.releaseLater()
	}
}

func (f *front) releaseLater() {
	if f.releaseAt == 0 {
		f.releaseAt = f.loop.Now() + lookEvery
		f.releases.Set(f.releaseAt)
	}
}

// collect implements collector.
// A refusal is due at once, so it leaves among the turn's timers, ahead of the batches' writes.
func (f *front) collect(j *Job) {
	f.ended = append(f.ended, j)
	if j.result.Outcome == wire.Overloaded && !f.hurried {
		f.hurried = true
		f.hurry.Set(f.g.env.Now())
	}
}

// handBack runs at the end of each of the backend's turns.
func (f *front) handBack() {
	if len(f.ended) == 0 {
		return
	}
	jobs, at := f.ended, f.g.now()
	f.ended, f.hurried = make([]*Job, 0, len(jobs)), false
	f.hurry.Set(node.Never)
	f.loop.Post(func() {
		f.g.forwarder.lag.waited(f.g.since(at) * time.Duration(len(jobs)) / frontLagDivisor)
		f.releaseLater() // first, so that it is due after any pause that their reviews miss
		for i := -prefetchLead; i < len(jobs); i++ {
			prefetchAnswers(jobs, i)
			if i < 0 {
				continue
			}
			j := jobs[i]
			j.review(at, f.g.now())
			f.outbound.add(j)
			j.request.caller.answer(j)
		}
	})
}

// keep takes back the buffer that an answer was built in, unless it has outgrown the largest usual one.
func (f *front) keep(out []byte) {
	const longestScore = 25 // bytes of JSON
	if cap(out) <= 2*longestScore*wire.MaxProducts {
		f.out = out[:0]
	}
}
