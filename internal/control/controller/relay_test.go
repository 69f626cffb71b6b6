package controller

import (
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/control/store"
)

func TestDispatchersAreRatedWithoutTLSOnlyIfAllAreOnLoopback(t *testing.T) {
	for _, c := range []struct {
		addrs     []string
		plaintext bool
	}{
		{nil, false},
		{[]string{"127.0.0.1:7100", "[::1]:7100"}, true},
		{[]string{"127.0.0.1:7100", "192.0.2.1:7100"}, false},
		{[]string{"dispatcher.example:7100"}, false},
	} {
		base := store.NewConfig()
		for _, addr := range c.addrs {
			base.Membership.Dispatchers = append(base.Membership.Dispatchers, config.Dispatcher{Addr: addr})
		}
		if got := assumedRelay((&store.Draft{Base: &base})).Plaintext; got != c.plaintext {
			t.Errorf("%v: plaintext is %v", c.addrs, got)
		}
	}
}
