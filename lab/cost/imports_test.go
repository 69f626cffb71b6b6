package cost_test

import (
	"os/exec"
	"strings"
	"testing"
)

// A role that knew the table would do well in the simulator, and on no host but the one that was measured.
func TestOnlyTheLabAndTheSimCommandKnowTheCosts(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "larkspur/client", "larkspur/internal/serve/...", "larkspur/internal/base/...",
		"larkspur/internal/control/controller").Output()
	if err != nil || !strings.Contains(string(out), "larkspur/internal/serve/gateway\n") {
		t.Fatalf("the product's packages can't be listed: %v", err)
	}
	if strings.Contains(string(out), "larkspur/lab/cost\n") {
		t.Error("the product depends on lab/cost")
	}
	// The command wires both the roles and the lab, so it could hand the table over.
	out, err = exec.CommandContext(t.Context(), "grep", "-rl", "--include=*.go", `"larkspur/lab/cost"`, "../../cmd").Output()
	if err != nil || string(out) != "../../cmd/larkspur/sim.go\n" {
		t.Errorf("these files of the command import lab/cost, and only sim.go may: %s %v", out, err)
	}
}
