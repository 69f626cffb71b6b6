package configs

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

// Copy is a version as some machine has loaded it.
type Copy struct {
	catalog.ModelID
	Key    string // a wire.ConfigKey
	Digest string // a wire.ConfigDigest
}

// Scope describes the machine.
func (c Copy) Scope() wire.ConfigScope {
	_, scope := split(c.Key)
	return wire.ParseConfigScope(scope)
}

// Report says how many machines have such a copy.
type Report struct {
	Copy
	Machines int
	// Serves says that a shared machine answers with it, so some leader has saved its digest before.
	Serves bool
}

// History says whether a version that has no saved digest may have had one that a restore has lost.
type History int

// Its values.
const (
	// Whole says that it can't have. The most common digest becomes its first.
	Whole History = iota
	// Awaited says that a node which knows the digest may yet be heard. Only a copy that serves gives the version a digest.
	Awaited
	// Lost says that no such node is known to be left, though some that knew the cluster have been heard. The machines' digest becomes
	// its first only if they all agree.
	Lost
	// Untold says that none has been heard. The digest must be another version's of the model too, or else needs the operator's word.
	Untold
)

// Judge decides for one version.
type Judge struct {
	Version string
	// Types are those that the catalog has for it now.
	Types []catalog.Type
	// Model has the digests of all the model's versions.
	Model   Saved
	History History
}

// Settle returns the saved digests with those of the reports that may be saved. The reports come in order of preference.
// A scope whose only digests are refused gets wire.NoDigest, so that its machines stop waiting for the leader.
func (j Judge) Settle(saved Saved, reports []Report) Saved {
	waiting := wire.ConfigKey(j.Version, unfounded)
	if saved.all(j.Version) != "" || (len(saved.byScope(j.Version)) > 0 && saved[waiting] == "") {
		return j.extend(saved, reports)
	}
	if j.History == Awaited && !reports[0].Serves {
		return saved
	}
	i := slices.IndexFunc(reports, j.mayBeFirst)
	if i < 0 {
		return j.extend(saved.with(waiting, wire.NoDigest), reports)
	}
	first, saved := reports[i], saved.without(waiting)
	settled := j.extend(j.withStarts(saved.with(first.Key, wire.Digests(first.Digest))), reports)
	disputed := slices.ContainsFunc(reports, func(r Report) bool { return !settled[r.Key].Has(r.Digest) })
	if j.History >= Lost && disputed && !first.Serves {
		return j.extend(j.withStarts(saved), reports) // which has nothing to agree with
	}
	return settled
}

// mayBeFirst reports whether a version that has no digest may take a machine's.
func (j Judge) mayBeFirst(r Report) bool {
	isKnown := slices.ContainsFunc(j.Model.Versions(), func(other string) bool { return j.Model.all(other).Vouches(r.Digest) })
	return r.Serves || ((j.History != Untold || isKnown) && !j.hasReplacedStart(r.Copy))
}

// hasReplacedStart reports whether a copy was started by another version's command, which its type in the catalog no longer has.
// A machine reads its own catalog, so an edit of the controllers' may not have reached it.
func (j Judge) hasReplacedStart(c Copy) bool {
	start := wire.ParseConfigDigest(c.Digest).Start
	hasIt := func(digest string) bool { return wire.ParseConfigDigest(digest).Start == start }
	wasUsed := slices.ContainsFunc(j.Model.Versions(), func(other string) bool { return slices.ContainsFunc(j.Model.all(other).All(), hasIt) })
	if start == "" || !wasUsed || slices.ContainsFunc(j.Model.Accepted(), hasIt) {
		return false
	}
	return slices.ContainsFunc(catalog.Retagged(j.Types, ""), func(t catalog.Type) bool {
		return t.Family() == c.Scope().Type && len(t.Start) > 0 && !slices.Contains(wire.StartHashes(t.Start, t.ModelURL), start)
	})
}

func (j Judge) extend(saved Saved, reports []Report) Saved {
	for _, r := range reports {
		switch {
		case saved[r.Key].Has(r.Digest):
		case saved[r.Key].Vouches(r.Digest) || saved.accepts(j.Version, r.Digest) || j.agrees(saved, r.Copy):
			saved = saved.with(r.Key, saved[r.Key].With(r.Digest))
		case j.wasAccepted(saved, r.Digest):
			saved = saved.with(r.Key, saved[r.Key].With(r.Digest)).Accept(j.Version, r.Digest)
		case saved[r.Key] == "":
			saved = saved.with(r.Key, wire.NoDigest)
		}
	}
	return saved
}

// withStarts notes the catalog's start commands. A type's first machine may come much later, after its command has been edited.
func (j Judge) withStarts(saved Saved) Saved {
	var commands, hashes wire.Digests
	for _, t := range j.Types {
		if len(t.Start) > 0 {
			possible := wire.StartHashes(t.Start, t.ModelURL)
			commands, hashes = commands.With(possible[0]), hashes.With(possible...)
		}
	}
	if len(commands.All()) < 2 {
		return saved
	}
	return saved.with(wire.ConfigKey(j.Version, starts), hashes)
}

// agrees reports whether a copy has the version's configuration, as far as the two can be compared. Each part of its digest must
// be that of some saved digest, among those that the part can be compared with:
//
//	Settings: those of every type, unless either server has no call for them, or there are Details to compare
//	Runtime:  those of its own type
//	Start:    those of every type, if both workers have started their servers
//	the rest: those of every type that say anything
//
// Start may also be that of any type in the catalog at the version's first load, if its own type has none saved.
func (j Judge) agrees(saved Saved, c Copy) bool {
	digest, scope := wire.ParseConfigDigest(c.Digest), c.Scope()
	var settings, runtimes, commands []string
	var all []wire.ConfigDigest
	for text, digests := range saved.byScope(j.Version) {
		isOwnType := wire.ParseConfigScope(text).Type == scope.Type
		for _, text := range digests.All() {
			other := wire.ParseConfigDigest(text)
			all = append(all, other)
			if other.Settings != wire.NoSettings && digest.Settings != wire.NoSettings {
				settings = append(settings, other.Settings)
			}
			if isOwnType {
				runtimes = append(runtimes, other.Runtime)
			}
			if other.Start != "" && digest.Start != "" {
				commands = append(commands, other.Start)
			}
		}
	}
	if digest.Details != "" && slices.ContainsFunc(all, func(other wire.ConfigDigest) bool { return other.Details != "" }) {
		settings = nil
	}
	among := func(parts []string, part string) bool { return len(parts) == 0 || slices.Contains(parts, part) }
	wasListed := saved[wire.ConfigKey(j.Version, starts)].Has(digest.Start)
	isFirstOfScope := len(saved[c.Key].All()) == 0
	return len(all) > 0 && isFirstOfScope && digest.Fits(all) &&
		among(settings, digest.Settings) && among(runtimes, digest.Runtime) && (among(commands, digest.Start) || wasListed)
}

// wasAccepted reports whether the operator has accepted a digest beside one of this version's, for another version of the model.
// So a pool whose types have different files on purpose needs a new word only when one of those files changes.
func (j Judge) wasAccepted(saved Saved, digest string) bool {
	return slices.ContainsFunc(j.Model.Versions(), func(other string) bool {
		theirs, words := j.Model.all(other), j.Model[wire.ConfigKey(other, accepted)]
		return theirs.Has(digest) && slices.ContainsFunc(saved.all(j.Version).All(), func(own string) bool {
			return theirs.Has(own) && (words.Vouches(own) || words.Vouches(digest))
		})
	})
}
