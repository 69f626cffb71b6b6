package e2e

import (
	"os"
	"strings"
	"testing"

	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/admin"
)

func (u user) writeFile(name, text string) (path string) {
	if err := os.WriteFile(u.path(name), []byte(text), 0o600); err != nil {
		u.Fatal(err)
	}
	return u.path(name)
}

// expectExit runs a command, which must end with a code and say something.
func (u user) expectExit(code int, words string, args ...string) {
	u.Helper()
	c := u.start(args...)
	got, said := c.exit(), c.stdout.String()+c.stderr.String()
	u.Logf("%s:\n%s", args[0], said)
	if got != code || !strings.Contains(said, words) {
		u.Fatalf("%v ended with %d; want %d and %q", args, got, code, words)
	}
}

func TestAClusterIsRunFromAFile(t *testing.T) {
	u := newUser(t)
	const text = `name: shop
catalog: types.yaml
budget_usd_per_hour: 5
demand_qps: 100
classes: [{name: rank, share: 1, deadline: 1s, sizes: [[10, 1]]}]
models:
  - {name: search, version: v1, memory_gb: 1, canary: 0}
`
	u.writeFile("types.yaml", "{name: test, types: [{name: box, usd_per_hour: 0.5, memory_gb: 8, curve: [[1, 1], [100, 5]]}]}")
	first := u.writeFile("first.yaml", text)
	next := strings.Replace(text, "v1", "v2", 1) + "  - {name: ads, memory_gb: 2}\ntenants: [{name: web}]\n"
	second, raised := u.writeFile("second.yaml", next), u.writeFile("raised.yaml", strings.Replace(next, "hour: 5", "hour: 6", 1))
	u.start("up", first).awaitText("curl")

	u.expectExit(0, "", "diff", first)
	u.expectExit(0, "Nothing to change", "apply", first)
	u.expectExit(2, "models.search.version", "diff", second)
	u.expectExit(0, "larkspur tenant token web", "apply", second, "--wait")
	models := decoded[telemetry.Status](u, "status").Models
	if models[0].Rollout.Version != "v2" || models[0].Rollout.Phase != "done" || models[1].RatedQPS == 0 {
		t.Errorf("the apply didn't wait for both models: %+v", models)
	}
	token := decoded[admin.Result](u, "tenant", "token", "web").Token
	u.expectExit(0, "", "diff", second)

	u.start("budget", "4").succeed()
	u.expectExit(4, "budget_usd_per_hour", "diff", second)
	u.expectExit(0, "keep", "apply", second)
	u.expectExit(3, `"cluster":"4"`, "diff", raised, "--json")
	u.expectExit(3, "the last file had 5, the cluster has 4, and this file has 6", "apply", raised)
	u.expectExit(1, "standard input:1: the file is empty", "diff", "-")

	export := u.start("export").succeed()
	u.Log(export)
	if strings.Contains(export, token) || !strings.Contains(export, "budget_usd_per_hour: 4\n") {
		t.Error("the export has a token, or lacks the cut")
	}
	exported := u.writeFile("export.yaml", export)
	u.expectExit(0, "", "diff", exported)
	other := user{T: t, home: t.TempDir()}
	other.start("up", exported).awaitText("curl")
	if got := other.start("export").succeed(); got != export {
		t.Errorf("the export founded\n%s", got)
	}
	u.expectExit(0, "budget set to $6.00", "apply", raised, "--overwrite", "budget_usd_per_hour")

	baking := u.writeFile("baking.yaml", strings.NewReplacer("hour: 5", "hour: 6", "v2", "v3", "canary: 0", "bake: 1h").Replace(next))
	u.expectExit(0, "search/v3 to be rolled out", "apply", baking)
	u.expectExit(0, "", "diff", baking) // a rollout that is under way is no difference
}
