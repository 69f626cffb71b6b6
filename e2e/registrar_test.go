package e2e

import (
	"crypto/rand"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/base/container"
	"larkspur/internal/serve/registrar"
)

// withFolder adds --dir to a registrar's command if the tests run in a container, where it has no default. Like the default, the
// folder goes with the registrar's address.
func (u user) withFolder(args []string) []string {
	isDir := func(arg string) bool { return strings.HasPrefix(arg, "--dir") }
	if len(args) == 0 || args[0] != "registrar" || container.Sign() == "" || slices.ContainsFunc(args, isDir) {
		return args
	}
	name := rand.Text() // for one that takes any port
	if i := slices.Index(args, "--listen"); i >= 0 && !strings.HasSuffix(args[i+1], ":0") {
		name = args[i+1]
	}
	return append(slices.Clip(args), "--dir", u.path("registrar-"+name))
}

func TestARestartedRegistrarWaitsBeforeItVotes(t *testing.T) {
	u := newUser(t)
	u.start("certs").succeed()
	addr := freeAddr(t)
	args := []string{"registrar", "--listen", addr}
	first := u.start(append(args, "--fresh")...)
	u.clusterOn(addr)("d")
	first.awaitText(`{"voting":true}`)
	first.signal(syscall.SIGKILL)
	first.exit()
	time.Sleep(1500 * time.Millisecond)

	started, second := time.Now(), u.start(args...)
	second.awaitText(`{"voting":true}`)
	if waited := time.Since(started); waited < registrar.LookBack {
		t.Fatalf("it voted after %v, and may have forgotten grants that stand for %v", waited, registrar.Window)
	}
}

// The second is told to stop long before the first can have copied it, as by a tool that waits for no signal.
func TestARegistrarThatIsStoppedTooSoonFirstLetsItsPeerCopyIt(t *testing.T) {
	u := newUser(t)
	u.start("certs").succeed()
	addrs := []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	start := func(i int) *command { return u.start("registrar", "--listen", addrs[i], "--fresh", "--always-tls") }
	registrars := []*command{start(0), start(1), start(2)}
	u.clusterOn(addrs...)("d", "--always-tls")
	for _, r := range registrars {
		r.awaitText(`{"voting":true}`)
	}
	registrars[0].signal(syscall.SIGTERM)
	registrars[0].succeed()
	restarted := start(0)
	restarted.addr("addr")
	time.Sleep(registrar.LookBack / 2)
	registrars[1].signal(syscall.SIGTERM)
	restarted.awaitText(`{"voting":true}`)
	registrars[1].succeed()
	if copies := strings.Count(restarted.stderr.String(), "copied a registrar's keys"); copies != 2 {
		t.Errorf("it has %d copies: %s", copies, restarted.stderr.String())
	}
}

func TestInAContainerARegistrarNeedsAFolder(t *testing.T) {
	u := newUser(t)
	u.start("certs").succeed()
	u.env = append(u.env, "container=podman")
	u.expectExit(1, "needs --dir", "registrar", "--dir=")
	u.start("registrar", "--dir", u.path("ids")).addr("addr")
}

// Each start is on another node, as a Pod's may be.
func TestARegistrarsFolderMovesAfterAnOrderlyStopAndWaitsForTheWordAfterAKill(t *testing.T) {
	u := newUser(t)
	u.start("certs").succeed()
	addr := freeAddr(t)
	startOn := func(host string) *command {
		on := u
		on.env = append(slices.Clone(u.env), "NODE_NAME="+host)
		return on.start("registrar", "--listen", addr, "--dir", u.path("ids"), "--fresh")
	}
	first := startOn("first")
	admin := u.start("controller", "--controllers", freeAddr(t), "--index=0", "--dir", u.path("log"), "--new-cluster", "--admin=127.0.0.1:0",
		"--scenario", "testdata/calm.yaml", "--registrars", addr).addr("admin")
	operate := func(args ...string) *command { return u.start(append(args, "--admin", admin)...) }
	first.awaitText(`{"voting":true}`)
	first.signal(syscall.SIGTERM)
	first.succeed()

	second := startOn("second")
	second.awaitText(`{"voting":true}`)
	second.signal(syscall.SIGKILL)
	second.exit()

	third := startOn("third")
	u.await("status to name the wait", func() bool { return strings.Contains(operate("status").succeed(), "'larkspur members forget'") })
	if strings.Contains(third.stdout.String(), "voting") {
		t.Error("it votes before the word is given")
	}
	operate("members", "forget").succeed()
	third.awaitText(`{"voting":true}`)
}
