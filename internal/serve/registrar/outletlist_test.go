package registrar

import (
	"strings"
	"testing"
	"time"
)

// slowSyncs is a disk that keeps a list of outlets only once it has synced it.
type slowSyncs struct {
	*fakeDisk
	c            *cluster
	takes        time.Duration
	kept, synced int
}

func (*slowSyncs) LosesUnseen() bool      { return false }
func (d *slowSyncs) UnsyncedOutlets() int { return d.kept - d.synced }

func (d *slowSyncs) KeepOutlets(list []byte) {
	d.kept++
	number := d.kept
	d.c.At(d.c.Now()+d.takes, func() {
		if number > d.synced {
			d.outlets, d.synced = list, number
		}
	})
}

func (c *cluster) syncIn(takes time.Duration) (disks []*slowSyncs) {
	for i, s := range c.servers {
		disks = append(disks, &slowSyncs{fakeDisk: c.disks[i], c: c, takes: takes})
		s.opts.Disk = disks[i]
	}
	return disks
}

func (p *proxyLink) askWithin(key uint64, within time.Duration) *asked {
	a := p.c.request(p.who, Request{Key: Key{Hash: key}, Stock: true, Proxy: &p.Proxy}, 0, within)
	p.c.RunUntil(2*within, func() bool { return len(a.verdicts) > 0 })
	return a
}

// The registrars lose power as soon as the verdict is in, with all that they haven't synced.
func TestAnIDIsNotWonAgainThoughNothingOfItsProxyHadReachedTheDisks(t *testing.T) {
	for _, takes := range []time.Duration{30 * ms, time.Hour} {
		c := newDiskCluster(t, 1, 3, 2)
		c.RunFor(2 * LookBack)
		c.syncIn(takes)
		synced := []*fakeDisk{c.disks[0].copy(), c.disks[1].copy(), c.disks[2].copy()}
		p := c.connectProxy(0, 1, nil)
		p.isPaused = true
		first := p.askWithin(7, 100*ms)
		if isWon := first.verdicts[0] == Won; isWon != (takes < time.Second) || (isWon && first.when-first.at > takes+2*contestEvery) {
			t.Errorf("with syncs of %v, its first key is %v after %v", takes, first.verdicts, first.when-first.at)
		}
		for i, d := range synced {
			c.registrars[i].Kill()
			d.outlets, d.reboots = c.disks[i].outlets, 1
		}
		c.disks = synced
		c.restartAll()
		if first.verdicts[0] == Won && c.stockVerdict(1, 7, 0) == Won {
			t.Errorf("with syncs of %v, the key was won again", takes)
		}
	}
}

func TestDisksThatSyncNothingStopOnlyNewOutletsAndSaySo(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(2 * LookBack)
	disks := c.syncIn(time.Hour)
	p := c.connectProxy(0, 1, nil)
	c.RunFor(stuckAfter + 2*time.Second)
	if a := p.askWithin(7, 100*ms); a.verdicts[0] != Unknown || a.when-a.at > ms {
		t.Errorf("a new proxy gets %v after %v", a.verdicts, a.when-a.at)
	}
	if why := c.servers[0].Obstacle(); !strings.Contains(why, "sync the name") {
		t.Errorf("the registrar says %q", why)
	}
	c.answer(0, 8)
	c.expect(0, 9, Won, ms)
	for _, d := range disks {
		d.takes = ms
	}
	c.RunFor(3 * time.Second)
	if v := p.ask(7); v != Won || !c.servers[0].Voting() {
		t.Errorf("once the disks are mended, it gets %v", v)
	}
}

func TestARegistrarThatIsStillLoadingListsNewcomersBesideTheEarlierOutlets(t *testing.T) {
	c := newDiskCluster(t, 1, 1, 2)
	c.answer(1, 7)
	c.nodes[1].Pause()
	c.disks[0].delay = time.Minute
	c.restart(0)
	c.RunFor(time.Second)
	c.connectProxy(0, 1, nil)
	c.RunFor(time.Second)
	if listed := (len(c.disks[0].outlets) - listHeader) / listedBytes; listed != 3 {
		t.Errorf("%d are listed", listed)
	}
}

func TestATornListOfOutletsIsMadeUpForByCopiesOrByTheWord(t *testing.T) {
	for torn, want := range map[int]Verdict{1: Won, 2: Unknown} {
		c := newDiskCluster(t, 1, 3, 1)
		c.RunFor(2 * LookBack)
		for i, d := range c.disks[:torn] {
			d.outlets = []byte{0}
			c.restart(i)
		}
		c.RunFor(2 * LookBack)
		c.registrars[2].Kill()
		c.expect(0, 7, want, 100*ms)
		c.giveWord()
		c.RunFor(2 * time.Second)
		c.expect(0, 8, Won, ms)
	}
}
