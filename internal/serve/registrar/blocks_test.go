package registrar

import (
	"encoding/json"
	"hash/crc32"
	"testing"
	"time"

	"larkspur/lab/long"
)

// agesForTheLastRelease reads undamaged files as release 0.6.0 does, and returns how much older than its block each key is that it keeps.
func agesForTheLastRelease(t *testing.T, files [][]byte) map[Key]int {
	const header, change, memory = 37, 18, 21600
	ages := map[Key]int{}
	for _, b := range files {
		for len(b) > 0 {
			end := header + int(le.Uint32(b[8:]))
			if string(b[:4]) != "lks1" || (end-header)%change != 0 || le.Uint32(b[4:]) != crc32.Checksum(b[8:end], castagnoli) {
				t.Fatalf("it would skip the block %q", b[:header])
			}
			for at := header; at < end; at += change {
				if age := max(int(le.Uint16(b[at+16:]))-1, 0); age <= memory {
					ages[readKey(b[at:])] = age
				}
			}
			b = b[end:]
		}
	}
	return ages
}

// The step "upgrade" of CI plays this with that release's own binary.
func TestTheLastReleaseFindsEveryIDInAFolderAndNothingElse(t *testing.T) {
	c := newClusterToday(t, 1, 3, 1)
	plain, timed := Request{Key: Key{Hash: 7}}, c.timed(8)
	c.expectFor(0, plain, Won)
	c.expectFor(0, timed, Won)
	c.RunFor(time.Second)
	c.disks[2] = new(fakeDisk) // which gets them by a copy
	c.restart(2)
	c.RunFor(2 * LookBack)
	for i, d := range c.disks {
		ages := agesForTheLastRelease(t, d.files)
		for _, key := range []Key{plain.Key, timed.Key} {
			if age, found := ages[key]; !found || age > int(2*LookBack/tickLength) || len(ages) != 2 {
				t.Errorf("in folder %d it finds %v", i, ages)
			}
		}
	}
}

func TestNoPlainKeyIsTakenForATimedOne(t *testing.T) {
	for age := range 3 {
		written, _ := readBlock(block{changes: appendChange(nil, Key{}, 1, plainKey.at(age))}.encode(nil))
		early := block{isEarly: true, changes: le.AppendUint16(make([]byte, changeBytes-2), uint16(age))}
		for _, k := range []block{written, early} {
			if _, _, l := k.change(0); l.kind() != plainKey || l.age() > age {
				t.Errorf("one of age %d has the label %#x", age, l)
			}
		}
	}
}

// identityForEarlierReleases returns the one that they find in a folder, or 0.
func identityForEarlierReleases(d *fakeDisk) uint64 {
	var r struct{ ID uint64 }
	must(0, json.Unmarshal(d.identity, &r))
	return r.ID
}

func TestAnEarlierReleaseFindsEveryIDInAReplacedFolderOrTakesItForALostOne(t *testing.T) {
	long.Unraced(t)
	for _, isBusy := range []bool{false, true} {
		c := newClusterToday(t, 1, 3, 1)
		ids := []Request{{Key: Key{Hash: 7}}, c.timed(8)}
		c.expectFor(0, ids[0], Won)
		c.expectFor(0, ids[1], Won)
		expect := func(when string, sealed bool, keys int) {
			t.Helper()
			for i, d := range c.disks {
				id, found := identityForEarlierReleases(d), agesForTheLastRelease(t, d.files)
				if (id == 0) != sealed || len(found) != keys {
					t.Fatalf("busy: %v; %s, folder %d has the identity %d and the keys %v", isBusy, when, i, id, found)
				}
			}
		}
		for range 2 {
			c.RunFor(exactFor + time.Minute)
			if isBusy {
				c.busy()
			}
			c.restartAll()
		}
		if isBusy {
			c.busy()
		}
		expect("after restarts", false, 2)
		for i := range c.disks {
			c.disks[i] = new(fakeDisk)
		}
		c.roll()
		left := 2 * int(flag(!isBusy))
		expect("after replacements", isBusy, left)
		c.restartAll()
		c.expect(0, 9, Won, ms) // this release has kept its identities
		expect("after one more restart", isBusy, left+1)
		c.RunFor(Keep)
		expect("once the IDs have expired", false, left+1)
	}
}
