package registrar

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/virtual"
)

// addOldKeys gives the last two registrars so many keys between them, from 1,000 on, at every age but the last minutes'.
func (c *cluster) addOldKeys(keys uint64) {
	for key := range keys {
		t := c.servers[1+key%2].keys
		s, _ := t.home(1000 + key)
		t.addOld(s, Key{Hash: 1000 + key}, exactTicks+1+int(key%6000))
	}
}

func (c *cluster) expectOldKeys(s *Server, keys uint64) {
	c.t.Helper()
	for key := range keys {
		if v := s.keys.add(1000 + key); v != used {
			c.t.Fatalf("key %d gets vote %d", key, v)
		}
	}
}

// awaitPiece runs until the first registrar has just taken a piece of the second one's.
func (c *cluster) awaitPiece() {
	s := c.servers[0]
	c.RunUntil(2*LookBack, func() bool {
		if s.recovery.restart == nil {
			return false
		}
		from := s.recovery.restart.sources[0]
		return s.Voting() || (from.conn != nil && from.next != 0 && from.asked == node.Never)
	})
}

func TestACopyEndsThoughItsSourceStallsAgainAndAgain(t *testing.T) {
	t.Parallel()
	const keys = 200_000
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	c.addOldKeys(keys)
	c.disks[0] = new(fakeDisk)
	s := c.restart(0)
	for stalls := 0; !s.Voting(); stalls++ {
		if stalls > 4*keys/pieceKeys {
			t.Fatalf("it hasn't ended after %d stalls", stalls)
		}
		c.awaitPiece()
		c.registrars[1].Pause()
		c.RunFor(redialAfter + time.Second)
		c.registrars[1].Resume()
	}
	c.expectOldKeys(s, keys)
}

// Another run has its keys in other places.
func TestACopyBeginsAgainIfItsSourceRestarts(t *testing.T) {
	t.Parallel()
	const keys = 200_000
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	c.addOldKeys(keys)
	c.disks[0] = new(fakeDisk)
	s := c.restart(0)
	c.awaitPiece()
	c.RunFor(20 * ms)
	c.restart(1)
	c.addOldKeys(keys)
	c.RunUntil(time.Minute, s.Voting)
	c.expectOldKeys(s, keys)
}

// crowdedCore is a registrar's Env on which every key takes time, whether it is voted on or copied.
type crowdedCore struct{ *virtual.Node }

func (e crowdedCore) Listen(addr string, accept func(node.Conn) node.Handler) (string, error) {
	return e.Node.Listen(addr, func(c node.Conn) node.Handler { return crowdedHandler{accept(c), e.Node} })
}

func (e crowdedCore) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	return e.Node.Dial(addr, role, crowdedHandler{h, e.Node})
}

type crowdedHandler struct {
	node.Handler
	core *virtual.Node
}

func (h crowdedHandler) Frame(c node.Conn, kind byte, body []byte) {
	const perCopiedKey = 3 * time.Microsecond
	switch kind {
	case kindKeys:
		h.core.Block(time.Duration(len(body)/copiedBytes) * perCopiedKey)
	case kindReservation:
		h.core.Block(time.Duration(len(body)/reservationBytes) * perKey)
	}
	h.Handler.Frame(c, kind, body)
}

// Two registrars copy at once, so every ID needs the vote of one that copies.
func TestACopyGivesWayToVotes(t *testing.T) {
	t.Parallel()
	const keys, perSecond, within = 1_500_000, 10_000, 66 * ms
	c := newCluster(t, 1, 3, 0)
	c.addOldKeys(keys)
	for i := range 2 {
		c.registrars[i].Kill()
		c.registrars[i] = c.Start(node.Peer{Role: node.Registrar, Name: c.addrs[i]})
		c.registrars[i].SetOwnCores(1)
		c.servers[i] = must(New(crowdedCore{c.registrars[i]}, Options{Listen: c.addrs[i]}))
	}
	var verdicts [Untimely + 1]int
	n, hold := c.Start(node.Peer{Role: node.Dispatcher, Name: "dispatcher"}), new(Hold)
	reserver := NewReserver(n, c.addrs, func(_ uint64, v Verdict) { verdicts[v]++ })
	node.Every(n, ms, func() {
		for range perSecond / 1000 {
			reserveNow(reserver, hold, n.Rand().Uint64(), 0, n.Now()+within)
		}
	})
	c.RunFor(copyAfter + time.Second)
	clear(verdicts[:])
	began := c.Now()
	c.RunUntil(2*time.Minute, func() bool { return c.servers[0].Voting() && c.servers[1].Voting() })
	if !c.servers[0].Voting() || verdicts[Unknown] > verdicts[Won]/100 || verdicts[Won] < perSecond {
		t.Errorf("after %v, %d IDs have won and %d have not", c.Now()-began, verdicts[Won], verdicts[Unknown])
	}
}
