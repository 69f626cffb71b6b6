package host

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"larkspur/internal/lab/cloud"
	"larkspur/internal/lab/proc"
	"larkspur/internal/node"
)

// abandonAfter is how long an agent keeps a run going without a word from its bench. It must outlast a partition.
const abandonAfter = 5 * time.Minute

// employer is an agent's link to its bench.
type employer struct {
	*Agent
	tether     *tether
	channel    channel[Event, Request]
	heard      time.Duration
	quietUntil time.Duration
}

func newEmployer(a *Agent) *employer {
	e := &employer{Agent: a}
	e.tether = &tether{env: a.env, addr: a.opts.Bench, role: node.Operator, frame: e.frame, lost: e.lost, opened: func(c node.Conn) {
		node.SendJSON(c, kindHello, hello{a.session, a.opts.Build, a.opts.Profile})
	}}
	e.tether.start()
	a.env.EachTurn(func() { e.channel.flush(false) })
	node.Every(a.env, beat, func() { e.channel.flush(true) })
	return e
}

func (e *employer) lost(err error) {
	e.channel.attach(nil)
	refused := errors.Is(err, syscall.ECONNREFUSED)
	switch {
	case e.folder != "" && (refused || e.env.Now()-e.heard > abandonAfter):
		e.quit(errors.New("the bench has gone"))
	case e.folder == "" && err != nil && !refused && !errors.Is(err, io.EOF):
		e.complain(err.Error())
	}
}

// complain says why the agent hasn't joined, but not at every attempt.
func (e *employer) complain(why string) {
	if now := e.env.Now(); now >= e.quietUntil {
		e.quietUntil = now + 10*time.Second
		e.env.Log().Warn("can't join the bench; trying again", "addr", e.opts.Bench, "why", why)
	}
}

// quit ends the run. The next bench meets a new session, even if it is the same bench.
func (e *employer) quit(err error) {
	e.tether.stop()
	e.channel, e.session = channel[Event, Request]{}, e.env.Rand().Uint64()
	e.endShift(func() {
		e.opts.Ended(err)
		e.env.NewTimer(e.tether.start).Set(e.env.Now() + time.Second)
	})
}

func (e *employer) frame(kind byte, body []byte) {
	e.heard = e.env.Now()
	var err error
	if kind == kindWelcome {
		err = e.welcome(body)
	} else {
		var b batch[Request]
		b, err = e.channel.receive(body)
		for i := 0; i < len(b.Items) && e.folder != ""; i++ {
			e.obey(&b.Items[i])
		}
	}
	if err != nil {
		e.quit(err)
	}
}

func (e *employer) welcome(body []byte) error {
	var w welcome
	switch err := json.Unmarshal(body, &w); {
	case err != nil:
		return err
	case w.Later:
		e.complain(w.Refusal)
		return nil
	case w.Refusal != "":
		return errors.New(w.Refusal)
	case !w.Known:
		e.endShift(func() {})
		e.channel = channel[Event, Request]{}
		if e.folder, err = runFolder(e.opts.Dir, w.Run); err != nil {
			return err
		}
		e.env.Log().Info("joined a bench", "folder", e.folder)
	}
	e.channel.attach(e.tether.conn)
	e.channel.flush(true)
	return nil
}

// runFolder returns a run's folder, which is still there if the host lost power, and deletes those of earlier runs.
func runFolder(dir string, run uint64) (string, error) {
	const prefix = "larkspur-run-"
	name := fmt.Sprintf("%s%016x", prefix, run)
	if err := os.MkdirAll(filepath.Join(dir, name), 0o700); err != nil {
		return "", err
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if old, _ := filepath.Match(prefix+"????????????????", entry.Name()); old && entry.Name() != name {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return filepath.Join(dir, name), err
}

func (e *employer) obey(req *Request) {
	s, reply := e.shift, &Reply{ID: req.ID}
	var err error
	answer := func() {
		if err != nil {
			reply.Error = err.Error()
		}
		if req.ID != 0 && s == e.shift {
			e.tell(Event{Reply: reply})
		}
	}
	switch {
	case req.Measure:
		e.measure(func(usage map[node.Role]Usage) { reply.Usage, reply.Stolen = usage, proc.Stolen(); answer() })
		return
	case req.CopyDisks:
		e.env.Go(func() { err = copyDisks(s.folder) }, answer)
		return
	case req.Ledger != "":
		e.env.Go(func() { reply.Ledger, err = readLedger(s.folder, req.Ledger) }, func() { reply.Now = LedgerClock(); answer() })
		return
	case req.Rows != nil:
		e.env.Go(func() { reply.Rows, err = readRows(s.folder, req.Rows) }, answer)
		return
	case req.End:
		e.quit(nil)
	case req.Reserve > 0:
		reply.Addrs, err = e.reserve(req.Reserve)
	case req.Start != nil:
		err = e.start(req.Start)
	case req.Carry != nil && e.carrier == nil && e.opts.Runs(node.Worker):
		e.carrier = newCarrier(e.Agent, *req.Carry)
	case req.Act != nil && e.carrier != nil && e.carrier.machines[req.Act.Node] != nil:
		e.carrier.act(*req.Act)
	case req.Act != nil:
		e.act(*req.Act)
	default:
		err = errors.New("this agent doesn't do that")
	}
	answer()
}

func (a *Agent) act(act Act) {
	if c := a.named[act.Node]; c != nil && a.running[c] {
		c.signal(act.Signal)
		if act.Line != nil {
			c.send(act.Line)
		}
	}
}

func (a *Agent) reserve(n int) (addrs []string, err error) {
	for range n {
		port, lock, err := claimPort(a.opts.Ports, a.listenHost())
		if err != nil {
			return nil, err
		}
		a.reserved = append(a.reserved, lock)
		addrs = append(addrs, net.JoinHostPort(a.opts.Advertise, strconv.Itoa(port)))
	}
	return addrs, nil
}

// listenHost is where roles listen: on loopback alone, unless the host advertises something else.
func (a *Agent) listenHost() string {
	if IsLoopback(a.opts.Advertise) {
		return a.opts.Advertise
	}
	return "0.0.0.0"
}

// IsLoopback reports whether a host's name or address stands for this host alone.
func IsLoopback(name string) bool { return name == "localhost" || net.ParseIP(name).IsLoopback() }

func readLedger(folder, name string) ([]cloud.Entry, error) {
	h, err := homeOf(folder, name)
	if err != nil {
		return nil, err
	}
	return cloud.ReadLedger(h.disk())
}

func readRows(folder string, e *Extract) ([]byte, error) {
	h, err := homeOf(folder, e.Node)
	if err != nil {
		return nil, err
	}
	f, err := os.Open(h.rows())
	if err != nil {
		return nil, err
	}
	piece := make([]byte, 4<<20)
	n, err := f.ReadAt(piece, e.Offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return piece[:n], errors.Join(err, f.Close())
}
