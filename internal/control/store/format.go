package store

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"larkspur/internal/control/oldformat"
)

// A build drops the fields that it doesn't know when it saves the settings again, so no field may be saved before every
// controller knows it. Each change and snapshot therefore carries a format, which only rises, and a build refuses a later
// format than its own.
//
// A version's hash covers the bytes of its change as they were first encoded, and those are never encoded again. So a
// field can be added without touching any earlier version's hash.
const (
	// LatestFormat is the latest that this build reads and writes.
	LatestFormat = 9
	// protocolFormat is the format that every controller reads if it can connect to this one at all.
	protocolFormat = 9
)

// Command encodes a change to this version, for Apply. allRead is the latest format that every controller is known to read.
func (c *Config) Command(ch *Change, allRead int) []byte {
	ch.Format = max(protocolFormat, c.format, allRead)
	return Encode(ch.packed(c))
}

// Encode returns a value as JSON. It panics on one that JSON can't hold, such as NaN.
func Encode(v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("encoding the configuration: %v", err)) // settings are checked before they get here
	}
	return b
}

// decode reads data into v, whose format field is got.
func decode(data []byte, v any, got *int) error {
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("reading the saved configuration: %w", err)
	}
	if *got < 1 || *got > LatestFormat {
		return fmt.Errorf("the saved configuration has format %d, and this build reads up to %d", *got, LatestFormat)
	}
	return nil
}

// migrate brings up to date what a change or a snapshot of an earlier format has just put in the configuration.
func (s *State) migrate(data []byte) {
	settings, rating := oldformat.Parts(data)
	if settings != nil {
		s.Settings.Catalog.Types = oldformat.Types(s.Settings.Catalog.Types)
		s.Settings.Models = oldformat.Models(settings, s.Settings.Models, &s.Settings.Catalog)
	}
	if rating != nil {
		s.Rating.Pools = oldformat.PoolRatings(rating, s.Settings.Models)
	}
	// A snapshot knows only the edits that still stand. A log must lead to the same state.
	standing := slices.Collect(maps.Values(s.SetIn))
	s.Edits = slices.DeleteFunc(slices.Clone(s.History), func(v Version) bool { return !slices.Contains(standing, v.Number) })
}

// migrate is as a state's, for a loss that may be nil.
func (l *Loss) migrate(data []byte) {
	if l != nil && l.Limits != nil {
		l.Limits.Types = oldformat.TypesOfLoss(data)
	}
}
