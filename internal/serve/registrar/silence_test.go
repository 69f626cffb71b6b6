package registrar

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/lab/long"
)

// outwait lets every key expire that isn't anchored.
func (c *cluster) outwait() {
	c.RunFor(Keep + time.Minute)
	c.busy()
}

// leaveNoRoomForAnchors lets a silent reserver's keys expire, as they would if it had closed its connections.
func (c *cluster) leaveNoRoomForAnchors() {
	for _, s := range c.servers {
		for i := range s.keys.shards {
			s.keys.shards[i].anchors = s.keys.limit
		}
	}
}

// pausedWithAnAnswer returns a cluster whose first reserver has won key 7, and has been paused for a while.
func pausedWithAnAnswer(t *testing.T) *cluster {
	long.Unraced(t)
	t.Parallel()
	c := newDiskCluster(t, 1, 3, 2)
	c.expect(0, 6, Won, ms)
	c.RunFor(2*trailSpan + time.Second)
	c.expect(0, 7, Won, ms)
	c.nodes[0].Pause()
	c.RunFor(Window + time.Second)
	return c
}

func TestASilentGatewaysIDsAreKeptUntilItIsHeard(t *testing.T) {
	c := pausedWithAnAnswer(t)
	c.outwait()
	c.outwait()
	c.expect(1, 7, Duplicate, ms)
	c.expect(1, 6, Won, ms) // whose answer can't have been on its way
	c.nodes[0].Resume()
	c.RunFor(2 * trailSpan)
	c.expect(1, 7, Duplicate, ms)
	c.outwait()
	c.expect(1, 7, Won, ms)
}

func TestASilentGatewaysIDsOutlastChangesOfEveryRegistrar(t *testing.T) {
	for name, change := range map[string]func(*cluster){
		"they restart together": (*cluster).restartAll,
		"each in turn loses its disk": func(c *cluster) {
			for i := range c.disks {
				c.disks[i] = new(fakeDisk)
			}
			c.roll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := pausedWithAnAnswer(t)
			for range 2 {
				change(c)
				c.outwait()
			}
			c.expect(1, 7, Duplicate, ms)
		})
	}
}

func TestASilentGatewaysIDsAreKeptThoughEveryRegistrarStopsAsItIsPaused(t *testing.T) {
	long.Unraced(t)
	for name, crashes := range map[string]int{"once": 1, "again before it has anchored them": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newDiskCluster(t, 1, 3, 2)
			c.expect(0, 6, Won, ms)
			c.RunFor(trailSpan + time.Second)
			c.expect(0, 7, Won, ms)
			c.expect(1, 8, Won, ms)
			c.nodes[0].Pause()
			for range crashes {
				for i := range c.registrars {
					c.restart(i)
				}
				c.RunFor(2 * time.Second)
			}
			c.outwait()
			c.expect(1, 7, Duplicate, ms)
			c.expect(1, 6, Won, ms) // whose answer can't have been on its way
			c.expect(1, 8, Won, ms) // whose gateway was heard
			c.nodes[0].Resume()
			c.RunFor(3 * trailSpan)
			c.outwait()
			c.expect(1, 7, Won, ms)
		})
	}
}

func TestARestartLeavesNoAnchorsForGatewaysThatHadClosedOrWereIdle(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.expect(0, 7, Won, ms)
	c.RunFor(3 * trailSpan)
	c.expect(1, 8, Won, ms)
	c.nodes[1].Kill()
	c.RunFor(time.Second)
	c.nodes[0].Pause()
	c.restartAll()
	if anchors := c.servers[0].keys.countAnchors(); anchors != 0 {
		t.Errorf("%d keys are anchored", anchors)
	}
}

func TestASilentGatewaysIDsAreKeptThoughEarlierOnesHaveTakenTheRoomForThat(t *testing.T) {
	long.Unraced(t)
	t.Parallel()
	c := newDiskCluster(t, 1, 3, 2)
	for _, s := range c.servers {
		for i := range s.keys.shards {
			s.keys.shards[i].anchors = s.keys.limit / anchorDivisor
		}
	}
	c.expect(0, 7, Won, ms)
	c.nodes[0].Pause()
	c.outwait()
	c.expect(1, 7, Duplicate, ms)
}

func TestASilentGatewaysIDsExpireOnTheOperatorsWord(t *testing.T) {
	c := pausedWithAnAnswer(t)
	c.tell(config.Lineup{Addrs: c.addrs, Handover: config.Handover{Number: 1, Released: 1}})
	c.busy()
	c.RunFor(time.Second)
	c.restartAll() // whose disks must not bring the anchors back
	c.outwait()
	c.expect(1, 7, Won, ms)
}

func TestAGatewayThatClosesItsConnectionsLeavesNoAnchors(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.expect(0, 7, Won, ms)
	c.nodes[0].Kill()
	c.RunFor(time.Minute)
	if anchors := c.servers[0].keys.countAnchors(); anchors != 0 {
		t.Errorf("%d keys are anchored", anchors)
	}
}

func TestAKeyStaysAnchoredWhileAnyHolderThatAskedForItIsSilent(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.expect(0, 7, Won, ms)
	for run := range uint64(2) {
		c.nodes[0].Post(func() { c.reservers[0].ProxyIsSilent(run, &Trail{newer: []Key{{Hash: 7}}}) })
	}
	for run, want := range []int{1, 0} {
		c.RunFor(time.Second)
		c.nodes[0].Post(func() { c.reservers[0].ProxyIsHeard(uint64(run)) })
		c.RunFor(time.Second)
		if anchors := c.servers[0].keys.countAnchors(); anchors != want {
			t.Errorf("with %d of 2 heard, %d keys are anchored", run+1, anchors)
		}
	}
}

func TestProxiesAnchorsTakeABoundedPartOfTheRoom(t *testing.T) {
	c := newDiskCluster(t, 1, 1, 1)
	c.maxKeys = smallShard
	s := c.restart(0)
	c.RunFor(2 * LookBack)
	for key := range uint64(smallShard / 2) {
		s.keys.adopt(Key{Hash: key}, 0)
		s.hearOfProxy(key/100, le.AppendUint32(le.AppendUint64(nil, key), 0))
	}
	c.RunFor(smallShard * heartbeatEvery)
	if anchors, most := s.keys.countAnchors(), smallShard/anchorDivisor; anchors != most || len(s.silent) != most {
		t.Errorf("%d keys are anchored for %d silences, and there is room for %d", anchors, len(s.silent), most)
	}
}

func (t *table) countAnchors() (anchors int) {
	for i := range t.shards {
		for _, e := range t.shards[i].slots {
			anchors += int(flag(e.holder().isAnchored()))
		}
	}
	return anchors
}
