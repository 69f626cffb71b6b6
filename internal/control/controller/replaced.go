package controller

import (
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
)

// Controllers that have been replaced may return with disks from before that. A members.Restart keeps them out, unless nothing that
// they reach remembers the change. They then lead beside the present controllers, which must not take their versions for lost ones.

// checkRestart is consensus.Options.CheckRestart.
func (c *Controller) checkRestart(log *consensus.State) (obstacle func() string) {
	if log.Empty() {
		return func() string { return c.restart.FoundingObstacle(c.opts.Initial.Registrars) }
	}
	s, _ := store.StateOf(log) // which has been audited
	lists, dispatchers := s.Settings.MemberLists(), s.Membership.Dispatchers
	if s.Restoration.Unheard { // a restore outranks all that came before it, whatever its clock said
		return func() string { return "" }
	}
	return func() string { return c.restart.Obstacle(lists, dispatchers) }
}

// noteJoin lets a recovering controller count on a dispatcher that has been running.
func (c *Controller) noteJoin(j *uplink.Join) {
	if j.Used.Limits == nil || c.member.Status().Recovering == "" {
		return
	}
	lineup := store.LegacyOf(&j.Used).Registrars.Number
	if j.Passed.Limits != nil {
		lineup = max(lineup, store.LegacyOf(&j.Passed).Registrars.Number)
	}
	c.restart.HearDispatcher(j.Name, lineup)
}
