package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/long"
	"larkspur/lab/virtual"
)

// stockProxy is a client that says that it is a proxy, and holds the ID of its latest response.
type stockProxy struct {
	*virtual.Node
	rig     *rig
	router  *route.Router
	hold    *route.Hold
	outcome wire.Outcome
}

type proxyGreeting struct {
	node.Handler
	run uint64
}

func (g proxyGreeting) Opened(c node.Conn) {
	g.Handler.Opened(c)
	wire.Proxy{Run: g.run}.Send(c)
}

func (p *stockProxy) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	return p.Node.Dial(addr, role, proxyGreeting{h, wire.Key(p.Self().Name)})
}

func (r *rig) stockProxy(name string) *stockProxy {
	p := &stockProxy{Node: r.start(node.Client, name), rig: r}
	done := func(res *route.Result) { p.hold, p.outcome = p.router.Hold(res), res.Outcome }
	p.router = route.New(p, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: done})
	r.world.RunFor(time.Second)
	return p
}

func (p *stockProxy) ask(id string) wire.Outcome {
	q, _ := route.Pack(id, 1, []uint64{1}, nil, deadline)
	q.Due, p.outcome = p.Now(), wire.Unavailable
	p.Post(func() { p.router.Send(&q) })
	p.rig.world.RunFor(time.Second)
	return p.outcome
}

// A proxy that is cut off resets its caller's connection, and the caller's library sends its copy to another. To its dispatcher it
// looks just like one that is paused with the answer in its kernel, so the ID is kept until it is heard again.
func TestAProxysIDIsKeptAndThenComesFree(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, isCutOff := range []bool{false, true} {
		r := newRig(t, few)
		x, y := r.stockProxy("x"), r.stockProxy("y")
		x.ask("same")
		x.hold.Release()
		if isCutOff {
			x.Cut(cut.Rule{ID: 1})
			r.world.RunFor(registrar.LongestMemory + time.Minute)
			if got := y.ask("same"); got != wire.Duplicate {
				t.Errorf("while the proxy is silent, the ID is %v", got)
			}
			x.Heal(1)
			r.world.RunFor(time.Minute)
		}
		r.world.RunFor(registrar.Keep)
		kept := y.ask("same")
		r.world.RunFor(registrar.LongestMemory - registrar.Keep)
		if later := y.ask("same"); kept != wire.Duplicate || later != wire.Predicted {
			t.Errorf("cut off: %v, and the ID is %v, and then %v", isCutOff, kept, later)
		}
	}
}

// No waking gets as far as dropping the answer.
func TestAProxysAnswerKeepsItsIDThroughPausesWithWakingsBetween(t *testing.T) {
	r := newRig(t, few)
	x := r.stockProxy("x")
	table := outcomes{}
	y := r.sender("y", table)
	x.ask("same")
	for range 4 {
		x.Pause()
		r.world.RunFor(100 * time.Second)
		x.Resume()
		r.world.RunFor(300 * ms)
	}
	y.send(0, "same", deadline, "a")
	r.world.RunFor(time.Second)
	expectKinds(t, table["same"], wire.Duplicate)
}
