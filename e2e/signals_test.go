package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// Each role is alone, so it is still waiting for its first word from the others when the signals come.
func TestNoRolePanicsOnASignalBeforeItHasJoinedACluster(t *testing.T) {
	t.Parallel()
	const nobody, anyPort = "127.0.0.1:1", "127.0.0.1:0"
	controller := []string{"controller", "--index", "0", "--listen", anyPort, "--admin", anyPort, "--dir", "$DISK", "--settings", "peak", "--registrars", nobody}
	for name, args := range map[string][]string{
		"dispatcher": {"dispatcher", "--controllers", nobody, "--listen", anyPort},
		"gateway":    {"dispatcher", "--controllers", nobody, "--listen", anyPort, "--http", anyPort, "--grpc", anyPort},
		"proxy":      {"proxy", "--dispatchers", nobody, "--http", anyPort, "--grpc", anyPort},
		"registrar":  {"registrar"},
		"worker":     {"worker", "--dispatchers", nobody, "--catalog", "larkspur", "--type", "mid", "--simulate"},
		"controller": append(controller, "--controllers", nobody+",127.0.0.1:2,127.0.0.1:3"),
		"cloud":      {"cloud", "--scenario", "peak", "--dir", "$DISK", "--listen", anyPort},
		"host":       {"host", "--cloud", nobody},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			u.start("certs", u.path("certs")).succeed()
			for i, after := range []time.Duration{0, 10, 20, 40, 80, 160, 1500} {
				line := strings.ReplaceAll(strings.Join(args, " "), "$DISK", u.path("disk"))
				c := u.start(append(strings.Fields(line), "--credentials", u.path("certs"))...)
				time.Sleep(after * time.Millisecond)
				if c.ended() {
					t.Fatal("it ended by itself")
				}
				for _, s := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT, []syscall.Signal{syscall.SIGTERM, syscall.SIGINT}[i%2]} {
					c.signal(s)
				}
				// A signal that comes before its handler ends the process, which has no status then.
				if status := c.exit(); status > 0 || strings.Contains(c.stderr.String(), "panic") {
					t.Fatalf("after %d ms, its exit status is %d", after, status)
				}
			}
		})
	}
}
