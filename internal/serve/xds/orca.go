package xds

import (
	"encoding/base64"
	"slices"

	orca "github.com/cncf/xds/go/xds/data/orca/v3"
)

// LoadTrailer is the name of ORCA's trailer, by which the policy weighted_round_robin weighs gateways with no xDS (gRFC A58).
const LoadTrailer = "endpoint-load-metrics-bin"

// notReadyShare is the part of its weight that a gateway asks for while it isn't ready. A library takes 0 for no report.
const notReadyShare = 0.001

// LoadReport returns the value of the LoadTrailer for this dispatcher's own gateway, or "" if the view lacks that.
func (s *Server) LoadReport() string {
	view := s.view.Load()
	if view == nil {
		return ""
	}
	i := slices.IndexFunc(view.Gateways, view.isSelf)
	if i < 0 {
		return ""
	}
	own := weighStandbys(slices.Clone(view.Gateways))[i]
	if own.Health != Ready {
		own.Weight *= notReadyShare
	}
	// A caller's weight is the rate divided by the utilisation.
	return base64.RawStdEncoding.EncodeToString(encode(&orca.OrcaLoadReport{RpsFractional: own.Weight, ApplicationUtilization: 1}))
}
