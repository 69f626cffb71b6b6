package wire

import (
	"crypto/sha256"
	"math"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

// These were born at 1645557742 s and 1469922850 s.
const someUUID, someULID = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f", "01ARZ3NDEKTSV4RRFFQ69G5FAV"

var births = map[string]uint32{
	TimedPrefix + someUUID: 1645557742, TimedPrefix + strings.ToUpper(someUUID): 1645557742,
	TimedPrefix + someULID: 1469922850, TimedPrefix + strings.ToLower(someULID): 1469922850,
	TimedPrefix + strings.Repeat("0", 26): 1, TimedPrefix + "7" + strings.Repeat("Z", 25): math.MaxUint32,

	"": 0, TimedPrefix: 0, someUUID: 0, someULID: 0, "t:" + someUUID: 0, " " + TimedPrefix + someUUID: 0, TimedPrefix + someUUID + "-2": 0,
	TimedPrefix + strings.ReplaceAll(someUUID, "-", ""): 0, TimedPrefix + strings.Replace(someUUID, "-7c", "-4c", 1): 0,
	TimedPrefix + strings.Replace(someUUID, "-9", "-c", 1): 0, TimedPrefix + "8" + someULID[1:]: 0, TimedPrefix + someULID[:25] + "U": 0,
}

func TestOnlyAnIDOfTheExactFormCarriesItsTime(t *testing.T) {
	for id, want := range births {
		d, sum := DigestOf(id), sha256.Sum256([]byte(id))
		if d.Born() != want || string(d.Hash()) != string(sum[:12]) {
			t.Errorf("%q was born at %d, want %d. Its hash is %x", id, d.Born(), want, d.Hash())
		}
	}
}

func TestANewTimedIDIsBornNow(t *testing.T) {
	before, id := time.Now().Unix(), NewTimedID()
	if born := int64(bornOf(id)); born < before || born > time.Now().Unix() || id == NewTimedID() {
		t.Errorf("%q was born at %d, and made at %d", id, born, before)
	}
}

func FuzzTimedID(f *testing.F) {
	for id := range births {
		f.Add(id)
	}
	form := regexp.MustCompile(`^larkspur-at:(?:([[:xdigit:]]{8})-([[:xdigit:]]{4})-7[[:xdigit:]]{3}-[89abAB][[:xdigit:]]{3}-[[:xdigit:]]{12}|[0-7][0-9A-HJKMNP-TV-Za-hjkmnp-tv-z]{25})$`)
	f.Fuzz(func(t *testing.T, id string) {
		born, parts := bornOf(id), form.FindStringSubmatch(id)
		if (born != 0) != (parts != nil) {
			t.Fatalf("%q was born at %d", id, born)
		}
		if parts != nil && parts[1] != "" {
			if ms, _ := strconv.ParseUint(parts[1]+parts[2], 16, 64); uint64(born) != min(max(ms/1000, 1), math.MaxUint32) {
				t.Fatalf("%q was born at %d", id, born)
			}
		}
	})
}
