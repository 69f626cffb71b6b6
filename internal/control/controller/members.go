package controller

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/members"
	"larkspur/internal/control/store"
)

// retireAfter is how long a dispatcher may be silent, while others are heard, before it leaves the membership. It outlasts a host's
// reboot, so that one which restarts gets its cell back. One that comes back later simply joins again.
const retireAfter = 5 * time.Minute

// savedMembers shows the saved version and its pool to a members.Driver.
type savedMembers struct {
	config *store.State
	ledger *ledger.Ledger
}

func (s savedMembers) MarkPool() bool {
	return s.ledger.MarkPool(s.config.Settings.Members.Generation())
}

func (s savedMembers) KeepsakeName() string { return s.config.KeepsakeName() }

func (s savedMembers) Version() uint64 { return s.config.Version.Number }

func (s savedMembers) Epoch() uint64 { return s.config.Epoch }

func (s savedMembers) Lists() members.Lists { return s.config.Settings.MemberLists() }

func (s savedMembers) Dispatchers() []config.Dispatcher { return s.config.Membership.Dispatchers }

// Members returns the driver of the members, or nil unless this controller leads.
func (c *Controller) Members() *members.Driver {
	if c.leader == nil {
		return nil
	}
	return c.leader.members
}

// vetMembers has an edit of the members vetted, and then queues it. That may take seconds, for which a budget cut must not wait.
func (l *leader) vetMembers(r *request, dryRun bool) {
	l.members.Vet(*r.edit.Members, func(v members.Vetted) {
		if !l.resigned { // or else it has compared the newcomer with nothing, and any next leader starts again
			r.edit.Vetted = &v
		}
		l.enqueue(r, dryRun)
	})
}

// stepMembers writes the next step of such a change into a draft, and takes out the dispatchers that are gone for good.
// A step changes the settings, which has the pools rated. So the leader that takes over from a removed one first hears from the
// dispatchers, or it would rate the operator's own machines at nothing.
func (l *leader) stepMembers(d *store.Draft) {
	l.leaveKeepsake() // for a term that saves nothing
	if !l.presence.Informed(l.env.Now()) {
		return
	}
	if next, note := l.members.Step(); note != "" {
		d.EditSettings().SetMemberLists(next)
		d.Note("%s", note)
	}
	for _, x := range slices.Clone(d.Membership().Dispatchers) {
		if l.silenceOf(x.Name) >= retireAfter && store.RemoveDispatcher(d, x.Name) == nil {
			l.presence.ForgetDispatcher(x.Name)
		}
	}
}

// notePastMemberships adds those to a draft that is about to be saved. They never make a version by themselves.
func (l *leader) notePastMemberships(d *store.Draft) {
	if past, changed := l.members.PastMemberships(d.Settings().Members.PastMemberships, d.Membership().Dispatchers); changed {
		d.EditSettings().Members.PastMemberships = past
	}
}

// silenceOf returns for how long this leader has heard other dispatchers, and neither a summary nor a join from this one.
func (l *leader) silenceOf(dispatcher string) time.Duration {
	heard := l.presence.LastHeardFrom(dispatcher)
	for _, k := range l.links {
		if k.join.Name == dispatcher {
			heard = max(heard, k.joined)
		}
	}
	return l.presence.Watched(heard)
}
