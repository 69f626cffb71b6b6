// Package configs decides which configurations a model version may run with.
//
// A version is its weights and its configuration, and a server reads the configuration from files that may change at any time. So
// each machine reports a wire.ConfigDigest, and gets queries only if those that the controllers have saved vouch for it.
//
// The invariant: apart from a version's first digest, a digest is saved only if it agrees with those that are saved already (see
// Judge.agrees), or if the operator has accepted it. One that is only vouched for is saved too, so that the parts which the others
// left open are settled by it.
package configs

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"larkspur/internal/base/sets"
	"larkspur/internal/base/wire"
)

// Saved has the digests of some of one model's versions, by wire.ConfigKey. For example:
//
//	"7 cpu started": "6f1c2a9b03d4e5f6-0a1b2c3d-99887766"
//	"7 gpu started": "6f1c2a9b03d4e5f6-5e6f7a8b-11223344"
//	"7 (starts)":    "11223344 99887766"
//
// Methods that return one leave their receiver as it was.
type Saved map[string]wire.Digests

// These stand in the place of a scope, in the keys that aren't any machine's.
const (
	// accepted has the digests that the operator has accepted.
	accepted = "(accepted)"
	// starts has the wire.StartHash of each type that the catalog had at the version's first load, if the types differed.
	starts = "(starts)"
	// unfounded says that the version has refused digests, but never had one. A later one may still become its first.
	unfounded = "(unfounded)"
	// forgotten says that it has had digests which are lost, so that none agrees with them. A legacy has thousands, so it is short.
	forgotten = ""
)

// maxKeys bounds the keys of an open model, whose one entry has every version that its servers have gone through. Each takes about
// 60 bytes of a snapshot.
const maxKeys = 64

func split(key string) (version, scope string) {
	version, scope, _ = strings.Cut(key, " ")
	return version, scope
}

// Versions lists the versions that have any key, in order.
func (s Saved) Versions() []string {
	versions := map[string]bool{}
	for key := range s {
		version, _ := split(key)
		versions[version] = true
	}
	return sets.Sorted(versions)
}

// byScope returns a version's sets for machines.
func (s Saved) byScope(version string) map[string]wire.Digests {
	found := map[string]wire.Digests{}
	for key, digests := range s {
		if v, scope := split(key); v == version && scope != accepted && scope != starts && scope != unfounded {
			found[scope] = digests
		}
	}
	return found
}

// all returns every digest that a version may have on some machine.
func (s Saved) all(version string) wire.Digests {
	all := s[wire.ConfigKey(version, accepted)]
	for _, digests := range s.byScope(version) {
		all = all.With(digests.All()...)
	}
	return all
}

// accepts reports whether the operator's word covers a digest. A word on one that leaves parts open doesn't open them again.
func (s Saved) accepts(version, digest string) bool {
	return s[wire.ConfigKey(version, accepted)].Vouches(digest) && s.all(version).Vouches(digest)
}

// Accepted lists the digests that the operator has accepted, for any of the versions.
func (s Saved) Accepted() (digests []string) {
	for key, set := range s {
		if _, scope := split(key); scope == accepted {
			digests = append(digests, set.All()...)
		}
	}
	return digests
}

// Numbered lists the digests for servers on which all of a model's versions have one configuration.
func (s Saved) Numbered() (digests []string) {
	for key, set := range s {
		if wire.ParseConfigScope(key).Numbered {
			digests = append(digests, set.All()...)
		}
	}
	return digests
}

// Only returns one version's digests.
func (s Saved) Only(version string) Saved {
	is := maps.Clone(s)
	maps.DeleteFunc(is, func(key string, _ wire.Digests) bool { v, _ := split(key); return v != version })
	return is
}

// YieldTo returns the digests with one version's taken from an earlier record, if that has any. The operator's words on the version
// stay, whichever record has them.
func (s Saved) YieldTo(version string, earlier Saved) Saved {
	is := earlier.Only(version)
	if len(is) == 0 || (is.IsForgotten(version) && len(s.Only(version)) > 0) {
		return s
	}
	for key, digests := range s {
		if v, _ := split(key); v != version {
			is[key] = digests
		}
	}
	for _, digest := range s[wire.ConfigKey(version, accepted)].All() {
		is = is.Accept(version, digest)
	}
	return is
}

func (s Saved) with(key string, digests wire.Digests) Saved {
	is := Saved{}
	maps.Copy(is, s)
	is[key] = digests
	return is
}

func (s Saved) without(key string) Saved {
	is := maps.Clone(s)
	delete(is, key)
	return is
}

// Forgotten stands for a version's digests where there is no room for them.
func Forgotten(version string) Saved { return Saved{wire.ConfigKey(version, forgotten): wire.NoDigest} }

// IsForgotten reports whether they are a version's Forgotten, and no digest has been accepted since.
func (s Saved) IsForgotten(version string) bool {
	return s[wire.ConfigKey(version, forgotten)] == wire.NoDigest
}

// Accept returns the digests with one more, which a version may then have on any machine.
func (s Saved) Accept(version, digest string) Saved {
	key := wire.ConfigKey(version, accepted)
	is := s.with(key, s[key].With(digest))
	for scope, digests := range s.byScope(version) {
		is[wire.ConfigKey(version, scope)] = digests.With(digest)
	}
	return is
}

// ForgetOldest deletes whole versions until maxKeys are left, apart from those in use. It takes the lowest version for the oldest,
// and 9 for lower than 10.
func (s Saved) ForgetOldest(inUse func(version string) bool) {
	byAge := func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }
	for _, version := range slices.SortedFunc(slices.Values(s.Versions()), byAge) {
		if len(s) > maxKeys && !inUse(version) {
			maps.DeleteFunc(s, func(key string, _ wire.Digests) bool { v, _ := split(key); return v == version })
		}
	}
}
