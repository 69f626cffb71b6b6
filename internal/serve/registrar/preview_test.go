package registrar

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/lab/virtual"
)

// summarized has a disk take so long to give all but its last block, and have summaries. Some of those are missing, and some are damaged.
func (d *fakeDisk) summarized(seed uint64, delay time.Duration) {
	d.arrange = func(whole []File) (files []File) {
		rnd := rand.New(rand.NewPCG(seed, 0))
		fileOf := func(b []byte) File { return File{Size: int64(len(b)), Read: func([]byte) []byte { return b }} }
		for _, f := range whole {
			b := f.Read(nil)
			for i, k := range soundBlocks(nil, b) {
				if from := cap(b) - cap(k.changes) + len(k.changes) - len(k.encode(nil)); (i == 0 || rnd.IntN(16) == 0) && from <= len(b) {
					files, b = append(files, fileOf(b[from:])), b[:from]
				}
			}
			files = append(files, fileOf(b))
		}
		if len(files) > 0 {
			files = slices.Insert(files, 1, slices.Repeat([]File{fileOf(nil)}, int(delay/virtual.WorkTime))...)
		}
		for rest := files; len(rest) > 0; {
			group, kept := rest[:min(1+rnd.IntN(8)+max(len(rest)-len(files)/8-50, 0)/4, len(rest))], new(Summary)
			kept.Read = func() []byte { return Summarize(group, seed) }
			switch rnd.IntN(8) {
			case 0:
				kept.Read = func() []byte { return nil }
			case 1:
				if len(group) == 1 {
					kept = nil
				}
			}
			for i := range group {
				group[i].Summary = kept
			}
			rest = rest[len(group):]
		}
		return files
	}
}

func TestWithOneDeadARestartServesBeforeItsFolderIsRead(t *testing.T) {
	for _, age := range []time.Duration{time.Second, Keep - 2*time.Minute} {
		c := newDiskCluster(t, 1, 3, 2)
		c.RunFor(time.Second)
		c.winWithout(1) // and its gateway stays silent
		c.RunFor(age)
		c.registrars[2].Kill()
		c.disks[0].summarized(1, 30*time.Second)
		s := c.restart(0)
		c.RunFor(LookBack + time.Second)
		for key := uint64(8); s.isLoading(); key++ {
			c.expect(1, key, Won, ms)
			if c.verdictOn(7, 0) == Won {
				t.Fatalf("a key of %v was won again", age)
			}
			c.RunFor(time.Second)
		}
		c.expect(1, 8, Duplicate, ms)
		if c.verdictOn(7, 0) == Won || s.keys.unread != nil {
			t.Errorf("once the folder is read, a key of %v is won again, or %d summaries stay", age, len(s.keys.unread))
		}
	}
}

// The registrar is asked before it has the summaries, so the copy gets a grant there.
func TestAClientCannotRestOnAGrantThatCameBeforeTheSummaries(t *testing.T) {
	set, f := newTestTable(1<<16), filter{make([]byte, lineBytes), 1}
	set.add(7)
	f.add([]uint64{7})
	set.unread = []filter{f}
	if v, _ := set.grant(Key{Hash: 7}, 2|byClient, 0, always); v != passed {
		t.Errorf("it got vote %d", v)
	}
	if v, _ := set.grant(Key{Hash: 7}, 2|shared|renewed, 0, always); v != granted {
		t.Errorf("a renewal got vote %d", v)
	}
}

// A gateway wins a key and is paused. The disks lose that grant, and the registrars restart.
func TestSummariesAreNoProofAgainstAGatewayThatTheFilesWouldDoubt(t *testing.T) {
	for name, lose := range map[string]func(d, before *fakeDisk){
		"a loss of power": func(d, before *fakeDisk) { d.files, d.reboots = before.files, 1 },
		"a stall":         func(d, before *fakeDisk) { d.files = before.files },
		"a full disk": func(d, before *fakeDisk) {
			d.failed = soundBlocks(nil, d.files[0])[0].stamp
			d.files = before.files
		},
		"damage":                          func(d, before *fakeDisk) { clear(d.files[0][len(before.files[0]) : len(d.files[0])-300]) },
		"a loss of power and of the list": func(d, before *fakeDisk) { d.files, d.outlets, d.reboots = before.files, nil, 1 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 1, 3, 1)
			gateway := c.joinIn("gateway", firstBoot)
			c.RunFor(time.Second)
			var before []*fakeDisk
			for _, d := range c.disks {
				before = append(before, d.copy())
			}
			c.answer(gateway, 7)
			c.nodes[gateway].Pause()
			if name == "a stall" || name == "damage" {
				c.RunFor(2 * time.Second)
			}
			for i, d := range c.disks {
				c.registrars[i].Kill()
				lose(d, before[i])
				d.summarized(1, time.Minute)
			}
			c.restartAll()
			if v := c.stockVerdict(0, 7, 0); v != Unknown {
				t.Fatalf("the key is %v", v)
			}
			c.nodes[gateway].Resume()
			c.RunFor(2 * settleSpan)
			if v := c.stockVerdict(0, 8, 0); v != Won || !c.servers[0].isLoading() {
				t.Errorf("once the gateway is back, a new key is %v", v)
			}
		})
	}
}

// The other two have lost the key, and have read their folders.
func TestAMajorityWithoutAKeyHeedsTheRegistrarThatHasItInASummary(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	before := len(c.disks[1].files[0])
	c.winWithout(2)
	c.RunFor(time.Second)
	after := len(c.disks[1].files[0])
	c.proveEnded(0)
	c.RunFor(time.Second)
	clear(c.disks[1].files[0][before:after])
	c.disks[0].summarized(1, time.Minute)
	c.restartAll()
	c.expect(1, 8, Won, ms)
	if c.verdictOn(7, 0) == Won {
		t.Error("the key was won again")
	}
}

// In each round one registrar misses a key, another may die, and some crash at any point of their reading. Every key is sent again and again.
func TestNoKeyWinsTwiceThoughRegistrarsCrashWhileTheyRestOnSummaries(t *testing.T) {
	waits := []time.Duration{0, ms, 5 * ms, time.Second, LookBack, LookBack + time.Second, 2 * LookBack}
	for seed := range uint64(24) {
		c, rnd := newDiskCluster(t, seed, 3, 2), rand.New(rand.NewPCG(seed, 0))
		for round := range 4 {
			c.RunFor(time.Second)
			c.cut(round, c.nodes[0], c.registrars[rnd.IntN(3)])
			c.reserve(0, uint64(round), 100*ms)
			c.RunFor(2 * redialAfter)
			c.nodes[0].Heal(round)
			c.RunFor(time.Second)
			dead := rnd.IntN(3)
			c.registrars[dead].Kill()
			for range 3 {
				if i := rnd.IntN(3); i != dead || rnd.IntN(4) == 0 {
					c.disks[i].summarized(rnd.Uint64(), time.Duration(rnd.IntN(3))*LookBack)
					c.restart(i)
				}
				c.RunFor(waits[rnd.IntN(len(waits))])
				for key := range uint64(round + 1) {
					c.reserve(1, key, 100*ms)
				}
				c.RunFor(waits[rnd.IntN(4)])
			}
			c.disks[dead].arrange = nil
			c.restart(dead)
			c.RunFor(4 * LookBack)
		}
		won := map[uint64]bool{}
		for _, a := range c.reservations {
			if a.verdicts[0] == Won && won[a.key] {
				t.Fatalf("seed %d: key %d was won again at %v", seed, a.key, a.at)
			}
			won[a.key] = won[a.key] || a.verdicts[0] == Won
		}
	}
}

func TestASummaryHasEveryKeyAndGapOfItsFiles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rnd := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var files []File
		var hashes []uint64
		var chains [][2]time.Duration // each one's follows and stamp
		for stamp := time.Duration(1); stamp < 60; {
			var file []byte
			for range rnd.IntN(6) {
				log, isDamaged := table{notesChanges: true}, rnd.IntN(10) == 0
				for range rnd.IntN(3 * warmKeys) {
					key := Key{Hash: rnd.Uint64()}
					log.note(key, 2, []kind{plainKey, timedKey, oldKey}[rnd.IntN(3)].at(0))
					if !isDamaged {
						hashes = append(hashes, key.Hash)
					}
					if rnd.IntN(50) == 0 {
						log.note(Key{}, markGrants, markLabel)
					}
				}
				b := block{stamp: stamp, follows: stamp - 1, changes: log.changes}.encode(nil)
				if n := len(chains); isDamaged {
					b[rnd.IntN(len(b))]++
				} else if n > 0 && chains[n-1][1] == stamp-1 {
					chains[n-1][1] = stamp
				} else {
					chains = append(chains, [2]time.Duration{stamp - 1, stamp})
				}
				file, stamp = append(file, b...), stamp+1
			}
			files = slices.Insert(files, 0, File{Size: int64(len(file)), Read: func([]byte) []byte { return file }})
		}
		b := Summarize(files, rnd.Uint64())
		s, wrong := openSummary(b), 0
		for _, hash := range hashes {
			wrong += int(flag(s.filter.mayHave(rnd.Uint64())))
			if !s.filter.mayHave(hash) {
				t.Fatalf("it lacks %d", hash)
			}
		}
		slices.Reverse(chains)
		if !slices.EqualFunc(s.outline, chains, func(k block, c [2]time.Duration) bool { return c == [2]time.Duration{k.follows, k.stamp} }) {
			t.Errorf("its outline is %v, want %v", s.outline, chains)
		}
		if wrong > 10+len(hashes)/500 {
			t.Errorf("it seems to have %d of %d other keys", wrong, len(hashes))
		}
		isTaken, at := IsSummary(b), rnd.IntN(len(b))
		b[at]++
		if !isTaken || IsSummary(b) || IsSummary(b[:at]) {
			t.Errorf("it is taken: %v, and so it is with damage at %d, or cut there", isTaken, at)
		}
	})
}
