package registrar

import "encoding/json"

// Keepsake is what a leader leaves with a registrar, as evidence for a restore, and for controllers that come back with old disks.
// The registrar keeps its cluster's latest, in memory and on its disk, and doesn't read it.
type Keepsake struct {
	// Cluster is what it is filed under. The lineup won't do, since it is alike in all clusters that earlier releases founded.
	Cluster string          `json:"cluster,omitempty"`
	Version uint64          `json:"version"`
	Data    json.RawMessage `json:"data"`
}

// keep takes a leader's keepsake. It may replace the last run's whatever its version, since the leader has first judged that one.
func (s *Server) keep(k *Keepsake) {
	if kept := s.briefing.keepsake; kept != nil && kept.Cluster == k.Cluster && k.Version <= kept.Version {
		return
	}
	s.briefing.keepsake = k
	if s.opts.Disk != nil && k.Cluster != "" {
		s.opts.Disk.KeepKeepsake(k.Cluster, k.Data)
	}
}

// keepsakeFor returns what to show a controller of that cluster, or nil.
func (s *Server) keepsakeFor(cluster string) *Keepsake {
	kept := s.briefing.keepsake
	if isAtHand := kept != nil && kept.Cluster == cluster; !isAtHand && s.opts.Disk != nil {
		if data := s.opts.Disk.Keepsake(cluster); json.Valid(data) { // its seal shows any other damage
			return &Keepsake{Cluster: cluster, Data: data}
		}
	}
	return kept
}
