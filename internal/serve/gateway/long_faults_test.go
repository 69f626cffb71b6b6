package gateway

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"larkspur/internal/base/httploop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/process"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/known"
	"larkspur/lab/long"
	"larkspur/lab/virtual"
	"larkspur/lab/virtual/tcp"
)

// staged is a gateway in virtual time: its connections, its backend, the holds of its answers, and three registrars. A request's path
// is its ID. Its only response is a refusal.
type staged struct {
	*refusing
	node      *virtual.Node
	forwarder *forwarder
	server    *httploop.Server
	outbound  outbound
	state     State
	library   *tcp.Library
}

var responded = wire.Overloaded.String()

func stage(t *testing.T) *staged {
	long.Unraced(t)
	return startRefusing(t).stage("g")
}

func (c *refusing) stage(name string) *staged {
	s := &staged{refusing: c}
	s.node, s.forwarder = c.startForwarder(name, nil, func(state State) { s.state = state })
	s.server = httploop.New(tcp.Loop{Node: s.node}, connLimits)
	node.Every(s.node, lookEvery, func() {
		for _, h := range s.outbound.review(s.node.Now()) {
			h.Release()
		}
	})
	s.RunFor(time.Minute)
	s.library = tcp.NewLibrary(s.connect)
	s.RunFor(5 * time.Second)
	return s
}

func (s *staged) connect(receive func([]byte)) *tcp.Socket {
	socket, c := tcp.New(s.node, receive), &stagedConn{staged: s}
	c.conn.served = s.server.Serve(socket, true, 0, c)
	socket.Arrive = c.conn.served.Arrive
	return socket
}

// ask sends an ID on a new connection, and returns its outcome.
func (s *staged) ask(id string) string {
	other := tcp.NewLibrary(s.connect)
	other.Call(id, 0)
	s.RunFor(3 * time.Second)
	return other.Answers[id]
}

// queueCopy fills the connection's streams with 100 calls a second. Then it has an ID answered, and puts a copy of it behind them.
func (s *staged) queueCopy() {
	for i := range maxPerConn {
		s.library.Call(fmt.Sprint(i), 10)
		s.RunFor(10 * time.Millisecond)
	}
	if got := s.ask("copy"); got != responded {
		s.t.Fatalf("the first attempt ended %q", got)
	}
	s.library.Call("copy", 10)
}

// heal ends the fault, and checks that the copy gets no response, and that a new ID does.
func (s *staged) heal() {
	s.library.Socket.Cut(false, false)
	s.library.Reconnect()
	s.RunFor(10 * time.Second)
	if got := s.library.Answers["copy"]; got == responded || got == "" {
		s.t.Errorf("the copy ended %q", got)
	}
	s.library.Call("new", 10)
	s.RunFor(3 * time.Second)
	if got := s.library.Answers["new"]; got != responded {
		s.t.Errorf("a new ID ended %q", got)
	}
}

type stagedConn struct {
	*staged
	conn conn
}

func (*stagedConn) RoundTrip(time.Duration) {}
func (*stagedConn) Cancelled()              {}
func (*stagedConn) Closed()                 {}
func (c *stagedConn) Request(x *httploop.Exchange) httploop.Receiver {
	q, _ := route.Pack(x.Field(":path")[1:], 1, []uint64{1}, nil, time.Second)
	call := &stagedCall{staged: c.staged, call: &call{exchange: x}}
	call.job = &Job{Query: q, conn: &c.conn, collector: call, sending: sending{earliest: x.Earliest()}}
	return call
}

type stagedCall struct {
	*staged
	*call
	job *Job
}

func (*stagedCall) Done() {}

func (c *stagedCall) BodyEnd() {
	epoch := time.Now()
	c.job.arrived, c.job.sentAfter = epoch.Add(c.node.Now()), c.job.sending.after(process.OS{}, epoch, c.state.Deep)
	c.forwarder.start(c.job, 0)
}

func (c *stagedCall) collect(j *Job) {
	c.node.Post(func() {
		text := j.result.Outcome.String()
		c.outbound.add(j)
		c.exchange.Announce(http.StatusOK, nil, len(text))
		c.exchange.Write([]byte(text), c)
		c.exchange.Finish(nil)
	})
}

func (c *stagedCall) Left() {
	if c.job.holder != nil {
		c.outbound.left(c.job)
	}
}

// meanwhile is what may happen during a fault.
var meanwhile = map[string]func(*staged){
	"for minutes":                func(s *staged) { s.RunFor(5 * time.Minute) },
	"past the end of the memory": func(s *staged) { s.RunFor(registrar.LongestMemory + 35*time.Minute) },
	"with a majority that loses its memory": func(s *staged) {
		s.startRegistrars()
		s.RunFor(5 * time.Minute)
	},
	"with the registrars out of reach": func(s *staged) {
		s.node.Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Registrar}})
		s.RunFor(time.Minute)
		s.node.Heal(1)
		s.RunFor(time.Minute)
	},
}

func TestAPartitionBreaksNoConnectionWhoseAnswersHaveArrived(t *testing.T) {
	for name, wait := range meanwhile {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stage(t)
			s.library.Call("answered", 10)
			s.RunFor(50 * time.Millisecond)
			s.library.Socket.Cut(false, true)
			s.library.Call("answered", 10) // it brings a ping, which is lost
			s.RunFor(50 * time.Millisecond)
			s.library.Socket.Cut(true, true)
			s.queueCopy()
			wait(s)
			if s.library.Socket.Broken || !s.outbound.empty() {
				t.Error("the connection has been broken, or an ID is still held")
			}
			s.heal()
		})
	}
}

func TestAPartitionBreaksNoConnectionWhoseAnswerIsOnItsWay(t *testing.T) {
	for _, lostPings := range []time.Duration{0, 3 * time.Minute} {
		t.Run(fmt.Sprint("behind lost pings of ", lostPings), func(t *testing.T) {
			t.Parallel()
			s := stage(t)
			s.library.Socket.Cut(false, true)
			s.RunFor(lostPings)
			s.library.Call("lost", 10)
			s.RunFor(time.Second)
			s.library.Socket.Cut(true, true)
			s.queueCopy()
			meanwhile["past the end of the memory"](s)
			if s.library.Socket.Broken {
				t.Error("the connection has been broken")
			}
			if got := s.ask("lost"); got != wire.Duplicate.String() {
				t.Errorf("another attempt at the ID whose answer is on its way ended %q", got)
			}
			s.heal()
		})
	}
}

func TestACopyThatQueuesWhileOnlyItsDirectionIsHeldUpGetsNoResponse(t *testing.T) {
	for name, wait := range meanwhile {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stage(t)
			s.library.Socket.Cut(true, false)
			s.queueCopy()
			wait(s)
			s.heal()
		})
	}
}

func coveredWait(s *staged) { s.RunFor(20 * time.Minute) }

// beyondTheMemory plays a case once the registrars have forgotten its ID, in either way.
func beyondTheMemory(t *testing.T, play func(*testing.T, func(*staged))) {
	for _, name := range []string{"past the end of the memory", "with a majority that loses its memory"} {
		t.Run(name, func(t *testing.T) { play(t, meanwhile[name]) })
	}
}

// sendCopyOnANewConnection is what a pool does once the request ahead of the copy has failed, and curl once its connection has broken.
func sendCopyOnANewConnection(t *testing.T, wait func(*staged)) {
	s := stage(t)
	first := s.ask("a")
	wait(s)
	if second := s.ask("a"); first != responded || second != wire.Duplicate.String() {
		t.Errorf("the attempts ended %q and %q", first, second)
	}
}

func TestACopyThatComesOnANewConnectionAfterTwentyMinutesIsADuplicate(t *testing.T) {
	sendCopyOnANewConnection(t, coveredWait)
}

func TestKnownIssueAnUndatedCopyOnANewConnectionIsADuplicateBeyondTheMemory(t *testing.T) {
	known.Issue(t, "it is byte for byte a new request")
	beyondTheMemory(t, sendCopyOnANewConnection)
}

// pauseWithAnAnswerOnItsWay sends the copy to another gateway. The first one's kernel goes on sending to a caller that reads slowly.
func pauseWithAnAnswerOnItsWay(t *testing.T, wait func(*staged)) {
	s := stage(t)
	other := s.stage("other")
	s.library.Socket.Cut(false, true)
	s.library.Call("a", 10)
	s.RunFor(time.Second)
	if s.outbound.empty() {
		t.Fatal("no answer is on its way")
	}
	s.node.Pause()
	wait(other)
	if got := other.ask("a"); got != wire.Duplicate.String() {
		t.Errorf("the copy ended %q", got)
	}
}

func TestAnIDOutlastsItsAnswerInAGatewayThatIsPausedForTwentyMinutes(t *testing.T) {
	pauseWithAnAnswerOnItsWay(t, coveredWait)
}

func TestAnIDOutlastsItsAnswerInAPausedGatewayBeyondTheMemory(t *testing.T) {
	pauseWithAnAnswerOnItsWay(t, meanwhile["past the end of the memory"])
}

func TestKnownIssueAnIDOutlastsItsAnswerInAPausedGatewayThroughALoss(t *testing.T) {
	known.Issue(t, "the copy comes after a loss, and no node that can be reached has heard of its ID")
	pauseWithAnAnswerOnItsWay(t, meanwhile["with a majority that loses its memory"])
}

// callFromAfar makes 25 calls of 2 KiB a second, over a round trip of 450 ms.
func callFromAfar(s *staged, span time.Duration) {
	s.library.Socket.Delay = 225 * time.Millisecond
	for i := range span / (40 * time.Millisecond) {
		s.library.Call(fmt.Sprint(int(i)), 2<<10)
		s.RunFor(40 * time.Millisecond)
	}
	s.library.Call("last", 2<<10)
	s.RunFor(3 * time.Second)
	if got := s.library.Answers["last"]; got != responded {
		s.t.Errorf("its last call ended %q", got)
	}
}

func TestKnownIssueAFarCallerIsServedSoonAfterAMajorityHasLostItsMemory(t *testing.T) {
	known.Issue(t, "its only proof is the slow one, which needs the whole memory")
	s := stage(t)
	s.At(s.Now()+time.Minute, func() { s.startRegistrars() })
	callFromAfar(s, 10*time.Minute)
}

func TestKnownIssueACallerThatKeepsItsStreamsFullIsServedForGood(t *testing.T) {
	known.Issue(t, "nothing shows how long its calls have queued in its library, if no limit of ours has room for them all")
	s := stage(t)
	library := s.cramped()
	const calls = 16 * int(registrar.LongestMemory/(3*time.Second))
	for i := range calls {
		library.Call(fmt.Sprint(i), 10)
	}
	s.RunFor(2 * registrar.LongestMemory)
	if got := library.Answers[fmt.Sprint(calls-1)]; got != responded {
		t.Errorf("its last call ended %q", got)
	}
}

func TestAFarCallerIsServedForLongerThanTheRegistrarsRemember(t *testing.T) {
	long.Test(t)
	callFromAfar(stage(t), registrar.LongestMemory)
}

func TestACopyOnANewConnectionJustAfterAPausePastTheMemoryGetsNoResponse(t *testing.T) {
	s := stage(t)
	first := s.ask("a")
	s.RunFor(3 * registrar.Window) // or the registrars would keep the ID for as long as the gateway is silent
	s.node.Pause()
	meanwhile["past the end of the memory"](s)
	s.node.Resume()
	s.RunFor(afterPause * 9 / 10)
	accepting := s.state.Accepting
	if second, later := s.ask("a"), s.ask("a"); !accepting || first != responded || second != wire.Unavailable.String() || later != responded {
		t.Errorf("accepting is %v; the attempts ended %q and %q, and a later query with the ID %q", accepting, first, second, later)
	}
}
