package host

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"strconv"
	"syscall"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/proc"
)

// AbandonAfter is how long an agent and its bench keep a run going without a word from each other. It must outlast a partition.
const AbandonAfter = 5 * time.Minute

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
	node.Every(a.env, heartbeatEvery, func() { e.channel.flush(true) })
	return e
}

func (e *employer) lost(err error) {
	e.channel.attach(nil)
	refused := errors.Is(err, syscall.ECONNREFUSED)
	switch {
	case e.folder != "" && (refused || e.env.Now()-e.heard > AbandonAfter):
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
	case !w.Known && e.folder != "":
		return errors.New("another bench has taken the place of the last")
	case !w.Known:
		folder, err := openRunFolder(e.opts.Dir, w.Run)
		if err != nil {
			return err
		}
		e.folder, e.reserved = folder.Name(), append(e.reserved, folder)
		e.env.Log().Info("joined a bench", "folder", e.folder)
	}
	e.channel.attach(e.tether.conn)
	e.channel.flush(true)
	return nil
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
		e.measure(func(usage map[node.Role]Usage) {
			reply.Usage = usage
			reply.Busy, reply.Stolen = proc.HostTime()
			answer()
		})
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
	case req.Noise != nil:
		e.setNoise(*req.Noise)
	case req.Witness != nil:
		err = e.startWitness(req.Witness)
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
		port, lock, err := findPort(a.opts.Ports, a.listenHost())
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
