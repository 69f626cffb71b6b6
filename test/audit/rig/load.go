package rig

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/client"
	"larkspur/test/audit/judge"
)

// Traffic describes the load.
type Traffic struct {
	// Rated is the rate, as a multiple of the first rating.
	Rated float64
	// Interfaces carry the load in equal shares. Empty means all but those through the proxy.
	Interfaces []string
	// Resent is the share of IDs that are sent again, by any interface, at once or up to 4.7 s later.
	Resent float64
	// Unnamed is the share of queries that are sent without an ID. Half of the IDs that they are given are sent back.
	Unnamed float64
	// Rejected is the share of queries with a product that the audit's own model rejects.
	Rejected float64
	Unblamed bool // the model says 500 to those, and not 400
	// Versions are the model's versions that stock requests name, where "" names none.
	Versions []string
	// Tensors is the share of queries that hold the own tensors of the audit's model.
	Tensors float64
}

// Usual is the traffic that every case starts with.
var Usual = Traffic{Rated: 0.85, Resent: 0.03}

var resendDelays = []time.Duration{0, 0, time.Millisecond, 20 * time.Millisecond, Deadline, 3 * Deadline, 2 * time.Second, 4700 * time.Millisecond}

// sendBackDelays end past the ID window, since a generated ID is refused whenever it comes back.
var sendBackDelays = []time.Duration{0, Deadline, 2 * time.Second, 9 * time.Second}

// maxSockets is more than stock clients open behind the longest fault.
const maxSockets = 16_000

// patience is how long an attempt is waited for before it counts as never answered.
const patience = 20 * time.Second

type phase struct {
	Traffic
	from time.Duration
}

// load sends open-loop Poisson traffic. Each query has a goroutine, so no answer delays another query.
type load struct {
	cluster   *Cluster
	seed      uint64
	rating    float64
	libraries map[string]*client.Client
	proxy     atomic.Pointer[gateway]
	rolledOut sync.Map // by NAME/VERSION
	lastID    atomic.Uint64
	stopped   atomic.Bool
	running   sync.WaitGroup

	mu       sync.Mutex
	gateways []*gateway
	phases   []phase
}

func newLoad(c *Cluster, o Options) *load {
	l := &load{cluster: c, seed: o.Seed, rating: c.Latest().RatedQPS, libraries: map[string]*client.Client{}}
	// The kernel stops every thread that opens a socket while it grows the table of descriptors, so that is done now.
	if fd, err := unix.FcntlInt(c.log.Fd(), unix.F_DUPFD_CLOEXEC, maxSockets); err == nil {
		check(unix.Close(fd))
	}
	for _, name := range slices.Concat(interfaces[:2], o.Clients) {
		l.libraries[name] = must(client.Dial(c.ctx, client.Config{Addrs: addrs(c.Dispatchers), Name: name}))
	}
	for _, n := range c.Dispatchers {
		l.addGateway(n)
	}
	first := Usual
	first.Rated = cmp.Or(o.Rated, first.Rated)
	l.phases = []phase{{first, c.now()}}
	c.note(func(e *judge.Evidence) {
		e.Start, e.Rate = c.now(), func(at time.Duration) float64 { return l.traffic(at).Rated * l.rating }
	})
	l.running.Go(l.generate)
	l.running.Go(l.watchHost)
	return l
}

// SetTraffic changes the load from now on.
func (c *Cluster) SetTraffic(t Traffic) {
	c.Logf("traffic %+v", t)
	c.load.mu.Lock()
	defer c.load.mu.Unlock()
	c.load.phases = append(c.load.phases, phase{t, c.now()})
}

// Seen returns the attempts that have ended so far, of those that were due from a time on.
func (c *Cluster) Seen(from time.Duration) (attempts []judge.Attempt) {
	c.note(func(e *judge.Evidence) { attempts = slices.Clone(e.Attempts) })
	return slices.DeleteFunc(attempts, func(x judge.Attempt) bool { return x.Due < from })
}

func (l *load) traffic(at time.Duration) Traffic {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range slices.Backward(l.phases) {
		if p.from <= at {
			return p.Traffic
		}
	}
	return Usual
}

func (l *load) finish() {
	c := l.cluster
	c.note(func(e *judge.Evidence) { e.End = c.now() })
	l.stopped.Store(true)
	l.running.Wait()
	for _, library := range l.libraries {
		library.Close()
	}
}

func (l *load) fresh() (id uint64, r *rand.Rand) {
	id = l.lastID.Add(1)
	return id, rand.New(rand.NewPCG(l.seed, id))
}

func draw[T any](r *rand.Rand, choices []T) T { return choices[r.IntN(len(choices))] }

func (l *load) generate() {
	c := l.cluster
	for due := c.now(); !l.stopped.Load(); {
		time.Sleep(due - c.now())
		t := l.traffic(due)
		if len(t.Interfaces) == 0 {
			t.Interfaces = interfaces
		}
		id, r := l.fresh()
		q := newQuery(id, draw(r, sizes), Deadline, r)
		purpose, via := judge.Load, draw(r, t.Interfaces)
		if c.Models != nil {
			purpose = q.addFeatures(t, r)
			q.tensors = t.Tensors > 0 && r.Float64() < t.Tensors
		}
		if t.Versions != nil && l.libraries[via] == nil {
			q.version = draw(r, t.Versions)
		}
		q.unnamed = !strings.HasSuffix(via, "stream") && r.Float64() < t.Unnamed // a stream's replies are matched by ID
		l.offer(q, purpose, via, due, r)
		mayResend := !q.unnamed && purpose == judge.Load && q.version == ""
		if r.Float64() < t.Resent && mayResend {
			for range 1 + r.IntN(3) {
				l.offer(q, judge.Again, draw(r, t.Interfaces), due+draw(r, resendDelays), r)
			}
		}
		due += time.Duration(r.ExpFloat64() / (t.Rated * l.rating) * float64(time.Second))
	}
}

// offer sends an attempt when it is due. If it isn't accepted, it is sent once more, as docs/api.md advises.
func (l *load) offer(q *query, purpose judge.Purpose, via string, due time.Duration, seeds *rand.Rand) {
	c, r := l.cluster, rand.New(rand.NewPCG(seeds.Uint64(), 0))
	l.running.Go(func() {
		time.Sleep(due - c.now())
		first, id := l.send(q, purpose, via, l.pick("", r), due)
		if q.unnamed && id != "" && r.IntN(2) == 0 {
			back := *q
			back.unnamed, back.alias = false, id
			l.offer(&back, judge.SentBack, draw(r, interfaces), c.now()+draw(r, sendBackDelays), r)
		} else if !q.unnamed && purpose == judge.Load && invitesRetry(first.Outcome) {
			l.send(q, judge.Again, via, l.pick(first.Gateway, r), c.now())
		}
	})
}

func invitesRetry(o judge.Outcome) bool { return o == judge.Unavailable || o == judge.Broken }

func (l *load) send(q *query, purpose judge.Purpose, via string, g *gateway, due time.Duration) (judge.Attempt, string) {
	sent := judge.Attempt{Purpose: purpose, Via: via, Due: due}
	library := l.libraries[via]
	if protocol, ok := strings.CutPrefix(via, "proxy-"); ok {
		via, g = protocol, l.proxy.Load()
	}
	if t := q.tenant; t != nil {
		sent.Via, g = t.name+"/"+via, t.gateways[g.Name]
		if library != nil {
			library = t.library
		}
	}
	if library != nil {
		return l.observe(q, sent, func(ctx context.Context) reply { return askLibrary(ctx, library, q) })
	}
	sent.Gateway = g.Name
	return l.observe(q, sent, func(ctx context.Context) reply { return g.ask(ctx, via, q) })
}

// observe adds one exchange to the evidence, and returns it with the ID that the reply gave.
func (l *load) observe(q *query, x judge.Attempt, exchange func(context.Context) reply) (judge.Attempt, string) {
	c := l.cluster
	// A deadline on the context would reach the server, and shorten the query's own.
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	defer time.AfterFunc(max(patience, 3*q.deadline), cancel).Stop()
	x.ID, x.Size, x.Deadline, x.Sent = q.id, len(q.products), q.deadline, c.now()
	var connected atomic.Int64
	r := exchange(context.WithValue(ctx, connectedKey{}, func() { connected.Store(int64(c.now())) }))
	x.Connected, x.Generated = time.Duration(connected.Load()), q.unnamed
	x.Written = r.written
	x.Ended, x.Outcome, x.Dispatcher, x.Version, x.Local, x.Text = c.now(), r.outcome, r.dispatcher, r.version, r.local, r.text
	if r.outcome == judge.Predicted {
		x.Wrong, x.Misnamed, x.Text = !q.right(r), !q.wellNamed(r, l.wasRolledOut), r.model
	}
	c.note(func(e *judge.Evidence) { e.Attempts = append(e.Attempts, x) })
	return x, r.id
}
