package dispatch_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/virtual"
)

// storm is three dispatchers and three clients that resend IDs. It notes responses as dispatchers write them, so one
// that a client never reads still counts.
type storm struct {
	*rig
	random   *rand.Rand
	routers  []*route.Router
	attempts []*stormAttempt // by handle
	cuts     int
	// rations says that dispatchers tell clients to keep nearly every query back. bundled counts the refusals that shared a frame.
	rations bool
	bundled int
}

type stormAttempt struct {
	id, client    int
	generated     bool
	due, deadline time.Duration
	sent, ended   time.Duration
	results       []route.Result
	written       int // responses
}

func (c *stormAttempt) responded() bool { return c.written > 0 || responses(c.results) > 0 }

var stormNames = map[node.Role][]string{
	node.Dispatcher: {"a", "b", "c"}, node.Registrar: {"r0", "r1", "r2"}, node.Client: {"x", "y", "z"},
}

func newStorm(t *testing.T, seed uint64) *storm {
	t.Helper()
	s := &storm{rig: newCells(t, seed, stormNames[node.Dispatcher]...), random: rand.New(rand.NewPCG(seed, 2))}
	for _, name := range stormNames[node.Dispatcher] {
		s.nodes[name].Kill()
		s.restart(name)
	}
	for seat := range 6 {
		s.addMachine(s.snapshot.Catalog.Types[0], seat)
	}
	for _, name := range stormNames[node.Client] {
		s.routers = append(s.routers, s.newRouter(s.start(node.Client, name)))
	}
	s.world.RunFor(time.Second)
	return s
}

func (s *storm) newRouter(client *virtual.Node) *route.Router {
	return route.New(client, route.Options{
		Seeds: []string{s.dispatchers["a"].Addr()},
		Done: func(res *route.Result) {
			c := s.attempts[res.Handle]
			c.results, c.ended = append(c.results, *res), s.world.Now()
		},
		Stray: func(res *route.Result) { s.t.Errorf("a reply came after its query had ended: %+v", res) },
	})
}

func (s *storm) restart(name string) {
	old := s.nodes[name]
	if old.Alive() {
		return
	}
	var err error
	if n := s.start(old.Self().Role, name); old.Self().Role == node.Registrar {
		_, err = registrar.New(n, registrar.Options{Listen: s.snapshot.Registrars[name[1]-'0'], MaxKeys: fewKeys})
	} else {
		tap := &replyTap{Node: n, storm: s}
		_, err = dispatch.New(tap, dispatch.Options{Listen: s.dispatchers[name].Addr(), Controllers: []string{"127.0.0.1:7000"}})
		n.EachTurn(func() {
			for _, body := range tap.replies {
				if reply := new(wire.Reply); reply.Parse(body) == nil && reply.Outcome <= wire.DeadlineExceeded {
					s.attempts[reply.Tag/route.MaxOpen].written++
				}
			}
			for _, body := range tap.refusals {
				var m wire.Refusals
				must(s.t, m.Parse(body))
				s.bundled += m.Tags.Len() - 1
				for i := range m.Tags.Len() {
					s.attempts[m.Tags.Tag(i)/route.MaxOpen].written++
				}
			}
			tap.replies, tap.refusals = nil, nil
		})
	}
	must(s.t, err)
}

// replyTap keeps the replies that a dispatcher writes to clients.
type replyTap struct {
	*virtual.Node
	storm             *storm
	replies, refusals [][]byte
}

func (t *replyTap) Listen(addr string, accept func(node.Conn) node.Handler) (string, error) {
	return t.Node.Listen(addr, func(c node.Conn) node.Handler { return accept(tappedConn{c, t}) })
}

type tappedConn struct {
	node.Conn
	tap *replyTap
}

func (c tappedConn) Reserve(kind byte, size int, hold time.Duration) []byte {
	if kind == wire.KindStatus && c.tap.storm.rations && c.Peer().Role == node.Client {
		(&wire.Ration{Of: wire.ShortOfCPU, Gap: 10 * ms}).Send(c.Conn)
	}
	body := c.Conn.Reserve(kind, size, hold)
	if kind == wire.KindRefusals {
		c.tap.refusals = append(c.tap.refusals, body)
	}
	if kind == wire.KindReply && c.Peer().Role == node.Client {
		c.tap.replies = append(c.tap.replies, body)
	}
	return body
}

// offer sends IDs at random times in the span. A tenth are generated, and the rest go up to three times, from any client.
func (s *storm) offer(ids int, span time.Duration) {
	var deadlines []time.Duration
	for range 1 + s.random.IntN(3) {
		deadlines = append(deadlines, pick(s, deadline, deadline, 20*ms, 250*ms, 2*time.Second, 7*time.Second))
	}
	gaps := []time.Duration{0, virtual.Hop, 3 * ms, deadline, 110 * ms, 700 * ms, 2 * time.Second, registrar.Window}
	for id := range ids {
		at, generated := s.world.Now()+time.Duration(s.random.Int64N(int64(span))), id%10 == 0
		for n := range 1 + s.random.IntN(3) {
			c := &stormAttempt{id: id, client: s.random.IntN(3), generated: generated, deadline: pick(s, deadlines...)}
			c.due = at
			if n > 0 {
				c.due += pick(s, gaps...)
			}
			q, _ := route.Pack(fmt.Sprint("q", id), 1, []uint64{1}, nil, c.deadline)
			n := s.nodes[stormNames[node.Client][c.client]]
			q.Handle, q.Due, q.Generated = uint64(len(s.attempts)), n.Origin()+c.due, generated
			s.attempts = append(s.attempts, c)
			n.NewTimer(func() {
				c.sent = s.world.Now()
				s.routers[c.client].Send(&q)
			}).Set(q.Due)
			if generated {
				break
			}
		}
	}
}

// harm plays one fault on a node, from now on.
func (s *storm) harm(name, how string, length time.Duration, from ...node.Peer) {
	n, until := s.nodes[name], s.world.Now()+length
	switch how {
	case "kill":
		n.Kill()
		s.world.At(until, func() { s.restart(name) })
	case "pause":
		n.Pause()
		s.world.At(until, n.Resume)
	case "cut":
		s.cuts++
		rule := cut.Rule{ID: s.cuts, Peers: from}
		n.Cut(rule)
		s.world.At(until, func() { n.Heal(rule.ID) })
	}
}

// noteOutcome checks what no fault excuses.
func (s *storm) noteOutcome(paused []string) {
	answered := map[int][]*stormAttempt{}
	for _, c := range s.attempts {
		late := c.ended-c.due > 2*c.deadline && !slices.Contains(paused, stormNames[node.Client][c.client])
		if len(c.results) != 1 || c.written > 1 || late || (c.generated && responses(c.results) == 0) {
			s.t.Fatalf("an attempt ended as %+v", c)
		}
		if !c.responded() {
			continue
		}
		for _, other := range answered[c.id] {
			if (c.sent - other.sent).Abs() <= registrar.Window {
				s.t.Fatalf("two responses:\n%+v\n%+v", c, other)
			}
		}
		answered[c.id] = append(answered[c.id], c)
	}
}

var (
	storms       = flag.Int("storms", 15, "how many seeds each storm test plays")
	stormLengths = []time.Duration{ms, 10 * ms, 30 * ms, 70 * ms, 100 * ms, 150 * ms, 250 * ms, time.Second, 3 * time.Second, 7 * time.Second}
)

func pick[T any](s *storm, choices ...T) T { return choices[s.random.IntN(len(choices))] }

func eachStorm(t *testing.T, play func(*storm)) {
	t.Helper()
	for seed := range uint64(*storms) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			play(newStorm(t, seed))
		})
	}
}

func TestNoFaultAllowsASecondResponse(t *testing.T) {
	t.Parallel()
	eachStorm(t, func(s *storm) { s.harmEveryone(2000, 6*time.Second) })
}

func TestNoFaultAllowsASecondResponseToAKeptBackQuery(t *testing.T) {
	t.Parallel()
	var bundled atomic.Int64
	t.Cleanup(func() {
		if bundled.Load() < 1000 {
			t.Errorf("only %d refusals shared a frame", bundled.Load())
		}
	})
	eachStorm(t, func(s *storm) {
		s.rations = true
		s.world.RunFor(time.Second)
		s.harmEveryone(5000, 300*ms)
		bundled.Add(int64(s.bundled))
	})
}

// harmEveryone offers that many IDs, under random faults.
func (s *storm) harmEveryone(ids int, span time.Duration) {
	everyone := slices.Concat(stormNames[node.Dispatcher], stormNames[node.Client], stormNames[node.Registrar])
	s.offer(ids, span)
	var paused []string
	for end := s.world.Now() + span + registrar.Window; s.world.Now() < end; {
		s.world.RunFor(pick(s, stormLengths...) / 8)
		name, how := pick(s, everyone...), pick(s, "cut", "pause", "kill")
		if how == "kill" && s.nodes[name].Self().Role == node.Client {
			how = "cut"
		}
		var from []node.Peer // none means everyone
		for range s.random.IntN(5) {
			from = append(from, s.nodes[pick(s, everyone...)].Self())
		}
		if how == "pause" {
			paused = append(paused, name)
		}
		s.harm(name, how, pick(s, stormLengths...), from...)
	}
	s.world.RunFor(20 * time.Second)
	s.noteOutcome(paused)
}

// One dispatcher and two registrars stay well, so the library may call a query unavailable only if its ID was resent.
func TestTheLibraryRespondsWhileItCanReachTheRegistrars(t *testing.T) {
	t.Parallel()
	eachStorm(t, func(s *storm) {
		const span = 4 * time.Second
		s.offer(3000, span)
		for end := s.world.Now() + span; s.world.Now() < end; {
			s.world.RunFor(pick(s, stormLengths...) / 8)
			name := pick(s, "a", "b", "r0")
			var from []node.Peer
			for _, other := range stormNames[pick(s, node.Role(""), node.Client, node.Registrar)] {
				from = append(from, s.nodes[other].Self())
			}
			s.harm(name, pick(s, "cut", "pause", "kill"), pick(s, stormLengths...), from...)
		}
		s.world.RunFor(20 * time.Second)
		s.noteOutcome(nil)
		sends := map[int]int{}
		for _, c := range s.attempts {
			sends[c.id]++
		}
		for _, c := range s.attempts {
			if res := c.results[0]; sends[c.id] == 1 && (res.Outcome == wire.Duplicate || (res.Local && res.Outcome != wire.DeadlineExceeded)) {
				s.t.Fatalf("an ID's only attempt ended as %v (%s): %+v", res.Outcome, res.Body, c)
			}
		}
	})
}
