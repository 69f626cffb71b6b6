package store

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"

	"larkspur/internal/serve/uplink"
)

// A keepsake is a version's number, hash and legacy, which the leader leaves with the registrars. They then witness it as a
// dispatcher does. It lacks the types and the model versions, which grow with the models.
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
		Version: s.Version.Number, Hash: s.Version.Hash, Cluster: s.Cluster, Epoch: s.Epoch, Limits: &uplink.Limits{Origins: Encode(s.legacy())},
	})
	return Encode(keepsake{used, s.seal(used)})
}

// ReadKeepsake returns the version in a keepsake, or nil unless controllers with this history's key made it.
func (s *State) ReadKeepsake(data []byte) *uplink.Used {
	var k keepsake
	used := new(uplink.Used)
	if s.Key == "" || json.Unmarshal(data, &k) != nil || !hmac.Equal(k.Seal, s.seal(k.Used)) || json.Unmarshal(k.Used, used) != nil {
		return nil
	}
	return used
}
