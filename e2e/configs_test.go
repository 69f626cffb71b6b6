package e2e

import (
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/wire"
)

func TestAnEditedStartCommandAnswersInNoVersionsNameUntilItIsAccepted(t *testing.T) {
	u := newUser(t)
	s, _ := newSharedShop(u, startKey(u, `http, "{model}", "{version}"`))
	s.renter = u.startRenter(u.write("first.yaml", strings.TrimSuffix(rentedShop, "}")+", models: [{name: m0}]}"), "controller")
	c, err := client.Dial(t.Context(), client.Config{Addrs: []string{s.dispatcher.addr("addr")}, Deadline: 2 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	nextAnswer := func() (version string) {
		s.await("an answer", func() bool {
			r, err := c.Score(t.Context(), client.Query{Model: "m0", Products: []uint64{1}, Features: []float32{200, 0}})
			if err == nil {
				version = r.ModelVersion
			}
			return err == nil
		})
		return version
	}
	startWorker := func(catalog string) *command {
		return u.start("worker", "--dispatchers", s.dispatcher.addr("addr"), "--catalog", catalog, "--runs=m0/1")
	}
	first := startWorker(u.path("catalog.yaml"))
	s.await("the version's answer", func() bool { return nextAnswer() == "1" })
	first.signal(syscall.SIGTERM)
	first.succeed()

	catalog, err := os.ReadFile(u.path("catalog.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	startWorker(u.write("edited.yaml", strings.Replace(string(catalog), `"{version}"`, `"{version}", --scale=2`, 1)))
	if version := nextAnswer(); version != wire.UnknownVersion {
		t.Fatalf("the edited command answers as version %s", version)
	}
	var command []string
	s.await("the status to give the command", func() bool {
		command = regexp.MustCompile(`'larkspur (accept-config) (\S+) (\S+)'`).FindStringSubmatch(s.operate("status").succeed())
		return command != nil
	})
	s.operate(command[1:]...).succeed()
	s.await("the version's answer", func() bool { return nextAnswer() == "1" })
	if status := s.operate("status").succeed(); strings.Contains(status, "accept-config") {
		t.Errorf("after the word, the status is\n%s", status)
	}
}
