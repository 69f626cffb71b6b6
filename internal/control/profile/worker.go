package profile

import (
	"context"
	"errors"
	"os"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
)

var errDetached = errors.New("the worker has lost its connection to the profiler")

// SlotScorer is a Scorer that may call vacate, once the batch no longer needs its slot.
type SlotScorer func(ctx context.Context, parts []wire.Rows, vacate func()) ([]byte, wire.Model, error)

// ThroughWorker returns a Timer that reaches the model as a dispatcher does: by TLS to a worker with that many slots, which
// calls score. The worker shares the machine with the model, so a batch's time must include the worker's. It runs in this
// process until ctx ends.
func ThroughWorker(ctx context.Context, score SlotScorer, slots int) (Timer, error) {
	dir, err := os.MkdirTemp("", "larkspur-profile-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	if err := auth.Generate(dir); err != nil {
		return nil, err
	}
	near, err := newLoop(dir, node.Dispatcher)
	if err != nil {
		return nil, err
	}
	f := &feeder{env: near, open: map[uint64]*timed{}}
	addr, err := near.Listen("127.0.0.1:0", func(node.Conn) node.Handler { return f })
	if err != nil {
		near.Close()
		return nil, err
	}
	node.Every(near, wire.HeartbeatEvery, f.beat)
	go func() { _ = near.Run(ctx) }() // its end fails the batches that wait
	far, err := newLoop(dir, node.Worker)
	if err != nil {
		return nil, err
	}
	worker.New(far, worker.Options{
		Backend: &direct{ctx, far, score, slots}, Membership: config.Membership{Dispatchers: []config.Dispatcher{{Name: addr, Addr: addr}}},
	})
	go func() { _ = far.Run(ctx); near.Stop() }()
	return f.time, nil
}

func newLoop(credentials string, role node.Role) (*netloop.Loop, error) {
	creds, err := auth.Load(credentials, role)
	if err != nil {
		return nil, err
	}
	return netloop.New(netloop.Options{Self: node.Peer{Role: role, Name: "profile"}, Credentials: creds, AlwaysTLS: true})
}

// direct is a worker.Backend that looks into no failure, since any failure ends the profile.
type direct struct {
	ctx   context.Context
	env   node.Env
	score SlotScorer
	slots int
}

func (*direct) Model() wire.Model       { return wire.Model{} }
func (d *direct) Slots() int            { return d.slots }
func (*direct) Check(*worker.Job) error { return nil }

func (d *direct) Start(j *worker.Job) {
	var err error
	vacate := func() { d.env.Post(j.Vacate) }
	d.env.Go(func() { j.Scores, _, err = d.score(d.ctx, j.Parts, vacate) }, func() { j.Finish(d.env.Now(), err) })
}

// feeder is as much of a dispatcher as one worker needs. Its fields belong to its loop.
type feeder struct {
	env    *netloop.Loop
	conn   node.Conn // nil until the worker has attached
	unsent []*timed
	open   map[uint64]*timed
	last   uint64
}

// timed is a batch on its way.
type timed struct {
	wire.Batch
	call Call
	done chan error
}

func (f *feeder) time(parts []wire.Rows) (Call, error) {
	b := &timed{Batch: wire.Batch{StartBy: node.Never, Parts: parts}, done: make(chan error, 1)}
	f.env.Post(func() {
		f.last++
		b.ID, f.open[f.last], f.unsent = f.last, b, append(f.unsent, b)
		f.send()
	})
	select {
	case err := <-b.done:
		return b.call, err
	case <-f.env.Done():
		return Call{}, errDetached
	}
}

func (f *feeder) send() {
	if f.conn == nil {
		return
	}
	for _, b := range f.unsent {
		b.Sent = f.env.Now()
		b.Send(f.conn)
	}
	node.Flush(f.conn)
	f.unsent = f.unsent[:0]
}

func (f *feeder) beat() {
	if f.conn != nil {
		wire.SendHeartbeat(f.conn, wire.KindHeartbeat, f.env.Now())
	}
}

func (*feeder) Opened(node.Conn) {}

func (f *feeder) Closed(c node.Conn, _ error) {
	if c == f.conn {
		f.env.Stop()
	}
}

func (f *feeder) Frame(c node.Conn, kind byte, body []byte) {
	var r wire.Result
	switch {
	case kind == wire.KindHello:
		wire.SendHeartbeat(c, wire.KindWelcome, f.env.Now())
	case kind == wire.KindAttach:
		f.conn = c
		f.send()
	case kind == wire.KindResult && r.Parse(body) == nil:
		b := f.open[r.ID]
		delete(f.open, r.ID)
		b.call = Call{r.Started, r.Finished}
		if r.End != wire.Scored {
			b.done <- errors.New(string(r.Body))
		}
		close(b.done)
	}
}
