package members

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// An operator's word that some processes have stopped is true only of those that had stopped when it was given. It may be held up on its
// way, and arrive during a later wait. So it carries the Subjects that the leader showed just before, and covers no others.
// See journal/bugs/held-up-word.md.

// ErrOutdated is wrapped by the refusal of a word that isn't about what the cluster now waits for.
var ErrOutdated = errors.New("the cluster has changed since the word was given, so nothing was saved. See 'larkspur members', and give it again if it is true")

// Subjects is what a word that is given at some moment is about.
type Subjects struct {
	// Leader names one term of one leader, and At is the moment on its clock. ReleaseIDs is about the gateways and proxies that were silent then.
	Leader string        `json:"leader"`
	At     time.Duration `json:"at_ns,string"`
	// Stopped names the processes that Forget is about.
	Stopped []string `json:"stopped,omitempty"`
	// Newest is the least uptime of the registrars that ask for an identity, as they last said.
	Newest *time.Duration `json:"newest_ns,omitempty,string"`
}

// IsWord reports whether an edit, which may be nil, is the operator's word.
func (e *Edit) IsWord() bool { return e != nil && (e.Forget || e.ReleaseIDs) }

// Subjects returns what a word that is given now is about.
func (d *Driver) Subjects() *Subjects {
	l := d.cluster.Lists()
	s := &Subjects{Leader: fmt.Sprintf("%d-%d", d.member.Status().Term, d.began), At: d.env.Now()}
	name := func(format string, args ...any) { s.Stopped = append(s.Stopped, fmt.Sprintf(format, args...)) }
	for _, past := range l.PastMemberships {
		for _, leaver := range without(past.Names, namesOf(d.cluster.Dispatchers())) {
			name("dispatcher %s, as of version %d", leaver, past.Until-1)
		}
	}
	for _, addr := range union(l.Handover.Awaited, l.Dismissed) {
		name("registrar %s, from before the restore", addr)
	}
	for _, addr := range l.lineup().All() {
		switch a, c := d.accountAt(addr), d.contact(addr); {
		case c == nil:
		case a == nil:
			name("registrar %s, silent since run %x, in lineup %d", addr, c.account.Run, l.Handover.Number)
		case a.Unproven || a.Blank || a.Candidate.ID != 0:
			name("all registrars at %s before run %x and identity %x, in lineup %d", addr, a.Run, max(a.Candidate.ID, a.Identity.ID), l.Handover.Number)
			if s.Newest == nil || a.Uptime < *s.Newest {
				s.Newest = new(a.Uptime)
			}
		}
	}
	return s
}

// GivenAgo returns the word with its subjects, which were asked for when it was given, so long ago. The question may have been held up too.
func (e Edit) GivenAgo(s Subjects, ago time.Duration) (*Edit, error) {
	if e.Forget && s.Newest != nil && *s.Newest+askEvery+silentAfter < ago {
		return nil, fmt.Errorf("a registrar has started since this command did: %w", ErrOutdated)
	}
	s.At -= ago
	e.About = &s
	return &e, nil
}

// checkWord returns how long ago a word was given, unless it would now cover more than it is about.
func (d *Driver) checkWord(e Edit) (ago time.Duration, err error) {
	if e.About == nil {
		return 0, nil
	}
	now := d.Subjects()
	if e.About.Leader != now.Leader || e.About.At > now.At {
		return 0, fmt.Errorf("it was given to another leader: %w", ErrOutdated)
	}
	for _, name := range now.Stopped {
		if e.Forget && !slices.Contains(e.About.Stopped, name) {
			return 0, fmt.Errorf("it doesn't name %s: %w", name, ErrOutdated)
		}
	}
	const longest = 365 * 24 * time.Hour // or it could overflow
	return now.At - max(e.About.At, now.At-longest), nil
}
