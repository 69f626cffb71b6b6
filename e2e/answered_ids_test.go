package e2e

import (
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/serve/registrar"
	"larkspur/lab/calm"
)

// A hold that outlived its answer would be renewed for good, at new registrars too. A restart of them all without their folders shows
// that, without a wait for the end of their memory. With their folders, they keep the IDs.
func TestTheIDsOfAProxyThatRunsOrHasLeftComeFree(t *testing.T) {
	c := newUser(t).startCluster()
	_, runs := c.startProxy()
	proxy, leaves := c.startProxy()
	var ids []string
	for _, addr := range []string{runs, leaves} {
		query := calm.Begin()
		conn, id := c.leaveInTheKernel(addr, 2*time.Second)
		isWhole := arrivesWhole(conn)
		if !isWhole && !query.Excuses(t) {
			t.Error("a prediction was cut short")
		}
		c.need(isWhole)
		ids = append(ids, id)
	}
	proxy.signal(syscall.SIGTERM)
	time.Sleep(3 * registrar.Window)
	ask := func(id string) int { return c.infer(namedQuery(id, 30*time.Second, 1)) }
	expectDuplicates := func(when string) {
		for _, id := range ids {
			var code int
			c.await("the registrars", func() bool {
				code = ask(id)
				return code != http.StatusServiceUnavailable
			})
			if code != http.StatusConflict {
				t.Fatalf("%s got %d %s", id, code, when)
			}
		}
	}
	expectDuplicates("at first")

	c.pause() // or up would end the cluster with its registrars
	defer c.signal(syscall.SIGCONT)
	commands, pids := c.family(), c.processes("registrar")
	for _, pid := range pids {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
	// Their first flag is --listen, and their second --dir.
	startAll := func(flags int) (started []*command) {
		for _, pid := range pids {
			args := strings.Fields(commands[pid])[1 : 2+flags]
			c.await("a registrar's end", func() bool {
				conn, err := net.Dial("tcp", strings.TrimPrefix(args[1], "--listen="))
				return err != nil || conn.Close() != nil
			})
			started = append(started, c.start(append(args, "--credentials="+c.Credentials)...))
		}
		return started
	}
	restarted := startAll(2)
	expectDuplicates("after a restart of every registrar")
	for _, r := range restarted {
		r.signal(syscall.SIGKILL)
	}
	startAll(1)
	operate := func(args ...string) string {
		return c.start(append(args, "--admin", strings.Join(c.Controllers, ","), "--credentials", c.Credentials)...).succeed()
	}
	// The word holds only for those that the leader has heard.
	c.await("all three to wait for the word", func() bool {
		_, waiting, _ := strings.Cut(operate("members"), "all earlier registrars at ")
		addrs, _, _ := strings.Cut(waiting, " have stopped")
		return len(strings.Fields(addrs)) == len(pids)
	})
	operate("members", "forget")
	for _, id := range ids {
		c.await(id+" to come free", func() bool { return ask(id) == http.StatusOK })
	}
}
