package controller

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/members"
	"larkspur/internal/control/store"
)

func (l *leader) editor() edits.Editor {
	ed := edits.NewEditor(&l.state, host{l})
	if l.gauges != nil {
		ed.Loads = l.gauges.loads
	}
	return ed
}

// host is all that a leader's editor sees of it. It implements edits.Host.
type host struct{ l *leader }

func (h host) Time() time.Time                               { return h.l.Time() }
func (h host) HasCloud() bool                                { return h.l.opts.Provider != nil }
func (h host) Rents(s *store.Settings, t *catalog.Type) bool { return h.l.fleet.Rents(s, t) }
func (h host) TypesInUse(c *store.Config) map[string]bool    { return h.l.fleet.TypesInUse(c) }
func (h host) HasOwnMachines() bool                          { return h.l.presence.OwnCount() > 0 }
func (h host) OwnMachine(name string) (store.Machine, bool)  { return h.l.fleet.OwnMachine(name) }
func (h host) ForgetCanary(m *store.Model)                   { h.l.stateOf(m).rollouts.ForgetCanary() }

func (h host) ServingVersions(realModel bool) map[catalog.ModelID]bool {
	return h.l.presence.ServingVersions(realModel)
}

func (h host) AnyMachineRuns(model string) bool {
	return h.l.presence.AnyMachineRuns(model, h.l.env.Now())
}

// EditMembers writes the start of an operator's change of the members into a draft.
func (h host) EditMembers(d *store.Draft, v *members.Vetted) error {
	if v == nil {
		return nil
	}
	next, note, err := h.l.members.Begin(*v)
	if err != nil {
		return err
	}
	d.EditSettings().SetMemberLists(next)
	d.Note("%s", note)
	return nil
}
