package main

import (
	"os/exec"
	"strings"
	"testing"
)

// Only this command may join the product to the lab, which holds everything that simulates, injects faults or tests.
func TestTheProductImportsNoTestCode(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`,
		"larkspur/client", "larkspur/internal/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	isLab := func(path string) bool { return strings.HasPrefix(path, "larkspur/") && strings.Contains(path, "/lab/") }
	checked := 0
	for line := range strings.Lines(string(out)) {
		paths := strings.Fields(line)
		if isLab(paths[0]) || strings.HasSuffix(paths[0], "/fixture") {
			continue
		}
		checked++
		for _, path := range paths[1:] {
			if isLab(path) || path == "testing" || strings.HasSuffix(path, "/cut") || strings.HasSuffix(path, "/fixture") {
				t.Errorf("%s imports %s", paths[0], path)
			}
		}
	}
	if checked < 20 {
		t.Errorf("only %d packages were listed", checked)
	}
}

// Kubernetes' typed clients would double the binary, and a caller who builds the Go client needs none of Kubernetes.
func TestKubernetesAddsLittleToTheBinaryAndNothingToTheClient(t *testing.T) {
	for product, heavy := range map[string]string{"larkspur/cmd/larkspur": "k8s.io/api/", "larkspur/client": "k8s.io/"} {
		out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", product).Output()
		if err != nil || strings.Contains(string(out), heavy) {
			t.Errorf("%s depends on %s, or can't be listed: %v", product, heavy, err)
		}
	}
}
