package store

import (
	"fmt"
	"strconv"
	"strings"
)

// Mark names a version of this cluster to the cloud, and the generation of its controllers. Each token starts with one.
func (c *Config) Mark(version uint64) string {
	if generation := c.Settings.Members.Generation(); generation > 0 {
		return fmt.Sprintf("%s:v%d-g%d", c.Cluster, version, generation)
	}
	return fmt.Sprintf("%s:v%d", c.Cluster, version)
}

// readMark returns what a mark names, or the mark at the start of a token. What it lacks is 0.
func readMark(mark string) (version, generation uint64) {
	numberAfter := func(prefix string) uint64 {
		_, rest, _ := strings.Cut(mark, prefix)
		digits, _, _ := strings.Cut(rest, "-")
		number, _ := strconv.ParseUint(digits, 10, 64)
		return number
	}
	return numberAfter(":v"), numberAfter("-g")
}

// Marked returns the version that a token or a mark names, or 0 if the history needn't have that version.
//
// That is so of another cluster's, and of an earlier generation's once the cloud has been counted in the epoch that replaced it.
// The count has shown any lost version of that generation, so one that turns up later comes from replaced controllers.
func (c *Config) Marked(mark string) uint64 {
	version, generation := readMark(mark)
	change := c.Settings.Members.Succession
	if isReplaced := generation < change.Lineup && c.CountedEpoch >= change.Epoch; isReplaced || c.Foreign(mark) {
		return 0
	}
	return version
}
