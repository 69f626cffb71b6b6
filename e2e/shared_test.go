package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"larkspur/internal/base/telemetry"
	"larkspur/lab/mocktriton"
)

// killOne kills one of a command's descendants whose command line has some text.
func (c *command) killOne(text string) {
	c.Helper()
	for pid, line := range c.family() {
		if strings.Contains(line, text) {
			signalAll(map[int]string{pid: line}, syscall.SIGKILL)
			return
		}
	}
	c.Fatalf("no process has %q", text)
}

func TestRealModelsShareRentedMachinesThroughAKillAndBadVersions(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ arguments, crash string }{
		"one server":                 {"grpc", "server went down"},
		"a process for each version": {`http, "{model}", "{version}"`, "exit status 9"},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			s, settings := newSharedShop(u, startKey(u, c.arguments))
			cloud := u.start("cloud", "--listen=127.0.0.1:0", "--dir", u.path("ledger"), "--scenario", settings).addr("addr")
			host := u.start("host", "--cloud", cloud)
			s.renter = u.startRenter(settings, "controller", "--cloud", cloud)
			s.keepAsking()
			s.awaitAnswers([...]int{1, 1, 1, 1, 1, 1})

			s.put(1, 2, mocktriton.Weights{})
			s.operate("rollout", "m1/2", "--canary=0", "--wait").succeed()
			renewed := [...]int{1, 2, 1, 1, 1, 1}
			if failed := s.judgedFailures(s.awaitAnswers(renewed)); len(failed) > 0 {
				t.Errorf("a renewal failed %d queries: %v", len(failed), failed[0])
			}

			host.killOne(" triton ")
			failed := s.awaitAnswers(renewed)
			s.put(2, 2, mocktriton.Weights{Fault: mocktriton.CrashesInLoad})
			s.expectRollback("m2/2", c.crash)
			failed = append(failed, s.awaitAnswers(renewed)...)
			// Each model has one query open at most, and two servers have died.
			if failed := s.judgedFailures(failed); len(failed) > 2*sharedModels {
				t.Errorf("a kill and a crash failed %d queries: %v", len(failed), failed[len(failed)-1])
			}
		})
	}
}

func TestRealModelsShareYourOwnMachines(t *testing.T) {
	u := newUser(t)
	s, settings := newSharedShop(u, "load_timeout: 10s")
	s.renter = u.startRenter(settings, "controller")
	var workers []*command
	for seat := range 3 {
		server, err := mocktriton.Start(mocktriton.Options{Repository: s.repository})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(server.Close)
		workers = append(workers, u.start("worker", "--dispatchers", s.dispatcher.addr("addr"), "--catalog", u.path("catalog.yaml"),
			fmt.Sprint("--name=own-", seat), "--model", "http://"+server.HTTP+"/v2/models/{model}/versions/{version}?per_row=*"))
	}
	s.keepAsking()
	s.awaitAnswers([...]int{1, 1, 1, 1, 1, 1})
	s.awaitStatus("each machine to be counted once", func(_ telemetry.Status, sum telemetry.Type) bool { return sum.Serving == len(workers) })

	u.start("worker", "--dispatchers", s.dispatcher.addr("addr"), "--catalog", u.path("catalog.yaml"), "--simulate", "--runs=m0/9").
		awaitText("is not one that the cluster serves")

	s.put(0, 2, mocktriton.Weights{})
	s.operate("rollout", "m0/2", "--canary=0", "--wait").succeed()
	s.put(3, 2, mocktriton.Weights{Fault: mocktriton.FailsToLoad})
	s.expectRollback("m3/2", "its file is damaged")
	s.put(4, 2, mocktriton.Weights{Fault: mocktriton.HangsInLoad})
	s.awaitAnswers([...]int{2, 1, 1, 1, 1, 1})
	s.expectRollback("m4/2", "load_timeout")
	workers[0].signal(syscall.SIGKILL)
	if failed := s.judgedFailures(s.awaitAnswers([...]int{2, 1, 1, 1, 1, 1})); len(failed) > sharedModels {
		t.Errorf("a load that hung and a kill failed %d queries: %v", len(failed), failed[len(failed)-1])
	}
}

func TestAVersionThatCrashesOnRealQueriesTakesOneServerAndIsRolledBack(t *testing.T) {
	u := newUser(t)
	s, settings := newSharedShop(u, "load_timeout: 10s")
	s.renter = u.startRenter(settings, "controller")
	var servers []*mocktriton.Server
	for seat := range 3 {
		server, err := mocktriton.Start(mocktriton.Options{Repository: s.repository})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(server.Close)
		servers = append(servers, server)
		u.start("worker", "--dispatchers", s.dispatcher.addr("addr"), "--catalog", u.path("catalog.yaml"),
			fmt.Sprint("--name=own-", seat), "--model", "grpc://"+server.GRPC+"/v2/models/{model}-{version}?per_row=*")
	}
	s.keepAsking()
	first := [...]int{1, 1, 1, 1, 1, 1}
	s.awaitStatus("every machine to serve", func(_ telemetry.Status, sum telemetry.Type) bool { return sum.Serving == len(servers) })
	s.awaitAnswers(first)

	s.put(0, 2, mocktriton.Weights{Fault: mocktriton.CrashesOnQueries})
	s.operate("rollout", "m0/2", "--canary=0").succeed()
	crashed := func() (n int) {
		for _, server := range servers {
			select {
			case <-server.Closed():
				n++
			default:
			}
		}
		return n
	}
	s.await("a server to crash", func() bool { return crashed() > 0 })
	s.await("the rollback", func() bool {
		c := s.operate("versions")
		return c.exit() == 0 && strings.Contains(c.stdout.String(), "m0/2 is rolled back")
	})
	failed := s.judgedFailures(s.awaitAnswers(first))
	if crashed() > 1 || len(failed) > sharedModels { // each model has one query open at most
		t.Errorf("%d servers crashed, and these queries failed: %v", crashed(), failed)
	}
}

func TestRentingSharedMachinesFromEC2(t *testing.T) {
	if os.Getenv("MOTO_ENV") == "" {
		t.Skip("needs moto: run `.ci/run ec2`")
	}
	u := newUser(t)
	s, settings := newSharedShop(u, startKey(u, "http"))
	s.renter, _ = u.startEC2Renter(settings, "--catalog", u.path("catalog.yaml"))
	s.keepAsking()
	s.awaitAnswers([...]int{1, 1, 1, 1, 1, 1})
}
