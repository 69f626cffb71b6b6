// Package shoppers divides a model's shoppers among its versions, so that a shopper changes version only if the weight
// of the version that it leaves, or of the one that it joins, has changed.
//
// A hash puts each shopper at one of PlaceCount places. Each version holds as many places as it has weight. The leader
// moves places with Split.At and saves the result, and every router only looks a place up. See journal/own-shoppers.md.
package shoppers

import (
	"encoding/hex"
	"fmt"
	"iter"
	"math/bits"
)

// PlaceCount is how many places there are, so each has 0.5% of the shoppers. There are no more because dispatchers
// report the load at each.
const PlaceCount = 200

// Place returns a shopper's place. With another salt, the shoppers that share a place are others.
func Place(shopper, salt uint64) int { return int(Mix(shopper^salt) % PlaceCount) }

// Mix is the finalizer of SplitMix64, so that IDs which count up, or are all even, spread evenly.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Places is a set of places, with a bit for each. Its text is those bits in hexadecimal.
type Places [PlaceCount / 8]byte

// Has reports whether a place is in the set.
func (s *Places) Has(place int) bool { return s[place/8]>>(place%8)&1 == 1 }

func (s *Places) add(place int) { s[place/8] |= 1 << (place % 8) }

// Len counts the places.
func (s *Places) Len() (n int) {
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}

// All yields the places in rising order.
func (s *Places) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, b := range s {
			for ; b != 0; b &= b - 1 {
				if !yield(8*i + bits.TrailingZeros8(b)) {
					return
				}
			}
		}
	}
}

// MarshalText implements encoding.TextMarshaler.
func (s Places) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Places) UnmarshalText(text []byte) error {
	if len(text) != 2*len(s) {
		return fmt.Errorf("a set of places has %d hexadecimal digits, and this one has %d", 2*len(s), len(text))
	}
	_, err := hex.Decode(s[:], text)
	return err
}

// Held returns the places of each of a model's versions, from those that are listed for them and their weights.
//
// If none are listed, the versions hold runs of places in their order. That is enough for a model with one version, and it
// is the meaning of the weights that release 0.4.0 saved.
func Held(listed []Places, weights []int) []Places {
	for _, s := range listed {
		if s != (Places{}) {
			return listed
		}
	}
	held, place := make([]Places, len(weights)), 0
	for i, weight := range weights {
		for end := min(place+weight, PlaceCount); place < end; place++ {
			held[i].add(place)
		}
	}
	return held
}
