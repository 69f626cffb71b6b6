package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"
)

func TestSettingsMatterOnlyForVersion1(t *testing.T) {
	u := newUser(t)
	u.start("certs").succeed()
	write := func(budget string) {
		text := "{name: shop, catalog: larkspur, budget_usd_per_hour: " + budget + ", classes: [{name: rank, share: 1, deadline: 2s, sizes: [[10, 1]]}]}"
		if err := os.WriteFile(u.path("shop.yaml"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	start := func() *command {
		return u.start("controller", "--controllers", freeAddr(t), "--index=0", "--dir", u.path("log"), "--new-cluster",
			"--settings", u.path("shop.yaml"), "--registrars", freeAddr(t))
	}
	write("lots")
	if c := start(); c.exit() == 0 || !strings.Contains(c.stderr.String(), "budget_usd_per_hour") {
		t.Errorf("a founder with bad settings said %s", &c.stderr)
	}
	for _, budget := range []string{"5", "lots"} {
		write(budget)
		c := start()
		c.awaitText("first settings")
		c.signal(syscall.SIGTERM)
		c.succeed()
	}
}
