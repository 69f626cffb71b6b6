package registrar

import (
	"math/rand/v2"
	"runtime/debug"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/serve/registrar/oldkeys"
)

// load restarts a lone registrar on those files, and waits until it has read them.
func (c *cluster) load(files [][]byte) *Server {
	c.disks[0] = &fakeDisk{files: files}
	s := c.restart(0)
	c.RunUntil(time.Minute, func() bool { return s.archive.timer != nil && !s.isLoading() })
	return s
}

// A grant that was given back may stay, if damage or the end of a file has come between the two.
func TestEveryKeyInASoundBlockIsLoaded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rnd := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		c := newDiskCluster(t, 1, 1, 1)
		c.maxKeys = rapid.SampledFrom([]int{1 << 13, 1 << 27}).Draw(t, "max keys") // few exact keys and one reader, or many of both
		c.setClocks(Keep, c.registrars[0])
		files, ages, returned := make([][]byte, 12), map[Key]int{}, map[Key]bool{}
		var last, lastSound time.Duration
		for i := range 60 {
			stamp, log := Keep-Keep*time.Duration(59-i)*time.Duration(59-i)/4000, table{notesChanges: true}
			isDamaged := rnd.IntN(10) == 0
			for range 40 {
				key, kind, age := Key{rnd.Uint64N(1500), 1 << 8}, []kind{plainKey, plainKey, oldKey}[rnd.IntN(3)], rnd.IntN(2)*rnd.IntN(500)
				if rnd.IntN(8) == 0 {
					key.Hash = rnd.Uint64()
					log.note(key, 2, 0)
					log.note(key, givenBack, 0)
					returned[key] = true
					continue
				}
				log.note(key, 2|shared, kind.at(age))
				if had, ok := ages[key]; !isDamaged && (!ok || age+int((Keep-stamp)/tickLength) < had) {
					ages[key] = age + int((Keep-stamp)/tickLength)
				}
			}
			b := block{stamp: stamp, follows: last, changes: log.changes}.encode(nil)
			b[rnd.IntN(len(b))] += flag(isDamaged)
			files[i/5], last = append(files[i/5], b...), stamp
			if !isDamaged {
				lastSound = stamp
			}
		}
		set := c.load(files).keys
		ageOf := func(key Key) int {
			age := 2 * memoryTicks
			if old, found := set.old.Age(key.print(), set.now); found {
				age = old
			}
			if s, slot, found := set.find(key); found {
				age = min(age, set.age(&s.slots[slot]))
			}
			return age
		}
		for key, want := range ages {
			least := want - int((Keep-lastSound)/tickLength) // ages count from the last sound block
			if got := ageOf(key); got > want || got < least-oldkeys.Grain-int(clockSlack/tickLength)-2 {
				t.Fatalf("%v has the age %d, want %d", key, got, want)
			}
		}
		for key := range returned {
			if v, _ := set.grant(key, 4, 0, always); v != granted {
				t.Fatalf("%v was given back, and gets vote %d", key, v)
			}
		}
	})
}

func TestWithOneDeadARestartServesAsSoonAsItsFolderIsRead(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	c.winWithout(1)
	c.ageKeys()
	c.registrars[2].Kill()
	c.disks[0].delay = 10 * time.Second
	c.restart(0)
	c.RunFor(c.disks[0].delay + time.Second)
	c.busy()
	c.expect(1, 7, Used, ms)
	c.expect(1, 8, Won, ms)
}

// BenchmarkLoading times a restart on the folder of 300,000 IDs a second, for the last 65 s or for all of Keep. The latter takes 15 GB.
func BenchmarkLoading(b *testing.B) {
	const perBlock, perFile, blockEvery = 300, 750, time.Millisecond
	defer debug.SetGCPercent(debug.SetGCPercent(5))
	for _, length := range []time.Duration{exactFor, Keep} {
		b.Run(length.String(), func(b *testing.B) {
			var files [][]byte
			var encoded []byte
			log, random := table{notesChanges: true}, rand.New(rand.NewPCG(1, 1))
			for i := range length / blockEvery {
				if i%perFile == 0 {
					files = append(files, make([]byte, 0, perFile*(blockHeader+(1+perBlock)*changeBytes)))
				}
				for range perBlock {
					log.note(Key{Hash: random.Uint64()}, 1, 0)
				}
				encoded, log.changes = block{stamp: (i + 1) * blockEvery, follows: i * blockEvery, changes: log.changes}.encode(encoded), log.changes[:0]
				files[len(files)-1] = append(files[len(files)-1], encoded...)
			}
			var s *Server
			for b.Loop() {
				c := newDiskCluster(b, 1, 1, 1)
				c.maxKeys = KeysFor(300_000)
				c.setClocks(length, c.registrars[0])
				s = c.load(files)
			}
			b.ReportMetric(float64(s.keys.bytes())/1e9, "GB")
		})
	}
}

// The second grant went to a copy, while a later run was still reading the first.
func TestAGiveBackWhoseGrantIsDamagedCancelsNoOther(t *testing.T) {
	var file []byte
	for i, h := range []holder{2, 4, givenBack} {
		log := table{notesChanges: true}
		log.note(Key{Hash: 7}, h, 0)
		file = append(file, block{stamp: time.Duration(i + 1), follows: time.Duration(i), changes: log.changes}.encode(nil)...)
		file[len(file)-1] += flag(i == 1)
	}
	if !newDiskCluster(t, 1, 1, 1).load([][]byte{file}).keys.has(Key{Hash: 7}) {
		t.Error("the winner's key is lost")
	}
}
