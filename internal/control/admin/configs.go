package admin

import "larkspur/internal/base/telemetry"

// maxOtherConfigs bounds the status. One edit of a shared server's command can differ for every version on it.
const maxOtherConfigs = 100

func (s *Service) otherConfigs() (list []telemetry.OtherConfig) {
	reports := s.OtherConfigs()
	for _, r := range reports[:min(len(reports), maxOtherConfigs)] {
		list = append(list, telemetry.OtherConfig{Model: r.Model, Version: r.Version, Type: r.Scope().Type, Digest: r.Digest, Machines: r.Machines})
	}
	return list
}
