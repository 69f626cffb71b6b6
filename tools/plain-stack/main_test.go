package main

import (
	"bytes"
	"encoding/json"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larkspur/lab/bench"
	"larkspur/lab/check"
	"larkspur/lab/long"
	"larkspur/lab/loopback"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// shop has features, several models, zones and short answers. Its deadline is so long that a host's stalls miss nothing.
const shop = "testdata/shop.yaml"

// build returns plain-stack, in a folder with larkspur.
func build(t *testing.T) string {
	long.Test(t)
	if _, err := findHAProxy(); err != nil {
		t.Skip(err)
	}
	dir := t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", dir, ".", "../../cmd/larkspur").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return filepath.Join(dir, "plain-stack")
}

// expectEveryAnswer runs a bench, and requires a right answer to every query.
func expectEveryAnswer(t *testing.T, program string, flags ...string) (r result) {
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), program, append([]string{"bench", shop, "--json", "--from=1s"}, flags...)...)
	command.Stderr = &stderr
	out, err := command.Output()
	if err != nil || json.Unmarshal(out, &r) != nil {
		t.Fatalf("%v\n%s%s", err, out, &stderr)
	}
	if r.Offered < 200 || r.Checked != r.Offered || r.InTime != r.Offered || r.From.Offered >= r.Offered || r.P50 < 30 {
		t.Errorf("%s", out)
	}
	return r
}

func TestAPlainStackAnswersEveryQueryRightly(t *testing.T) {
	program := build(t)
	t.Run("on one host", func(t *testing.T) {
		if r := expectEveryAnswer(t, program); len(r.Hosts) != 1 {
			t.Errorf("hosts: %+v", r.Hosts)
		}
	})
	t.Run("on hosts that join it", func(t *testing.T) {
		certs, addr := filepath.Join(t.TempDir(), "certs"), freeAddr(t)
		if out, err := exec.CommandContext(t.Context(), program, "certs", certs).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		var agents []*exec.Cmd
		for _, roles := range []string{"controller,registrar,cloud", "client", "dispatcher", "worker"} {
			name, _, _ := strings.Cut(roles, ",")
			agent := exec.CommandContext(t.Context(), program, "host", "--bench", addr, "--credentials", certs, "--name", name, "--roles", roles, "--cores=2")
			if err := agent.Start(); err != nil {
				t.Fatal(err)
			}
			agents = append(agents, agent)
		}
		if r := expectEveryAnswer(t, program, "--listen", addr, "--hosts=4", "--credentials", certs); len(r.Hosts) != len(agents) {
			t.Errorf("hosts: %+v", r.Hosts)
		}
		for _, agent := range agents {
			_ = agent.Wait() // each ends with the run, in error if a stall made it miss the bench's last word
		}
	})
}

func freeAddr(t *testing.T) string {
	l, err := net.Listen("tcp", loopback.AnyPort())
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	return l.Addr().String()
}

func TestAWrongScoreOrTooLittleLoadFailsTheRun(t *testing.T) {
	s, err := scenario.Read(shop)
	if err != nil {
		t.Fatal(err)
	}
	run := &record.Run{Scenario: s}
	tally := check.NewTally(run)
	tally.Add(&record.Query{ID: 1, Size: 10, Deadline: 20 * time.Second, Flags: record.Checked | record.Wrong})
	r, err := judge(&bench.PlainRun{Run: run, Tally: tally}, 0)
	if r.Valid || err == nil || !strings.Contains(err.Error(), "1 answers were wrong") || !strings.Contains(err.Error(), "1 queries were offered") {
		t.Errorf("%+v: %v", r, err)
	}
}
