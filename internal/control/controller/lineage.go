package controller

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/uplink"
)

// Lineage says which history a version belongs to. It is zero in a state of format 4 or before.
type Lineage struct {
	// Cluster is 12 hex digits, drawn when the cluster is founded. A restore keeps it.
	Cluster string `json:"cluster,omitempty"`
	// Epoch rises wherever versions may have been lost: at a restore, and when a majority of controllers has restarted.
	Epoch uint64 `json:"epoch,omitempty"`
}

// newKey returns a key for the proofs of versions.
func (c *Controller) newKey() string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(c.opts.Secret)))
}

// adopt returns the lineage, with a name if an earlier release left it without. That name comes from the registrars, which
// those releases never change, so that a backup from before the upgrade is restored under the name that the upgrade gave.
func (c *Config) adopt() Lineage {
	if c.Cluster != "" {
		return c.Lineage
	}
	return Lineage{Cluster: clusterName(c.Settings.Registrars)}
}

func clusterName(from ...any) string { return fmt.Sprintf("%012x", xxhash.Sum64(encode(from))>>16) }

func millis(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }

// era is a run of consecutive versions of one epoch. The eras tell whether a version is in this history long after its hash
// has been forgotten, since versions can be lost only where a new one begins.
type era struct {
	Epoch uint64 `json:"epoch,omitempty"`
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// maxEras is how many are remembered.
const maxEras = 1024

// noteEra adds a version to the eras.
func (s *state) noteEra(epoch, version uint64) {
	switch n := len(s.Eras); {
	case n == 0:
		// Earlier releases kept no eras. A number this close before their oldest version can't be from before a skip.
		s.Eras = []era{{epoch, version - min(version-1, skippedVersions/2), version}}
	case s.Eras[n-1].Epoch == epoch && s.Eras[n-1].Last+1 == version:
		s.Eras[n-1].Last = version
	default:
		s.Eras = append(s.Eras[max(0, n+1-maxEras):], era{epoch, version, version})
	}
}

// has reports whether a version is in this history. An epoch of 0 is unknown.
func (s *state) has(used *uplink.Used) bool {
	if config.OtherCluster(used.Cluster, s.Cluster) {
		return false
	}
	if i := slices.IndexFunc(s.History, func(v Version) bool { return v.Number == used.Version }); i >= 0 {
		return s.History[i].Hash == used.Hash
	}
	return used.Version == 0 || s.inEra(used.Epoch, used.Version)
}

func (s *state) inEra(epoch, version uint64) bool {
	return slices.ContainsFunc(s.Eras, func(e era) bool {
		return e.First <= version && version <= e.Last && (epoch == 0 || epoch == e.Epoch)
	})
}

// published returns what dispatchers get of the latest version. Its proof lets a later leader tell that they didn't make it up.
func (s *state) published() *config.Snapshot {
	v := s.ConfigSnapshot()
	v.Budget = new(s.Settings.Budget)
	v.Origins = encode(legacy{&s.Limits, s.Predecessors.Later, s.Restoration.Inherits, s.Settings.memberLists().Keepers()})
	if s.Key != "" {
		v.Proof = s.proof(s.describer.UsedOf(v))
	}
	return v
}

func (s *state) proof(used uplink.Used) string {
	used.Proof = ""
	mac := hmac.New(sha256.New, []byte(s.Key))
	mac.Write(encode(used))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

func (s *state) proven(used *uplink.Used) bool {
	return s.Key != "" && hmac.Equal([]byte(used.Proof), []byte(s.proof(*used)))
}
