package registrar

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar/oldkeys"
)

// lingers is how much longer than Keep a busy registrar may refuse a key.
const lingers = 2*oldkeys.Grain*tickLength + clockSlack

// ageKeys has every key that there is now move to the old set.
func (c *cluster) ageKeys() {
	c.RunFor(exactFor + clockSlack + time.Second)
	c.busy()
}

func (c *cluster) verdictFor(who int, r Request) Verdict {
	a := c.request(who, r, 0, 100*ms)
	c.RunFor(150 * ms)
	return a.verdicts[0]
}

func TestAnOldKeyNeverWinsAgainAndIsCalledNoDuplicate(t *testing.T) {
	for name, upset := range map[string]func(*cluster){
		"nothing": func(*cluster) {}, "a rolling restart": (*cluster).roll, "a restart of all": (*cluster).restartAll,
		"each is replaced in turn, and then all restart": func(c *cluster) {
			for i := range c.disks {
				c.disks[i] = new(fakeDisk)
			}
			c.roll()
			c.restartAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newDiskCluster(t, 1, 3, 2)
			c.RunFor(time.Second)
			expiry := c.Now() + Keep
			c.winWithout(2)
			c.ageKeys()
			upset(c)
			for ; c.Now() < expiry-time.Second; c.Run(min(c.Now()+time.Minute, expiry-200*ms)) {
				c.busy()
				c.expect(1, 7, Used, ms)
			}
			c.expect(1, 7, Used, ms)
			c.RunFor(4 * lingers) // each copy rounds its age down
			c.busy()
			c.expect(1, 7, Won, ms)
		})
	}
}

func TestOnlyAWholeKeyIsADuplicate(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	for _, key := range []Key{{7, 1}, {7, 1 + 1<<8}} {
		if v := c.verdictFor(0, Request{Key: key}); v != Won {
			t.Fatalf("%v is %v", key, v)
		}
	}
	c.ageKeys()
	for key, want := range map[Key]Verdict{{7, 1 + 2<<8}: Used, {7, 2}: Won} {
		if v := c.verdictFor(1, Request{Key: key}); v != want {
			t.Errorf("%v is %v", key, v)
		}
	}
}

func TestAnOldKeyCanStillBeRenewedOrAnchored(t *testing.T) {
	set := newTestTable(1 << 16)
	set.idleLimit = 0
	wait := func(ticks int) {
		set.advanceTo(set.now + uint32(ticks))
		for i := range set.shards {
			set.sweep(&set.shards[i])
		}
	}
	set.add(7)
	set.add(8)
	wait(exactTicks + 1)
	if v, _ := set.grant(Key{Hash: 7}, 2|shared|renewed, 0, always); v != granted || set.add(7) != held {
		t.Errorf("the renewal got vote %d", v)
	}
	set.anchor(Key{Hash: 8})
	set.anchor(Key{Hash: 9}) // which was given back
	wait(keepTicks)
	if v := set.add(7); v != used {
		t.Errorf("the renewed key got vote %d", v)
	}
	wait(4 * keepTicks)
	if anchored, other := set.add(8), set.add(9); anchored != held || other != granted {
		t.Errorf("the anchored key got vote %d, and the other %d", anchored, other)
	}
}

// The registrar was still reading its disk when the copy came.
func TestAClientCannotRestOnAGrantThatCameBeforeTheOldKey(t *testing.T) {
	set := newTestTable(1 << 16)
	set.add(7)
	set.adoptOld(Key{Hash: 7}, 2*exactTicks)
	if v, _ := set.grant(Key{Hash: 7}, 2|byClient, 0, always); v != used {
		t.Errorf("it got vote %d", v)
	}
}

func TestTheWholeQuotaFitsItsMemory(t *testing.T) {
	const maxKeys = 1 << 18
	set, q := newTestTable(maxKeys), newQuota(RoomOf(maxKeys), maxKeys)
	for tick := range uint32(2 * keepTicks) {
		set.advance(tick)
		q.refill(tickLength)
		for n := 0; (n < int(q.rate/4) || int(tick) == 3*keepTicks/2) && q.take(set.random.Uint32()); n++ {
			if v := set.add(set.random.Uint64()); v != granted {
				t.Fatalf("a key in tick %d got vote %d", tick, v)
			}
		}
		if tick%400 == 0 && set.bytes() > BytesPerKey*maxKeys {
			t.Fatalf("%d bytes in tick %d", set.bytes(), tick)
		}
	}
}

// The file is from a cluster that answered those IDs. The last has the form of a timed one, which that release took as plain.
func TestAFolderOfAnEarlierReleaseOpensWithEveryID(t *testing.T) {
	file, ids := must(os.ReadFile("testdata/written-by-ad381864.keys")), []string{"larkspur-at:01890a5d-ac96-774b-bcce-b302099a8057"}
	for i := range 40 {
		ids = append(ids, fmt.Sprint("q", i+1))
	}
	type times struct{ down, age time.Duration } // an outage that no peer has timed ages no key
	for after, want := range map[times]Verdict{{}: Duplicate, {down: 25 * time.Minute}: Duplicate, {age: 25 * time.Minute}: Used} {
		c := newDiskCluster(t, 1, 1, 2)
		c.setClocks(soundBlocks(nil, file)[0].stamp+after.down, append(c.nodes, c.registrars...)...)
		c.disks[0].files = [][]byte{slices.Clone(file)}
		c.restartAll()
		c.RunFor(after.age)
		for fresh := range uint64(2) { // it has files of both formats
			c.restartAll()
			c.busy()
			for _, id := range ids {
				if v := c.verdictFor(1, Request{Key: KeyOf(nil, wire.Key(id), wire.DigestOf(id)), Born: c.born()}); v != want {
					t.Fatalf("after %v, %s is %v", after, id, v)
				}
			}
			c.expect(1, fresh, Won, ms)
		}
	}
}

func TestShardsThatAreSweptTogetherForgetNothing(t *testing.T) {
	const ticks = 2000
	set, rnd, frame := newTestTable(1<<20), rand.New(rand.NewPCG(1, 1)), make([]byte, reservationBytes*perBatch)
	set.idleLimit = 0
	for tick := range ticks {
		addBatch(set, time.Duration(tick)*tickLength, rnd, frame)
	}
	if len(set.sweepers) == 0 {
		t.Fatal("none were")
	}
	again := rand.New(rand.NewPCG(1, 1))
	for i := range perBatch * ticks {
		if v := set.add(again.Uint64()); v != used && v != held {
			t.Fatalf("key %d got vote %d", i, v)
		}
	}
}
