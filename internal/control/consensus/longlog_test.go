package consensus

import (
	"bytes"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
	"larkspur/lab/virtual"
)

// overwritten is a state machine whose state is its last command's first byte.
type overwritten struct{ last []byte }

func (o *overwritten) Apply(command []byte) any  { o.last = command[:1]; return nil }
func (o *overwritten) Snapshot() []byte          { return o.last }
func (o *overwritten) Restore(data []byte) error { o.last = data; return nil }

func TestALogIsBoundedInBytes(t *testing.T) {
	// An earlier release's log, with more in it than a frame holds.
	command := bytes.Repeat([]byte("a"), 1<<20)
	long := Found(3, 1, nil)
	for long.Founding = false; long.Commit < 70; {
		long.Commit++
		long.Entries = append(long.Entries, &pb.Entry{Term: new(uint64(1)), Index: new(long.Commit), Data: command})
	}
	disks := []*MemoryDisk{{long}, {long}, {Found(3, 1, nil)}}
	world, peers := virtual.NewWorld(1), []string{"a", "b", "c"}
	var members []*Member
	for i, disk := range disks {
		m, err := New(world.Start(node.Peer{Role: node.Controller, Name: peers[i]}), Options{
			Peers: peers, Index: i, Disk: disk, Machine: new(overwritten),
			Audit: func(log *State) ([]byte, error) {
				var o overwritten
				err := log.Replay(&o)
				return o.last, err
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		members = append(members, m)
	}
	world.RunFor(dialWait)
	for range 12 {
		world.RunFor(time.Second)
		for i, m := range members {
			m.Propose(command, func(any, error) {})
			if log := disks[i].state; m.Status().Recovering != "" || log.bytesUpTo(log.end().Index) > maxLogBytes+len(command) {
				t.Fatalf("member %d has %d entries, and says %q", i, len(log.Entries), m.Status().Recovering)
			}
		}
	}
}

// busy is a peer that answers pings, and counts the questions that it leaves open.
type busy struct{ asks int }

func (*busy) Opened(node.Conn)        {}
func (*busy) Closed(node.Conn, error) {}

func (b *busy) Frame(c node.Conn, kind byte, _ []byte) {
	if kind == kindAsk {
		b.asks++
		return
	}
	checked.Send(c, kindWelcome, nil)
}

func TestARecoveryKeepsOneQuestionOpen(t *testing.T) {
	c, peer := newCluster(t, 1, 3), new(busy)
	if _, err := c.world.Start(node.Peer{Role: node.Controller, Name: c.peers[1]}).Listen(c.peers[1], func(node.Conn) node.Handler { return peer }); err != nil {
		t.Fatal(err)
	}
	c.start(0, 2)
	c.world.RunFor(10 * time.Second)
	if peer.asks != 2 {
		t.Errorf("two members asked %d times", peer.asks)
	}
}
