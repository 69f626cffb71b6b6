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
	start := func(more ...string) *command {
		return u.start(append([]string{"controller", "--controllers", freeAddr(t), "--index=0", "--dir", u.path("log"), "--new-cluster",
			"--settings", u.path("shop.yaml"), "--registrars", freeAddr(t)}, more...)...)
	}
	write("lots")
	if c := start(); c.exit() == 0 || !strings.Contains(c.stderr.String(), "budget_usd_per_hour") {
		t.Errorf("a founder with bad settings said %s", &c.stderr)
	}
	// The catalog has no instance types. Nothing listens at the endpoint.
	onEC2 := []string{"--ec2-cluster=shop", "--ec2-template=worker"}
	u.env = []string{
		"AWS_ENDPOINT_URL=http://" + freeAddr(t), "AWS_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=dummy", "AWS_SECRET_ACCESS_KEY=dummy",
	}
	write("5")
	if c := start(onEC2...); c.exit() == 0 || !strings.Contains(c.stderr.String(), "instance_types") {
		t.Errorf("a founder with nothing to rent said %s", &c.stderr)
	}
	for _, run := range []struct {
		budget string
		flags  []string
	}{{"5", nil}, {"lots", nil}, {"5", onEC2}} {
		write(run.budget)
		c := start(run.flags...)
		c.awaitText("first settings")
		c.signal(syscall.SIGTERM)
		c.succeed()
	}
}
