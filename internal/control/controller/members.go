package controller

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/control/members"
)

// retireAfter is how long a dispatcher may be silent, while others are heard, before it leaves the membership. It outlasts a host's
// reboot, so that one which restarts gets its cell back. One that comes back later simply joins again.
const retireAfter = 5 * time.Minute

// savedMembers shows the saved version to a members.Driver.
type savedMembers struct{ config *Config }

func (s savedMembers) Version() uint64 { return s.config.Version.Number }

func (s savedMembers) Lists() members.Lists { return s.config.Settings.memberLists() }

func (s savedMembers) Dispatchers() []config.Dispatcher { return s.config.Membership.Dispatchers }

func (s *Settings) memberLists() members.Lists {
	return members.Lists{Registrars: s.Registrars, State: s.Members}
}

func (s *Settings) setMemberLists(l members.Lists) { s.Registrars, s.Members = l.Registrars, l.State }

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
			r.edit.vetted = &v
		}
		l.enqueue(r, dryRun)
	})
}

// editMembers writes the start of an operator's change of the members into a draft.
func (l *leader) editMembers(d *draft, v *members.Vetted) error {
	if v == nil {
		return nil
	}
	next, note, err := l.members.Begin(*v)
	if err != nil {
		return err
	}
	d.editSettings().setMemberLists(next)
	d.note("%s", note)
	return nil
}

// stepMembers writes the next step of such a change into a draft, and takes out the dispatchers that are gone for good.
// A step changes the settings, which has the pools rated. So the leader that takes over from a removed one first hears from the
// dispatchers, or it would rate the operator's own machines at nothing.
func (l *leader) stepMembers(d *draft) {
	if !l.health.informed(l.env.Now()) {
		return
	}
	if next, note := l.members.Step(); note != "" {
		d.editSettings().setMemberLists(next)
		d.note("%s", note)
	}
	for _, x := range slices.Clone(d.membership().Dispatchers) {
		if l.silenceOf(x.Name) >= retireAfter && retire(d, x.Name) == nil {
			delete(l.health.cells, x.Name)
		}
	}
}

// notePastMemberships adds those to a draft that is about to be saved. They never make a version by themselves.
func (l *leader) notePastMemberships(d *draft) {
	if past, changed := l.members.PastMemberships(d.settings().Members.PastMemberships, d.membership().Dispatchers); changed {
		d.editSettings().Members.PastMemberships = past
	}
}

// silenceOf returns for how long this leader has heard other dispatchers, and neither a summary nor a join from this one.
func (l *leader) silenceOf(dispatcher string) time.Duration {
	heard := l.health.began
	if c := l.health.cells[dispatcher]; c != nil {
		heard = c.heard
	}
	for _, k := range l.links {
		if k.join.Name == dispatcher {
			heard = max(heard, k.joined)
		}
	}
	return l.health.watched(heard)
}
