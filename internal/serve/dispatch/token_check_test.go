package dispatch

import (
	"errors"
	"testing"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
)

func TestAHandshakeCallsNoTokenWrongWhileSomeAreWithheld(t *testing.T) {
	for _, withheld := range []bool{true, false} {
		err := tokenCheck(config.Tenants{{Name: "web", Withheld: withheld}}, nil)("any hash")
		if err == nil || errors.Is(err, auth.ErrUnknownTenant) == withheld {
			t.Errorf("withheld is %v, and the handshake ends with %v", withheld, err)
		}
	}
}
