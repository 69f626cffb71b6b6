package check

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/record"
)

// newsDelay is the longest that a controller may take to report a version, after a majority has recorded it.
const newsDelay = time.Second

// configurations judges promise 3.
func (j *judge) configurations() {
	saved := slices.Clone(j.facts.Saved)
	for _, v := range j.facts.Versions {
		saved = append(saved, record.Sighting{At: v.At, Node: "the controllers", Version: v.Version, Hash: v.Hash})
	}
	first := map[uint64]record.Sighting{}
	for _, s := range saved {
		if old, ok := first[s.Version]; !ok || s.At < old.At {
			first[s.Version] = s
		}
	}
	for _, s := range slices.Concat(saved, j.facts.Used) {
		if f, ok := first[s.Version]; !ok {
			j.violate(SavedFirst, s.At, "%s used version %d, which no controller saved", s.Node, s.Version)
		} else if f.Hash != s.Hash {
			j.violate(OneContent, s.At, "version %d had hash %s at %s, and hash %s at %s", s.Version, f.Hash, f.Node, s.Hash, s.Node)
		}
	}
	j.contents()
	j.saving(first)

	newest := map[string]uint64{}
	for _, u := range j.facts.Used {
		if u.Version < newest[u.Node] {
			j.violate(NoOlderUse, u.At, "%s used version %d after version %d", u.Node, u.Version, newest[u.Node])
		}
		newest[u.Node] = max(newest[u.Node], u.Version)
		if f, ok := first[u.Version]; ok && u.At < f.At-j.newsSlack(u.At) {
			j.violate(SavedFirst, u.At, "%s used version %d, which was saved only at %.3f s", u.Node, u.Version, f.At.Seconds())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(j.tally.Trails)) {
		j.replies(name, first)
	}
}

// contents compares what controllers said was in a version, since a damaged disk can leave its hash as it was.
func (j *judge) contents() {
	first := map[uint64]record.Version{}
	for _, v := range j.facts.Versions {
		at := v.At
		v.At = 0
		if old, ok := first[v.Version]; !ok {
			first[v.Version] = v
		} else if old.Hash == v.Hash && !reflect.DeepEqual(old, v) {
			j.violate(OneContent, at, "version %d had two contents under the hash %s", v.Version, v.Hash)
		}
	}
}

// newsSlack is how late the news of a version saved at t may come. A controller that was stopped just after saving
// may not have told anyone, and its peers hear only once they have a leader again.
func (j *judge) newsSlack(t time.Duration) time.Duration {
	slack := newsDelay + j.run.ClockError
	for _, f := range j.facts.Faults {
		if f.Role == node.Controller && f.Kind != record.Noise && f.Kind != record.SlowHost && (f.At-t).Abs() <= newsDelay+j.run.ClockError {
			return Window + slack
		}
	}
	return slack
}

// saving checks that versions were first saved in order, and while a majority of controllers were in touch.
func (j *judge) saving(first map[uint64]record.Sighting) {
	var newest record.Sighting // of the lower versions, the one saved last
	leaderless := j.leaderless()
	for i, number := range slices.Sorted(maps.Keys(first)) {
		s := first[number]
		if i > 0 && s.At < newest.At-j.newsSlack(s.At) {
			j.violate(VersionsRise, newest.At, "version %d was first saved after version %d, of %.3f s", newest.Version, number, s.At.Seconds())
		}
		if i == 0 || s.At > newest.At {
			newest = s
		}
		if leaderless.has(s.At) {
			j.violate(Majority, s.At, "version %d was saved while no controller was in touch with a majority of the %d", number, j.run.Scenario.Controllers)
		}
	}
}

// leaderless returns when no news of a version can have come, because no controller had a majority.
func (j *judge) leaderless() (out spans) {
	var r reach
	for _, f := range j.reach.faults {
		if f.Kind != record.Kill {
			r.faults = append(r.faults, f)
			continue
		}
		// A kill lasts until its last victim is back. Another shows that it is back by saving something.
		for _, name := range f.Nodes {
			own := *f
			own.Nodes = []string{name}
			for _, s := range j.facts.Saved {
				if s.Node == name && s.At > f.At+newsDelay {
					own.Until = min(own.Until, s.At-newsDelay)
				}
			}
			r.faults = append(r.faults, &own)
		}
	}
	none := spans{{-node.Never, node.Never}}
	for _, roster := range j.reach.places.rosters(j.reach.members[node.Controller]) {
		r.members = map[node.Role][]node.Peer{node.Controller: roster.voters}
		noMajority := r.all(node.Controller, func(c node.Peer) spans { return r.cutFromMajority(c, node.Controller) })
		none = none.minus(spans{roster.possible}.minus(noMajority))
	}
	for _, s := range none {
		out = out.extend(Span{s.From + newsDelay, s.To - j.run.ClockError})
	}
	return out
}

// replies checks the versions that clients saw, which doesn't depend on the dispatcher's own word.
func (j *judge) replies(dispatcher string, saved map[uint64]record.Sighting) {
	whole := map[uint32]uint64{} // a row has only a number's low 32 bits, and a restore lifts the numbers past those
	for version := range saved {
		whole[uint32(version)] = max(whole[uint32(version)], version)
	}
	uses := map[uint64]*Use{}
	for low, use := range j.tally.Trails[dispatcher].Versions {
		uses[max(whole[low], uint64(low))] = use
	}
	newer, heard := uint64(0), node.Never // of the higher versions, the one heard first
	for _, version := range slices.Backward(slices.Sorted(maps.Keys(uses))) {
		use := uses[version]
		if _, ok := saved[version]; !ok {
			j.violate(SavedFirst, use.FirstHeard, "%s responded with version %d, which no controller saved", dispatcher, version)
		}
		if use.LastSent-j.run.ClockError > heard {
			j.violate(NoOlderUse, use.LastSent, "%s responded with version %d to a query sent after it had responded with version %d, at %.3f s",
				dispatcher, version, newer, heard.Seconds())
		}
		if use.FirstHeard < heard {
			newer, heard = version, use.FirstHeard
		}
	}
}
