package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/serve/registrar"
)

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
