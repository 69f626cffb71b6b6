package config

import (
	"slices"
	"time"
)

// Lineup says which registrars grant IDs. An ID is won by a majority of the voters, whose memory shows that it is new, together
// with a majority of the recorders, who need only record it. Outside a handover the two are the same.
type Lineup struct {
	Addrs []string `json:"addrs"`
	Handover
}

// Handover is how far a change of the registrars has come. See journal/changing-members.md.
type Handover struct {
	// Founded is the cluster's first Number, which tells its lineups from those of another that has used the same registrars.
	Founded uint64 `json:"founded,omitempty"`
	// Number rises with each step, and with each change of the controllers, so that of two lineups anyone can tell the later.
	Number uint64 `json:"number,omitempty"`
	// Restored is the Number that the latest restore gave. A restore may name other registrars, and hands nothing over.
	Restored uint64 `json:"restored,omitempty"`
	// Step and Next, the registrars to come, are empty unless a handover is under way.
	Step Step     `json:"step,omitempty"`
	Next []string `json:"next,omitempty"`
	// Left has the registrars that were replaced last. A restore doesn't return to those merely because old flags name them.
	Left []string `json:"left,omitempty"`
	// Awaited has the registrars that a restore has replaced without a handover. No vote counts until the operator has said that
	// they have stopped, which empties it.
	Awaited []string `json:"awaited,omitempty"`
	// Released is the Number with which the operator last let the IDs of silent gateways and proxies expire. A registrar may hear of it much
	// later, and must not apply it to those that have fallen silent since. So ReleasedBy has, by run, an uptime that each had reached by then.
	Released   uint64                   `json:"released,omitempty"`
	ReleasedBy map[uint64]time.Duration `json:"released_by,omitempty"`
	// ReleasedAt is only in versions that earlier releases have saved.
	ReleasedAt time.Duration `json:"released_at,omitempty"`
	// Identities has the latest that a leader knows of each registrar. They have an order of their own, so Number doesn't rise with them.
	Identities []Identity `json:"identities,omitempty"`
}

// Step is one step of a handover.
type Step string

// The steps, in order. An ID that is won in one step can't be won again in the step before it or after it.
const (
	Connecting Step = "connecting" // dispatchers connect to the next registrars, and don't count on them yet
	Copying    Step = "copying"    // the next registrars record, and copy the older IDs
	Switching  Step = "switching"  // the next registrars vote, and the old ones record
)

// Lineup returns the registrars of this version.
func (s *Snapshot) Lineup() Lineup { return Lineup{s.Registrars, s.Handover} }

// Voters returns the registrars of which a majority has every ID that is still kept.
func (l Lineup) Voters() []string {
	if l.Step == Switching {
		return l.Next
	}
	return l.Addrs
}

// Recorders returns the registrars of which a majority must record an ID too.
func (l Lineup) Recorders() []string {
	if l.Step == Copying {
		return l.Next
	}
	return l.Addrs
}

// All returns the old registrars, and then the newcomers.
func (l Lineup) All() []string { return slices.Concat(l.Addrs, l.newcomers()) }

// Copiers returns the registrars that must copy the older IDs, for each of those to be at a majority of the next ones. A newcomer
// makes up for one that leaves. If the list shrinks, nobody does, so all that stay copy.
func (l Lineup) Copiers() []string {
	if len(l.Next) < len(l.Addrs) {
		return l.Next
	}
	return l.newcomers()
}

// BreaksWith reports whether a restore has come since an earlier lineup, and the voters aren't that one's.
func (l Lineup) BreaksWith(earlier Lineup) bool {
	return l.Restored != earlier.Restored && !slices.Equal(l.Voters(), earlier.Voters())
}

func (l Lineup) newcomers() []string {
	return slices.DeleteFunc(slices.Clone(l.Next), func(addr string) bool { return slices.Contains(l.Addrs, addr) })
}
