package store

import (
	"cmp"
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

// NamedLineage returns the lineage, with a name if an earlier release left it without. That name comes from the registrars, which
// those releases never change, so that a backup from before the upgrade is restored under the name that the upgrade gave.
func (c *Config) NamedLineage() Lineage {
	if c.Cluster != "" {
		return c.Lineage
	}
	return Lineage{Cluster: ClusterName(c.Settings.Registrars)}
}

// ClusterName hashes its arguments into a Lineage.Cluster.
func ClusterName(from ...any) string { return fmt.Sprintf("%012x", xxhash.Sum64(Encode(from))>>16) }

// Millis returns a time as an epoch or a version number: the milliseconds since 1970.
func Millis(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }

// era is a run of consecutive versions of one epoch. The eras tell whether a version is in this history long after its hash
// has been forgotten, since versions can be lost only where a new one begins.
type era struct {
	Epoch uint64 `json:"epoch,omitempty"`
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// eras are oldest first.
type eras []era

// maxEras is how many are remembered, and legacyEras how many of the latest a version tells a restore.
const maxEras, legacyEras = 1024, 8

// has reports whether one of the eras has a version of that number in that epoch. An epoch of 0 matches any.
func (all eras) has(epoch, version uint64) bool {
	return slices.ContainsFunc(all, func(e era) bool {
		covers := e.First <= version && version <= e.Last
		return covers && (epoch == 0 || epoch == e.Epoch)
	})
}

func (all eras) latest(n int) eras { return slices.Clone(all[max(0, len(all)-n):]) }

// with returns the eras of two histories together.
func (all eras) with(others eras) eras {
	both := slices.SortedFunc(slices.Values(slices.Concat(all, others)), func(a, b era) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.First, b.First), cmp.Compare(b.Last, a.Last))
	})
	return eras(slices.CompactFunc(both, func(a, b era) bool { return a.Epoch == b.Epoch && a.First == b.First })).latest(maxEras)
}

// noteEra adds a version to the eras.
func (s *State) noteEra(epoch, version uint64) {
	switch n := len(s.Eras); {
	case n == 0:
		// Earlier releases kept no eras. A number this close before their oldest version can't be from before a skip.
		s.Eras = []era{{epoch, version - min(version-1, SkippedVersions/2), version}}
	case s.Eras[n-1].Epoch == epoch && s.Eras[n-1].Last+1 == version:
		s.Eras[n-1].Last = version
	default:
		s.Eras = append(s.Eras[max(0, n+1-maxEras):], era{epoch, version, version})
	}
}

// Has reports whether a version is in this history. An epoch of 0 is unknown.
func (s *State) Has(used *uplink.Used) bool {
	if config.OtherCluster(used.Cluster, s.Cluster) {
		return false
	}
	if i := slices.IndexFunc(s.History, func(v Version) bool { return v.Number == used.Version }); i >= 0 {
		return s.History[i].Hash == used.Hash
	}
	return used.Version == 0 || s.InEra(used.Epoch, used.Version)
}

// InEra reports whether this history has had a version of that number in that epoch. An epoch of 0 matches any.
func (s *State) InEra(epoch, version uint64) bool { return s.Eras.has(epoch, version) }

// Published returns what dispatchers get of the latest version. Its proof lets a later leader tell that they didn't make it up.
func (s *State) Published() *config.Snapshot {
	v := s.ConfigSnapshot()
	v.Budget, v.Tenants = new(s.Settings.Budget), s.admittedTenants()
	v.Origins = Encode(s.legacy())
	if s.Key != "" {
		v.Proof = s.proof(s.describer.UsedOf(v))
	}
	return v
}

// proof signs what a dispatcher will later say of a version. Only the controllers have the key.
func (s *State) proof(used uplink.Used) string {
	used.Proof = ""
	mac := hmac.New(sha256.New, []byte(s.Key))
	mac.Write(Encode(used))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// Proven reports whether controllers with this history's key published the version. Without that check, anyone with a
// dispatcher's credentials could halt the cluster by naming a version that it lacks.
func (s *State) Proven(used *uplink.Used) bool {
	return s.Key != "" && hmac.Equal([]byte(used.Proof), []byte(s.proof(*used)))
}

// SkippedVersions is how many numbers are left out where the next ones may have been used, at the least.
// That is three days of versions at the leader's top rate, and months of them at the usual one.
const SkippedVersions = 1_000_000

// Loss is the evidence that saved versions are gone.
type Loss struct {
	Dispatcher string `json:"dispatcher"` // this and Registrar are empty if the evidence is the cloud's
	Registrar  string `json:"registrar,omitempty"`
	uplink.Used
}

// Halted says why the controllers have halted, and what to do, or returns "".
func (s *State) Halted() string {
	if s.Loss == nil {
		return ""
	}
	evidence := fmt.Sprintf("dispatcher %s has used a version %d", s.Loss.Dispatcher, s.Loss.Version)
	if s.Loss.Registrar != "" {
		evidence = fmt.Sprintf("registrar %s knows of a version %d", s.Loss.Registrar, s.Loss.Version)
	} else if s.Loss.Dispatcher == "" {
		evidence = fmt.Sprintf("the cloud has launched, released or marked a machine for a version %d", s.Loss.Version)
	}
	return fmt.Sprintf("saved versions were lost: %s that the controllers don't have, and their latest is %d. "+
		"Stop them all, and run 'larkspur restore' with the latest folder or backup", evidence, s.Version.Number)
}

// passes reports whether any era is of a later epoch than that.
func (all eras) passes(epoch uint64) bool {
	return slices.ContainsFunc(all, func(e era) bool { return e.Epoch > epoch })
}
