package e2e

import (
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/serve/registrar"
)

// A hold that outlived its answer would be renewed for good, at new registrars too. A restart of them all shows that, without a wait
// for the end of their memory.
func TestTheIDsOfAProxyThatRunsOrHasLeftComeFree(t *testing.T) {
	c := newUser(t).startCluster()
	_, runs := c.startProxy()
	proxy, leaves := c.startProxy()
	ids := []string{runs, leaves}
	for _, addr := range ids {
		if !arrivesWhole(c.leaveInTheKernel(addr, addr, 2*time.Second)) {
			t.Fatal("there is no prediction")
		}
	}
	proxy.signal(syscall.SIGTERM)
	time.Sleep(3 * registrar.Window)
	ask := func(id string) int { return c.infer(namedQuery(id, 2*time.Second, 1)) }
	for _, id := range ids {
		if code := ask(id); code != http.StatusConflict {
			t.Fatalf("%s got %d while the registrars had it", id, code)
		}
	}
	c.signal(syscall.SIGSTOP) // or up would end the cluster with its registrars
	defer c.signal(syscall.SIGCONT)
	commands, pids := c.family(), c.processes("registrar")
	for _, pid := range pids {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
	for _, pid := range pids {
		args := strings.Fields(commands[pid])[1:3]
		c.await("a registrar's end", func() bool {
			conn, err := net.Dial("tcp", strings.TrimPrefix(args[1], "--listen="))
			return err != nil || conn.Close() != nil
		})
		c.start(append(args, "--credentials="+c.Credentials)...)
	}
	for _, id := range ids {
		c.await(id+" to come free", func() bool { return ask(id) == http.StatusOK })
	}
}
