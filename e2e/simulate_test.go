package e2e

import (
	"strings"
	"syscall"
	"testing"
)

// The other tests have the variable set.
func TestScoresAreSimulatedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	const rest = "name: s, budget_usd_per_hour: 1, demand_qps: 5, dispatchers: 1, controllers: 1, classes: [{name: c, share: 1, deadline: 3s, sizes: [[2, 1]]}]"
	const own = "{name: own, types: [{name: cpu, usd_per_hour: 0.05, curve: [[1, 1], [100, 2]]}]}"
	for name, c := range map[string]struct {
		catalog   string
		flags     []string
		simulates bool
	}{
		"nobody asks":        {catalog: own},
		"the flag":           {catalog: own, flags: []string{"--simulate"}, simulates: true},
		"a built-in catalog": {catalog: "larkspur", simulates: true},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			u.env = []string{"LARKSPUR_SIMULATE=false"}
			up := u.start(append([]string{"up", u.write("s.yaml", "{catalog: "+c.catalog+", "+rest+"}")}, c.flags...)...)
			up.awaitText("curl")
			if c.simulates {
				u.await("a simulated answer", func() bool { return u.start("query", "1", "--deadline=3s").exit() == 0 })
			} else if u.start("query", "1").exit() == 0 || !strings.Contains(up.stderr.String(), "--simulate") {
				t.Errorf("a query was answered, or up doesn't say why none is: %s", up.stderr.String())
			}
			if export := u.start("export").succeed(); strings.Contains(export, "real: true") == c.simulates {
				t.Errorf("the export is\n%s", export)
			}
		})
	}
}

func TestRolesThatAreStartedByHandSimulateOnlyOnRequest(t *testing.T) {
	u := newUser(t)
	u.env = []string{"LARKSPUR_SIMULATE=false"}
	u.start("certs").succeed()
	cloud := u.start("cloud", "--listen=127.0.0.1:0", "--dir", u.path("ledger"), "--settings=testdata/calm.yaml")
	cloud.awaitText("Without --simulate")
	admin := freeAddr(t)
	u.start("controller", "--controllers", freeAddr(t), "--index=0", "--dir", u.path("log"), "--new-cluster", "--admin", admin,
		"--settings=testdata/calm.yaml", "--registrars=127.0.0.1:1", "--cloud", cloud.addr("addr")).awaitText(`"saved"`)
	if export := u.start("export", "--admin", admin).succeed(); !strings.Contains(export, "real: true") {
		t.Errorf("the export is\n%s", export)
	}

	worker := []string{"worker", "--dispatchers=127.0.0.1:1", "--catalog=testdata/mock-catalog.yaml"}
	u.expectExit(1, "needs --model or --simulate", worker...)
	u.env = nil
	u.start(worker...).awaitText("no dispatcher has taken this machine")
	u.expectExit(1, "ftp", append(worker, "--model=ftp://127.0.0.1:1/v2/models/m")...)
}

func TestABuiltInCatalogStillAsksOnceTheSettingsFileHasGone(t *testing.T) {
	u := newUser(t)
	u.env = []string{"LARKSPUR_SIMULATE=false"}
	u.start("certs").succeed()
	file := u.write("s.yaml", "{name: s, catalog: larkspur, budget_usd_per_hour: 1, demand_qps: 5, classes: [{name: c, share: 1, deadline: 3s, sizes: [[2, 1]]}]}")
	admin := freeAddr(t)
	args := []string{"controller", "--controllers", freeAddr(t), "--index=0", "--dir", u.path("log"), "--admin", admin, "--registrars=127.0.0.1:1", "--cloud=127.0.0.1:1"}
	founder := u.start(append(args, "--settings", file, "--new-cluster")...)
	founder.awaitText(`"saved"`)
	founder.signal(syscall.SIGKILL)
	founder.exit()

	u.start(append(args, "--settings", u.path("gone.yaml"))...).awaitText(`"leader":true`)
	u.start("budget", "0.9", "--admin", admin).succeed()
	if export := u.start("export", "--admin", admin).succeed(); strings.Contains(export, "real: true") {
		t.Errorf("the export is\n%s", export)
	}
}
