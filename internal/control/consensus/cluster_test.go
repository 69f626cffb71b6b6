package consensus

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/virtual"
)

// cluster runs members in virtual time, and judges all that they apply and claim.
type cluster struct {
	t         testing.TB
	world     *virtual.World
	peers     []string
	seats     []*seat
	unguarded bool
	named     bool                    // the first command is the cluster's name
	wrap      func(node.Env) node.Env // if set, it stands between each member and its node

	history    []string       // version i+1's content, as first applied anywhere
	leaders    map[uint64]int // by term
	violations []string
	proposed   int
	trace      []string
}

// seat is one member, across its restarts.
type seat struct {
	*Member
	node     *virtual.Node
	disk     *MemoryDisk
	versions *versions
	saveTime time.Duration
	epoch    uint64   // in its Identity
	flags    []string // its Options.Peers
}

// versions is a state machine in which each command is the content of the next version.
type versions struct {
	c    *cluster
	list []string
}

func (v *versions) Apply(command []byte) any {
	v.list = append(v.list, string(command))
	v.c.saw(len(v.list), string(command))
	return len(v.list)
}

func (v *versions) Snapshot() []byte {
	b, _ := json.Marshal(v.list)
	return b
}

func (v *versions) Restore(snapshot []byte) error {
	err := json.Unmarshal(snapshot, &v.list)
	for i, content := range v.list {
		v.c.saw(i+1, content)
	}
	return err
}

func (c *cluster) saw(version int, content string) {
	if version > len(c.history) {
		c.history = append(c.history, content)
	} else if first := c.history[version-1]; first != content {
		c.violate("version %d is both %q and %q", version, first, content)
	}
}

func (c *cluster) violate(format string, args ...any) {
	c.violations = append(c.violations, fmt.Sprintf("%v: ", c.world.Now())+fmt.Sprintf(format, args...))
}

// newCluster makes the seats, and starts none.
func newCluster(t testing.TB, seed uint64, members int) *cluster {
	c := &cluster{t: t, world: virtual.NewWorld(seed), leaders: map[uint64]int{}}
	for i := range members {
		c.peers = append(c.peers, fmt.Sprintf("controller-%d", i))
		c.seats = append(c.seats, &seat{disk: new(MemoryDisk)})
	}
	for _, s := range c.seats {
		s.flags = c.peers
	}
	t.Cleanup(func() {
		if len(c.violations) > 0 {
			t.Errorf("seed %d: %q", seed, c.violations)
		}
	})
	return c
}

// boot starts a new cluster, and waits for its leader.
func boot(t testing.TB, seed uint64, members int) *cluster {
	c := newCluster(t, seed, members)
	for i := range members {
		c.launch(i, true)
	}
	c.awaitLeader()
	return c
}

func (c *cluster) start(members ...int) {
	for _, i := range members {
		c.launch(i, false)
	}
}

func (c *cluster) launch(i int, newCluster bool) {
	s := c.seats[i]
	s.node, s.versions = c.world.Start(node.Peer{Role: node.Controller, Name: c.peers[i]}), &versions{c: c}
	var env node.Env = s.node
	if c.wrap != nil {
		env = c.wrap(env)
	}
	var err error
	s.Member, err = New(env, Options{
		Peers: s.flags, Index: slices.Index(s.flags, c.peers[i]),
		Disk: slowDisk{s.disk, s}, Machine: s.versions, NewCluster: newCluster, unguarded: c.unguarded,
		Identify:  func(log *State) Identity { return c.identify(s, log) },
		Serve:     func(_ json.RawMessage, reply func(json.RawMessage)) { reply(fmt.Append(nil, i)) },
		OnFailure: func(err error) { c.violate("member %d failed: %v", i, err) },
		OnChange: func(st Status) {
			c.trace = append(c.trace, fmt.Sprint(c.world.Now(), i, st))
			if !st.Leading {
				return
			}
			if other, taken := c.leaders[st.Term]; taken {
				c.violate("term %d is led by %d and by %d", st.Term, other, i)
			}
			c.leaders[st.Term] = i
		},
	})
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) identify(s *seat, log *State) Identity {
	id, v := Identity{Epoch: s.epoch}, s.versions
	if c.named && log != nil {
		v = &versions{c: new(cluster)}
		_ = log.Replay(v) // which this test wrote
	}
	if c.named && len(v.list) > 0 {
		id.Cluster = v.list[0]
	}
	return id
}

func (c *cluster) kill(members ...int) {
	for _, i := range members {
		c.seats[i].node.Kill()
	}
}

func (s *seat) up() bool { return s.node != nil && s.node.Alive() }

func (s *seat) joined() bool { return s.up() && s.Status().Recovering == "" }

func (c *cluster) leader() int {
	return slices.IndexFunc(c.seats, func(s *seat) bool { return s.up() && s.Status().Leading })
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	if !c.world.RunUntil(10*time.Second, done) {
		c.t.Fatalf("still no %s at %v; last changes: %q", what, c.world.Now(), c.trace[max(0, len(c.trace)-12):])
	}
}

func (c *cluster) awaitLeader() int {
	c.t.Helper()
	c.await("leader", func() bool { return c.leader() >= 0 })
	return c.leader()
}

// awaitAgreement waits until every member has applied every version.
func (c *cluster) awaitAgreement() {
	c.t.Helper()
	c.await("agreement", func() bool {
		return !slices.ContainsFunc(c.seats, func(s *seat) bool { return !s.joined() || len(s.versions.list) != len(c.history) })
	})
}

// propose offers a member a new content, and checks that what it says of the outcome is true.
func (c *cluster) propose(i int, done func(error)) {
	c.proposed++
	content := fmt.Sprint("content ", c.proposed)
	c.seats[i].Propose([]byte(content), func(version any, err error) {
		if err == nil && c.history[version.(int)-1] != content {
			c.violate("%q was acknowledged as version %d, which is something else", content, version)
		}
		done(err)
	})
}

// save returns the outcome of one proposal.
func (c *cluster) save(i int) (outcome error) {
	c.t.Helper()
	ended := false
	c.propose(i, func(err error) { outcome, ended = err, true })
	c.await("outcome", func() bool { return ended })
	return outcome
}

func (c *cluster) mustSave(count int) {
	c.t.Helper()
	for range count {
		if err := c.save(c.awaitLeader()); err != nil {
			c.t.Fatal(err)
		}
	}
}
