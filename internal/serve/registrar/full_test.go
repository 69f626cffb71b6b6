package registrar

import (
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/lab/long"
)

func (d *fakeDisk) size() (bytes int) {
	for _, file := range d.files {
		bytes += len(file)
	}
	return bytes
}

func TestFullRegistrarsThatRestartTogetherCopyEachOtherAtOnce(t *testing.T) {
	long.Test(t)
	long.Unraced(t)
	t.Parallel()
	c := newDiskCluster(t, 1, 3, 1)
	c.maxKeys = 1 << 18
	c.restartAll()
	random := rand.New(rand.NewPCG(1, 2))
	var keys []uint64
	for range Keep / time.Second {
		for range int((steadyPart + burstPart) * float64(c.maxKeys) / Keep.Seconds()) {
			keys = append(keys, random.Uint64())
			for _, s := range c.servers {
				if v := s.keys.add(keys[len(keys)-1]); v != granted {
					t.Fatalf("at %v a new key gets vote %d", c.Now(), v)
				}
			}
		}
		c.RunFor(time.Second)
	}
	for restart := range 3 {
		had := c.disks[0].size()
		c.restartAll()
		for i, s := range c.servers {
			if !s.Voting() {
				t.Fatalf("after restart %d, registrar %d is not ready", restart, i)
			}
		}
		if has := c.disks[0].size(); has > had+had/4 {
			t.Errorf("restart %d has taken a folder from %d bytes to %d", restart, had, has)
		}
	}
	for _, key := range keys[len(keys)/30:] {
		if v := c.servers[0].keys.add(key); v != held && v != used {
			t.Fatalf("an earlier key gets vote %d", v)
		}
	}
}
