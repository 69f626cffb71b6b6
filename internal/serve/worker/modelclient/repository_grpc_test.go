package modelclient

import (
	"encoding/hex"
	"testing"
)

// The stand-in server has the same field numbers as the client, so these ModelConfigResponses were encoded by tritonclient's own proto.
func TestTritonsOwnVersionPoliciesAreRead(t *testing.T) {
	for policy, text := range map[string]string{
		"all":      "0a070a01611a021200",
		"latest":   "0a090a01611a040a020801",
		"specific": "0a0b0a01611a061a040a020102",
	} {
		answer, err := hex.DecodeString(text)
		if got := setupFromProto(encoded(answer).get(configField)).keepsAll; err != nil || got != (policy == "all") {
			t.Errorf("the policy %s keeps all versions: %v, %v", policy, got, err)
		}
	}
}
