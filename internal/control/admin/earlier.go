package admin

import (
	"cmp"
	"net/http"
)

// checkLeaderKnows refuses to pass on a change of which the leader might save only part. Earlier releases skip the fields of
// a passed request that they don't know, and don't say which release they are. Only the saved format tells them apart.
func (s *Service) checkLeaderKnows(c *Change) *Error {
	if !c.needsModelsFormat() || s.Member().LeaderReads() > 0 || s.Config().HoldsModels() {
		return nil
	}
	return errorf(http.StatusServiceUnavailable, "nothing was saved, as the leader may run a release that doesn't know this change. "+
		"Send it again once every controller is running this release")
}

func (c *Change) needsModelsFormat() bool {
	return c.Floor != nil || c.InTimeTarget != nil || c.Protocol != nil || c.Tenant != nil || c.Rollout != nil || c.Rollback != nil ||
		cmp.Or(c.RemoveFloor, c.Model, c.Retire, c.Undrain) != ""
}
