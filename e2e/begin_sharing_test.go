package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"larkspur/client"
)

func TestAWorkerOfOneModelServesWhileItsClusterBeginsToShare(t *testing.T) {
	u := newUser(t)
	s, sharing := newSharedShop(u, startKey(u, `http, "{model}", "{version}"`))
	s.renter = u.startRenter(u.write("first.yaml", strings.TrimSuffix(rentedShop, "}")+", models: [{name: m0}]}"), "controller")
	startWorker := func(kind string) *command {
		return u.start("worker", "--dispatchers", s.dispatcher.addr("addr"), "--catalog", u.path("catalog.yaml"), kind)
	}
	old := startWorker("--runs=m0/1")
	c, err := client.Dial(t.Context(), client.Config{Addrs: []string{s.dispatcher.addr("addr")}, Deadline: 2 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	// askUntil queries m0 until it has given 30 answers and a condition holds. It returns the failures.
	askUntil := func(what string, holds func() bool) []failedQuery {
		s.answered["m0/1"], s.failed = 0, nil
		s.await(what, func() bool {
			s.ask(c, 0, 10)
			return s.answered["m0/1"] >= 30 && holds()
		})
		return s.failed
	}
	always := func() bool { return true }
	askUntil("the first answers", always)

	s.operate("apply", sharing).succeed()
	failed := askUntil("answers from the old worker", always)
	for range 3 { // two would have no memory left for a new version
		startWorker("--shared")
	}
	failed = append(failed, askUntil("a machine for every model", func() bool {
		return !strings.Contains(s.operate("models").succeed(), "has no machine")
	})...)
	old.signal(syscall.SIGTERM)
	old.succeed()
	failed = append(failed, askUntil("answers from the shared workers", always)...)
	if failed := s.judgedFailures(failed); len(failed) > 0 {
		t.Errorf("%d queries failed: %v", len(failed), failed[0])
	}

	text, err := os.ReadFile(sharing)
	if err != nil {
		t.Fatal(err)
	}
	missing := u.write("next.yaml", strings.Replace(string(text), "name: m1,", `name: m1, version: "2", canary: 0,`, 1))
	if apply := s.operate("apply", missing, "--wait"); apply.exit() != 1 || !strings.Contains(apply.stderr.String(), "m1/2 was rolled back") {
		t.Errorf("waiting for a version that can't load said\n%s", &apply.stderr)
	}
}
