package judge

import (
	"cmp"
	"reflect"
	"slices"
	"time"
)

// configurations checks promise 3.
func (e *Evidence) configurations(r *Report) {
	hashes, first := map[uint64]string{}, map[uint64]time.Duration{}
	for _, s := range slices.Concat(e.Saved, e.Used) {
		if old, ok := hashes[s.Version]; ok && old != s.Hash {
			r.Add(Violation, "3.one-content", "version %d is %s, and %s at %s", s.Version, old, s.Hash, s.Node)
		}
		hashes[s.Version] = s.Hash
	}
	for i := 1; i < len(e.Versions); i++ {
		if a, b := e.Versions[i-1], e.Versions[i]; a.Version == b.Version && !sameContent(a, b) {
			r.Add(Violation, "3.one-content", "version %d is %+v, and %+v", a.Version, a, b)
		}
	}
	var highest uint64
	for _, s := range slices.SortedStableFunc(slices.Values(e.Saved), func(a, b Sighting) int { return cmp.Compare(a.At, b.At) }) {
		if _, ok := first[s.Version]; ok {
			continue
		}
		first[s.Version] = s.At
		if s.Version < highest {
			r.Add(Violation, "3.versions-rise", "version %d was first saved at %v, after %d", s.Version, s.At, highest)
		}
		highest = max(highest, s.Version)
		if e.noMajority(s.At-time.Second, s.At) {
			r.Add(Violation, "3.majority", "%s saved version %d at %v, without a majority", s.Node, s.Version, s.At)
		}
	}
	last := map[string]uint64{}
	for _, s := range e.Used {
		if at, ok := first[s.Version]; !ok || at > s.At+time.Second {
			r.Add(Violation, "3.saved", "%s used version %d at %v, which wasn't saved", s.Node, s.Version, s.At)
		}
		if s.Version < last[s.Node] {
			r.Add(Violation, "3.no-older-use", "%s used version %d at %v, after %d", s.Node, s.Version, s.At, last[s.Node])
		}
		last[s.Node] = max(last[s.Node], s.Version)
	}
	e.versionsInReplies(r, first)
}

// sameContent doesn't go by the hash, which may be whole on a damaged disk.
func sameContent(a, b Version) bool {
	a.Sighting = b.Sighting
	return reflect.DeepEqual(a, b)
}

// noMajority reports whether half of the controllers were dead, paused or in a minority for all that time.
func (e *Evidence) noMajority(from, to time.Duration) bool {
	down := map[string]bool{}
	for _, f := range e.Faults {
		cutFromAll := f.cuts("controller") && f.Leader == ""
		alone := cutFromAll && (f.stops() || 2*len(f.Nodes) <= e.Controllers)
		throughout := f.At < from && to < f.Until-time.Second
		if f.Role == "controller" && alone && throughout {
			for _, n := range f.Nodes {
				down[n] = true
			}
		}
	}
	return 2*len(down) >= e.Controllers
}

// versionsInReplies checks that no reply is older than one which its dispatcher had given before the query was sent.
func (e *Evidence) versionsInReplies(r *Report, saved map[uint64]time.Duration) {
	earliest := map[string]map[uint64]time.Duration{}
	for i := range e.Attempts {
		if c := &e.Attempts[i]; c.Version != 0 {
			if earliest[c.Dispatcher] == nil {
				earliest[c.Dispatcher] = map[uint64]time.Duration{}
			}
			if at, ok := earliest[c.Dispatcher][c.Version]; !ok || c.Ended < at {
				earliest[c.Dispatcher][c.Version] = c.Ended
			}
		}
	}
	for i := range e.Attempts {
		c := &e.Attempts[i]
		if c.Version == 0 {
			continue
		}
		if _, ok := saved[c.Version]; !ok {
			r.Add(Violation, "3.saved", "version %d in %v", c.Version, c)
		}
		for version, at := range earliest[c.Dispatcher] {
			if version > c.Version && at+e.Slack < c.Sent {
				r.Add(Violation, "3.no-older-use", "version %d in %v, after a reply with %d", c.Version, c, version)
				break
			}
		}
	}
}
