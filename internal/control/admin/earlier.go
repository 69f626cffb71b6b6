package admin

import (
	"cmp"
	"net/http"
)

// checkLeaderKnows refuses to pass on a change of which the leader might save only part. Earlier releases skip the fields of
// a passed request that they don't know, and don't say which release they are. Only the saved format tells them apart.
func (s *Service) checkLeaderKnows(c *Change) *Error {
	if saved := s.Config(); s.Member().LeaderReads() > 0 || c.safeForEarlierLeader(saved.HoldsModels(), len(saved.Settings.Models) > 0) {
		return nil
	}
	return errorf(http.StatusServiceUnavailable, "nothing was saved, as the leader may run a release that doesn't know this change. "+
		"Send it again once every controller is running this release")
}

// The last release saved fields of its own while the one before still ran, so only listed models rule that one out.
func (c *Change) safeForEarlierLeader(holdsModels, listsModels bool) bool {
	return !c.needsModelsFormat() || listsModels || (holdsModels && !c.hasFirstFields())
}

// hasFirstFields reports whether every release would find something to save in the change.
func (c *Change) hasFirstFields() bool {
	return c.BudgetUSD != nil || c.DemandQPS != nil || c.AutoDemand || c.Price != nil || c.Workload != nil ||
		cmp.Or(c.Catalog, c.Drain, c.RemoveDispatcher) != ""
}

func (c *Change) needsModelsFormat() bool {
	return c.Floor != nil || c.InTimeTarget != nil || c.Protocol != nil || c.Tenant != nil || c.Rollout != nil || c.Rollback != nil ||
		cmp.Or(c.RemoveFloor, c.Model, c.Retire, c.Undrain) != ""
}
