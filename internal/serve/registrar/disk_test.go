package registrar

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/lab/virtual"
)

// fakeDisk serves one cluster.
type fakeDisk struct {
	identity  []byte
	files     [][]byte // oldest first
	outlets   []byte
	isFull    bool
	isCopy    bool
	hangs     bool   // at each read
	host      string // that it is mounted on
	reboots   uint64 // of that host
	rebootsAs uint64 // as in Options
	failed    time.Duration
	delay     time.Duration       // before it gives its first file
	arrange   func([]File) []File // if set, changes the list that it gives

	keepsakes map[string][]byte
}

func (d *fakeDisk) Use(uint64) ([]byte, func() []File) {
	var files []File
	for _, file := range slices.Backward(append(slices.Clone(d.files), make([][]byte, d.delay/virtual.WorkTime)...)) {
		files = append(files, File{Size: int64(len(file)), Read: func([]byte) []byte { return file }})
	}
	if d.arrange != nil {
		files = d.arrange(files)
	}
	d.files = append(d.files, nil)
	return d.identity, func() []File { return files }
}

func (d *fakeDisk) KeepIdentity(identity []byte) { d.identity, d.isCopy = identity, false }

func (d *fakeDisk) IsCopy() bool { return d.isCopy }

func (d *fakeDisk) KeepKeepsake(cluster string, data []byte) { d.keepsakes[cluster] = data }
func (d *fakeDisk) Keepsake(cluster string) []byte           { return d.keepsakes[cluster] }

func (d *fakeDisk) Append(block []byte) {
	if last := &d.files[len(d.files)-1]; !d.isFull {
		*last = append(*last, block...)
	} else {
		k := soundBlocks(nil, block)[0]
		d.failed = k.stamp + k.lag
	}
}

func (d *fakeDisk) KeepOutlets(list []byte) { d.outlets = list }
func (d *fakeDisk) Outlets() []byte         { return d.outlets }

func (d *fakeDisk) FailedUntil() time.Duration { return d.failed }

func (d *fakeDisk) copy() *fakeDisk {
	other := &fakeDisk{identity: d.identity, outlets: d.outlets}
	for _, file := range d.files {
		other.files = append(other.files, slices.Clone(file))
	}
	return other
}

func newDiskCluster(t failer, seed uint64, registrars, reservers int) *cluster {
	disks := make([]*fakeDisk, registrars)
	for i := range disks {
		disks[i] = new(fakeDisk)
	}
	c := newClusterOn(t, seed, disks, reservers)
	c.maxKeys = 1 << 20
	return c
}

func (c *cluster) restartAll() {
	for i := range c.registrars {
		c.restart(i)
	}
	c.RunFor(2 * LookBack)
}

func TestAStoppedGatewaysIDOutlastsARestartOfEveryRegistrar(t *testing.T) {
	for _, registrars := range []int{1, 3, 5} {
		c := newDiskCluster(t, 1, registrars, 2)
		c.stock().Answered()
		c.nodes[0].Pause()
		for key := range uint64(3) {
			c.restartAll()
			c.expect(1, 7, Duplicate, ms)
			c.expect(1, 10+key, Won, ms)
		}
	}
}

func TestAKeyIsOnDiskBeforeItsVoteLeaves(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	a := c.reserve(0, 7, 100*ms)
	c.RunUntil(time.Second, func() bool { return len(a.verdicts) > 0 })
	c.restartAll()
	c.expect(1, 7, Duplicate, ms)
}

func TestCopiedKeysGoToTheDiskToo(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.expect(0, 7, Won, ms)
	for i := range c.disks {
		c.disks[i] = new(fakeDisk)
	}
	c.roll()
	c.restartAll()
	c.expect(1, 7, Duplicate, ms)
}

// The second has lost its disk and can't copy the first, and the third never had the key.
func TestAMajorityWithoutAKeyHeedsTheRegistrarThatHasItOnDisk(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.winWithout(2)
	c.disks[1] = new(fakeDisk)
	c.restart(0)
	c.restart(1)
	c.RunFor(time.Second)
	c.cut(2, c.registrars[0], c.registrars[1])
	c.RunFor(LookBack)
	if c.verdictOn(7, 0) == Won {
		t.Error("the key was won again")
	}
	c.expect(1, 8, Won, ms)
}

func TestAReplacementWinsNothingWhileItsPeerWithTheKeyIsLoading(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	c.winWithout(2)
	c.disks[0], c.disks[1].delay = new(fakeDisk), 3*LookBack
	c.restartAll()
	for end := c.Now() + 2*LookBack; c.Now() < end; {
		if c.verdictOn(7, 0) == Won {
			t.Fatal("the key was won again")
		}
	}
	c.expect(1, 8, Won, ms)
}

func TestADiskThatWasGivenUpIsNotWaitedForAgain(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	c.disks[0].delay = time.Minute
	s := c.restart(0)
	c.RunFor(time.Second)
	s.archive.silence = deadAfter
	c.RunFor(LookBack)
	c.registrars[1].Kill()
	c.expect(0, 7, Won, ms)
}

func TestAKeyThatWasGivenBackIsFreeAfterARestart(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	for _, key := range []uint64{7, 8} {
		c.reserve(0, key, 100*ms)
		c.RunFor(virtual.Hop)
		c.nodes[0].Pause()
		c.RunFor(200 * ms)
		c.nodes[0].Resume()
		c.RunFor(time.Second)
	}
	c.expect(1, 8, Won, ms)
	c.restartAll()
	c.expect(1, 7, Won, ms)
	c.expect(1, 8, Duplicate, ms)
}

func TestAnAttemptIsNoDuplicateOfItsOwnGrantFromTheDisk(t *testing.T) {
	c := newDiskCluster(t, 1, 1, 2)
	c.expect(0, 7, Won, ms) // as attempt 0
	c.restartAll()
	got, n := Unknown, c.nodes[1]
	n.Post(func() {
		c.reservers[1].ReserveForClient(Request{Key: Key{Hash: 7}, SentAfter: n.Now(), By: n.Now() + 100*ms}, false, func(v Verdict) { got = v })
	})
	c.RunFor(10 * ms)
	if got != Won {
		t.Errorf("its client got %v", got)
	}
}

func TestRegistrarsWaitForSlowDisksToBeRead(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.expect(0, 7, Won, ms)
	for _, d := range c.disks {
		d.delay = 3 * LookBack
	}
	c.restartAll()
	c.expect(1, 7, Unknown, ms)
	c.RunFor(LookBack + time.Second)
	c.expect(1, 7, Duplicate, ms)
	c.expect(1, 8, Won, ms)
}

// diskFaults each let some time pass, and return the disk that the registrar then starts with.
var diskFaults = map[string]func(*cluster, *fakeDisk) *fakeDisk{
	"sound": func(_ *cluster, d *fakeDisk) *fakeDisk { return d },
	"empty": func(*cluster, *fakeDisk) *fakeDisk { return new(fakeDisk) },
	"bare":  func(_ *cluster, d *fakeDisk) *fakeDisk { return &fakeDisk{identity: d.identity} },
	"old": func(c *cluster, d *fakeDisk) *fakeDisk {
		defer c.RunFor(2 * time.Second)
		return d.copy()
	},
	"once full": func(c *cluster, d *fakeDisk) *fakeDisk {
		for _, d.isFull = range []bool{true, false} {
			c.RunFor(time.Second)
		}
		return d
	},
	"damaged": func(_ *cluster, d *fakeDisk) *fakeDisk {
		if file := d.files[0]; len(file) > 0 {
			file[len(file)/2]++
		}
		return d
	},
}

func TestWithAPeerDeadOnlyARegistrarWithASoundDiskIsSoonReady(t *testing.T) {
	for name, fault := range diskFaults {
		c := newDiskCluster(t, 1, 3, 1)
		c.RunFor(10 * time.Second)
		c.registrars[2].Kill()
		c.disks[0] = fault(c, c.disks[0])
		for restart := range 2 {
			s := c.restart(0)
			c.RunFor(LookBack + time.Second)
			if s.Voting() != (name == "sound") {
				t.Errorf("with a disk that was %s, after restart %d, it is ready: %v", name, restart, s.Voting())
			}
		}
	}
}

func TestAfterARestartOfAllOnlySoundDisksAreDeep(t *testing.T) {
	for name, fault := range diskFaults {
		c := newDiskCluster(t, 1, 3, 1)
		c.RunFor(10 * time.Second)
		for i := range 2 {
			c.disks[i] = fault(c, c.disks[i])
		}
		for restart := range 2 {
			c.restartAll()
			if got := c.reservers[0].Deep(); got != (name == "sound") {
				t.Errorf("with disks that were %s, after restart %d, they are deep: %v", name, restart, got)
			}
		}
	}
}

func TestANewClusterIsDeepWithoutBeingToldThatItMayBeFresh(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 0)
	for i := range c.registrars {
		c.restart(i)
	}
	c.RunFor(time.Second)
	c.joinAs("first")
	c.reservers[0].UnusedAt(c.nodes[0].Now())
	c.found()
	c.RunFor(2 * LookBack)
	if !c.reservers[0].Deep() {
		t.Error("it isn't")
	}
}

// With sound disks no key is ever won twice. With any others, none is that registrars without disks would refuse.
func TestADiskOnlyAddsKeys(t *testing.T) {
	spans := rapid.SampledFrom([]time.Duration{0, ms / 4, 5 * ms, 500 * ms, 2 * time.Second, 8300 * ms})
	rapid.Check(t, func(t *rapid.T) {
		c := newDiskCluster(t, rapid.Uint64().Draw(t, "seed"), 3, 2)
		faults := []string{"sound", "empty", "bare", "old", "once full", "damaged"}[:rapid.SampledFrom([]int{1, 6}).Draw(t, "kinds")]
		for step := range 40 {
			switch i := rapid.IntRange(0, 2).Draw(t, "who"); rapid.IntRange(0, 8).Draw(t, "action") {
			case 8:
				c.giveIdentities(false)
			case 7, 6:
				if len(c.disks[i].files) > 0 {
					c.disks[i] = diskFaults[rapid.SampledFrom(faults).Draw(t, "disk")](c, c.disks[i])
				}
				c.restart(i)
			case 5:
				n := c.nodes[i%2]
				c.cut(step, n, c.registrars[i])
				c.At(c.Now()+spans.Draw(t, "cut"), func() { n.Heal(step) })
			case 4, 3:
				c.RunFor(spans.Draw(t, "wait"))
			default:
				c.request(i%2, Request{Key: Key{Hash: rapid.Uint64Range(0, 3).Draw(t, "key")}}, spans.Draw(t, "age"), 100*ms)
			}
		}
		c.RunFor(10 * time.Second)
		c.giveIdentities(false)
		c.RunFor(10 * time.Second)
		for key := range uint64(4) {
			c.reserve(0, key, 100*ms)
		}
		c.expect(1, 100, Won, ms)
		won := slices.DeleteFunc(c.reservations, func(a *asked) bool { return a.verdicts[0] != Won })
		for i, a := range won {
			for _, b := range won[:i] {
				if a.key == b.key && (len(faults) == 1 || a.at-b.at <= Window) {
					t.Fatalf("key %d was won by queries sent at %v and %v", a.key, b.at, a.at)
				}
			}
		}
	})
}

func FuzzBlocks(f *testing.F) {
	sound := block{stamp: 2, follows: 1, reaches: Keep, hasAll: true, high: 3, proof: make([]byte, proofHeader), changes: make([]byte, 2*changeBytes)}.encode(nil)
	f.Add(sound)
	f.Add(must(os.ReadFile("testdata/written-by-ad381864.keys"))[:200])
	f.Add(sound[:blockHeader+1])
	f.Fuzz(func(t *testing.T, damage []byte) {
		file := slices.Concat(sound, damage)
		blocks := soundBlocks(nil, file)
		for _, k := range blocks {
			if !bytes.Contains(file, k.changes) || len(k.changes)%changeBytes != 0 {
				t.Fatalf("it made up %v", k)
			}
		}
		if !bytes.Equal(blocks[len(blocks)-1].encode(nil), sound) {
			t.Fatal("the sound block is lost")
		}
	})
}

func TestDamageCostsOnlyItsOwnBlock(t *testing.T) {
	one := block{stamp: 1, changes: make([]byte, changeBytes)}.encode(nil)
	for at := range one {
		flipped := slices.Clone(one)
		flipped[at] ^= 0x10
		for _, bad := range [][]byte{flipped, one[:at]} {
			if got := len(soundBlocks(nil, slices.Concat(one, bad, one))); got != 2 {
				t.Fatalf("with damage at byte %d, %d blocks are taken", at, got)
			}
		}
	}
}
