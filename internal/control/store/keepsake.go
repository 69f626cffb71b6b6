package store

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"larkspur/internal/serve/uplink"
)

// A keepsake is a version's number, hash and legacy, which the leader leaves with the registrars. They then witness it as a
// dispatcher does. It lacks the types, and of the model versions it has only the weights and the configurations' digests.
type keepsake struct {
	Used json.RawMessage `json:"used"`
	Seal []byte          `json:"seal"` // so that a registrar can't make one up
}

func (s *State) seal(used []byte) []byte {
	mac := hmac.New(sha256.New, []byte("keepsake "+s.Key))
	mac.Write(used)
	return mac.Sum(nil)
}

// Keepsake returns the latest version's.
func (s *State) Keepsake() []byte {
	used := Encode(uplink.Used{
		Version: s.Version.Number, Hash: s.Version.Hash, Cluster: s.Cluster, Epoch: s.Epoch,
		Limits: &uplink.Limits{Origins: Encode(s.legacy()), Running: s.Settings.weighted(), Configs: s.Settings.configs()},
	})
	return Encode(keepsake{used, s.seal(used)})
}

// KeepsakeName is what registrars file this cluster's under. One that began without epochs is named after its registrars, as any
// other on those is, so its first epoch is added.
func (s *State) KeepsakeName() string {
	if i := slices.IndexFunc(s.Eras, func(e era) bool { return e.Epoch != 0 }); i > 0 {
		return fmt.Sprint(s.Cluster, "-", s.Eras[i].Epoch)
	}
	return s.Cluster
}

// ReadKeepsake returns the version in a keepsake, or nil unless controllers with this history's key made it. It is nil too if the
// operator gave it up by going back to a release whose restores don't say what they give up.
func (s *State) ReadKeepsake(data []byte) *uplink.Used {
	var k keepsake
	used := new(uplink.Used)
	if s.Key == "" || json.Unmarshal(data, &k) != nil || !hmac.Equal(k.Seal, s.seal(k.Used)) || json.Unmarshal(k.Used, used) != nil {
		return nil
	}
	if used.Version < s.Restored && !s.GivenUp(used) {
		return nil
	}
	return used
}
