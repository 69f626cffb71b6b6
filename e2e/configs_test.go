package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/telemetry"
	"larkspur/lab/mocktriton"
)

// askOnce returns the version that an answer of the model m0 names.
func (s *sharedShop) askOnce() (version string, answered bool) {
	c, err := client.Dial(s.Context(), client.Config{Addrs: []string{s.dispatcher.addr("addr")}, Deadline: 2 * time.Second})
	if err != nil {
		return "", false
	}
	defer c.Close()
	r, err := c.Score(s.Context(), client.Query{Model: "m0", Products: []uint64{1}, Features: []float32{200, 0}})
	return r.ModelVersion, err == nil
}

// nextAnswer waits for such an answer.
func (s *sharedShop) nextAnswer() (version string) {
	s.Helper()
	s.await("an answer", func() (answered bool) {
		version, answered = s.askOnce()
		return answered
	})
	return version
}

func TestAnEditedStartCommandGetsNoQueriesUntilItIsAccepted(t *testing.T) {
	u := newUser(t)
	s, _ := newSharedShop(u, startKey(u, `http, "{model}", "{version}"`))
	s.renter = u.startRenter(u.write("first.yaml", strings.TrimSuffix(rentedShop, "}")+", models: [{name: m0}]}"), "controller")
	startWorker := func(catalog string) *command {
		return u.start("worker", "--dispatchers", s.dispatcher.addr("addr"), "--catalog", catalog, "--runs=m0/1")
	}
	first := startWorker(u.path("catalog.yaml"))
	s.await("the version's answer", func() bool { return s.nextAnswer() == "1" })
	first.signal(syscall.SIGTERM)
	first.succeed()

	catalog, err := os.ReadFile(u.path("catalog.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	startWorker(u.write("edited.yaml", strings.Replace(string(catalog), `"{version}"`, `"{version}", --scale=2`, 1)))
	var command []string
	s.await("the status to give the command", func() bool {
		command = regexp.MustCompile(`'larkspur (accept-config) (\S+) (\S+)'`).FindStringSubmatch(s.operate("status").succeed())
		return command != nil
	})
	if version, answered := s.askOnce(); answered {
		t.Fatalf("the edited command answers as version %s", version)
	}
	s.operate(command[1:]...).succeed()
	s.await("the version's answer", func() bool { return s.nextAnswer() == "1" })
	if status := s.operate("status").succeed(); strings.Contains(status, "accept-config") {
		t.Errorf("after the word, the status is\n%s", status)
	}
}

// holdsADigest reports whether a keepsake in a registrar's folder has any version's configuration.
func holdsADigest(folder string) bool {
	paths, _ := filepath.Glob(filepath.Join(folder, "*.keepsake"))
	return slices.ContainsFunc(paths, func(path string) bool {
		data, _ := os.ReadFile(path)
		return strings.Contains(string(data), `"configs":`)
	})
}

// Every node that has used the version's digest restarts, and the server with the changed file then reports first.
func TestARestoreFromBeforeAVersionsFirstLoadKeepsItsConfiguration(t *testing.T) {
	u := newUser(t)
	s, _ := newSharedShop(u, "max_count: 4")
	settings := u.write("first.yaml", strings.TrimSuffix(rentedShop, "}")+", models: [{name: m0}]}")
	peer, registrar := freeAddr(t), u.start("registrar", "--listen=127.0.0.1:0", "--dir", u.path("ids")).addr("addr")
	var controller *command
	startCluster := func(flags ...string) {
		controller = u.start(append([]string{"controller", "--controllers", peer, "--index=0", "--dir", u.path("log"), "--settings", settings, "--registrars", registrar}, flags...)...)
		s.renter = renter{u, controller.addr("admin"), u.start("dispatcher", "--controllers", peer, "--listen=127.0.0.1:0", "--http=127.0.0.1:0")}
		u.await("a leader", func() bool { return s.operate("versions").exit() == 0 })
	}
	startWorker := func() *command {
		server, err := mocktriton.Start(mocktriton.Options{Repository: s.repository})
		if err != nil || server.Load("m0", "") != nil {
			t.Fatal("the server didn't start: ", err)
		}
		t.Cleanup(server.Close)
		return u.start("worker", "--dispatchers", s.dispatcher.addr("addr"), "--catalog", u.path("catalog.yaml"), "--model", "grpc://"+server.GRPC+"/v2/models/m0")
	}
	startCluster("--new-cluster")
	s.operate("backup", u.path("backup")).succeed()
	first := startWorker()
	s.await("the version's answer", func() bool { return s.nextAnswer() == "1" })
	s.await("the registrar to hold the digest, which it gets apart from the dispatcher", func() bool { return holdsADigest(u.path("ids")) })

	for _, c := range []*command{first, s.dispatcher, controller} {
		c.signal(syscall.SIGKILL)
		c.exit()
	}
	if err := s.repository.Configure("m0", mocktriton.Config{Bias: 0.5}); err != nil {
		t.Fatal(err)
	}
	u.start("restore", "--dir", u.path("log"), "--force", "--confirm", u.path("backup")).succeed()
	startCluster()
	changed := startWorker()
	s.awaitStatus("the changed file in the status", func(status telemetry.Status, _ telemetry.Type) bool { return len(status.OtherConfigs) == 1 })
	if version, answered := s.askOnce(); answered {
		t.Fatalf("the changed file answers as version %s", version)
	}

	changed.signal(syscall.SIGTERM)
	changed.succeed()
	if err := s.repository.Configure("m0", mocktriton.Config{}); err != nil {
		t.Fatal(err)
	}
	startWorker()
	s.await("the version's answer", func() bool { return s.nextAnswer() == "1" })
	s.awaitStatus("the end of the alert", func(status telemetry.Status, _ telemetry.Type) bool { return len(status.OtherConfigs) == 0 })
}
