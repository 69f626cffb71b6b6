package registrar

import (
	"cmp"
	"encoding/json"
)

// Keepsake is what a leader leaves with a registrar, as evidence for a restore, and for controllers that come back with old disks.
// The registrar keeps its cluster's latest, in memory and on its disk, and doesn't read it.
type Keepsake struct {
	// Cluster is what it is filed under. The lineup won't do, since it is alike in all clusters that earlier releases founded.
	Cluster string          `json:"cluster,omitempty"`
	Version uint64          `json:"version"`
	Data    json.RawMessage `json:"data"`
}

// Keepsakes is the part of a Disk that holds them.
type Keepsakes interface {
	KeepKeepsake(cluster string, data []byte)
	Keepsake(cluster string) []byte
}

// KeepKeepsakesIn gives a lab's registrar that much of a Disk. Call it at once after New.
func (s *Server) KeepKeepsakesIn(k Keepsakes) { s.briefing.labDisk = k }

// keepsakes returns nil if the registrar has nowhere to keep one.
func (s *Server) keepsakes() Keepsakes {
	if s.opts.Disk != nil {
		return s.opts.Disk
	}
	return s.briefing.labDisk
}

// RealKeepsakes are those of a Disk that takes time to sync one, and that may have served many clusters.
type RealKeepsakes interface {
	// HasOtherKeepsakes reports whether it has any of another cluster.
	HasOtherKeepsakes(cluster string) bool
	// UnsyncedKeepsakes returns how many have been kept for a cluster since the last that was synced.
	UnsyncedKeepsakes(cluster string) int
}

// maxLastKept bounds briefing.lastKept. It covers a disk that is a minute behind the leader's top rate.
const maxLastKept = 256

// keep takes a leader's keepsake, if there is one. It may replace the last run's whatever its version, since the leader has first
// judged that one.
func (s *Server) keep(k *Keepsake) {
	b := &s.briefing
	switch {
	case k == nil:
		return
	case b.keepsake == nil || b.keepsake.Cluster != k.Cluster:
		b.lastKept = nil
	case k.Version <= b.keepsake.Version:
		return
	}
	b.firstKeptFor = cmp.Or(b.firstKeptFor, k.Cluster)
	b.keepsake, b.lastKept = k, append(b.lastKept[max(0, len(b.lastKept)+1-maxLastKept):], k.Version)
	if disk := s.keepsakes(); disk != nil && k.Cluster != "" {
		disk.KeepKeepsake(k.Cluster, k.Data)
	}
}

// syncedVersion returns that of the latest keepsake which no restart can make an earlier one, or 0. A registrar with no disk restarts
// blank, and then vouches for nothing, so its memory will do.
func (s *Server) syncedVersion() uint64 {
	b := &s.briefing
	if b.keepsake == nil {
		return 0
	}
	synced := len(b.lastKept)
	if disk, takesTime := s.keepsakes().(RealKeepsakes); takesTime {
		synced -= disk.UnsyncedKeepsakes(b.keepsake.Cluster)
	}
	if synced <= 0 {
		return 0
	}
	return b.lastKept[synced-1]
}

// keepsakeFor returns what to show a controller of that cluster, or nil.
func (s *Server) keepsakeFor(cluster string) *Keepsake {
	kept := s.briefing.keepsake
	if isAtHand := kept != nil && kept.Cluster == cluster; !isAtHand && s.keepsakes() != nil {
		if data := s.keepsakes().Keepsake(cluster); json.Valid(data) { // its seal shows any other damage
			return &Keepsake{Cluster: cluster, Data: data}
		}
	}
	return kept
}

// knowsOthers reports whether the registrar has had a keepsake of another cluster than that.
func (s *Server) knowsOthers(cluster string) bool {
	b := &s.briefing
	disk, isReal := s.keepsakes().(RealKeepsakes)
	inMemory := cmp.Or(b.firstKeptFor, cluster) != cluster || (b.keepsake != nil && b.keepsake.Cluster != cluster)
	return inMemory || (isReal && disk.HasOtherKeepsakes(cluster))
}
