package e2e

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/serve/registrar"
)

// clusterOn founds a cluster on those registrars, and returns what starts a dispatcher in it.
func (u *user) clusterOn(registrars ...string) (startDispatcher func(name string, args ...string) *command) {
	peer := freeAddr(u.T)
	u.start("controller", "--controllers", peer, "--index=0", "--dir", u.path("log"), "--new-cluster", "--admin=127.0.0.1:0",
		"--scenario", "testdata/calm.yaml", "--registrars", strings.Join(registrars, ","))
	return func(name string, args ...string) *command {
		d := u.start(append([]string{"dispatcher", "--name", name, "--controllers", peer, "--listen=127.0.0.1:0"}, args...)...)
		d.awaitText(`"version"`)
		return d
	}
}

func TestFreshSkipsARegistrarsWaitOnlyInANewCluster(t *testing.T) {
	u := newUser(t)
	u.start("certs").succeed()
	addr, began := freeAddr(t), time.Now()
	first := u.start("registrar", "--listen", addr, "--fresh")
	first.addr("addr")
	startDispatcher := u.clusterOn(addr)
	dispatcher := startDispatcher("d")
	hadWaitLeft := time.Since(began) < registrar.Window
	first.awaitText("msg=voting")
	if hadWaitLeft && !strings.Contains(first.stderr.String(), "the cluster is new") {
		t.Error("a new cluster's registrar waited")
	}

	for _, c := range []*command{first, dispatcher} {
		c.signal(syscall.SIGKILL)
		c.exit()
	}
	began = time.Now()
	second := u.start("registrar", "--listen", addr, "--fresh")
	second.addr("addr")
	startDispatcher("d")
	startDispatcher("another")
	second.awaitText(`{"voting":true}`)
	if time.Since(began) < registrar.LookBack {
		t.Errorf("after a restart it voted within %v", time.Since(began))
	}
}

func TestARegistrarVotesThoughItsOutputIsFull(t *testing.T) {
	u := newUser(t)
	u.start("certs").succeed()
	unread, full, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = unread.Close(), full.Close() }()
	_ = full.SetWriteDeadline(time.Now().Add(time.Second))
	_, _ = full.Write(make([]byte, 4<<20)) // it ends at the deadline

	ctx, kill := context.WithCancel(t.Context())
	var log output
	addr := freeAddr(t)
	u.clusterOn(addr)("d")
	cmd := exec.CommandContext(ctx, binary, "registrar", "--listen", addr, "--dir", u.path("ids"), "--log-level=debug")
	cmd.Env, cmd.Stdout, cmd.Stderr = []string{"HOME=" + u.home, "TMPDIR=" + u.home}, full, &log
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { kill(); _ = cmd.Wait() }()
	u.await("its vote", func() bool { return strings.Contains(log.String(), "msg=voting") })
	_ = cmd.Process.Signal(syscall.SIGTERM)
	u.await("its loop to take the signal", func() bool { return strings.Contains(log.String(), "msg=stopped") })
}
