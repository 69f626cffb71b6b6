package e2e

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/serve/registrar"
)

// Each ID is kept for as long as the manual says, and for no longer.
func TestTheIDsOfAProxyThatRunsOrHasLeftComeFree(t *testing.T) {
	const kept, slack = registrar.LongestSilence + registrar.Keep, 15 * time.Second
	c := newUser(t).startCluster()
	_, runs := c.startProxy()
	proxy, leaves := c.startProxy()
	sent := time.Now()
	for _, addr := range []string{runs, leaves} {
		if !arrivesWhole(c.leaveInTheKernel(addr, addr, 2*time.Second)) {
			t.Fatal("there is no prediction")
		}
	}
	answered := time.Now()
	proxy.signal(syscall.SIGTERM)
	for held := map[string]bool{runs: true, leaves: true}; len(held) > 0; time.Sleep(time.Second) {
		for id := range held {
			free := c.infer(namedQuery(id, 2*time.Second, 1)) == http.StatusOK
			switch {
			case free && time.Since(sent) < kept-time.Second:
				t.Fatalf("%s came free after %v", id, time.Since(sent))
			case free:
				delete(held, id)
			case time.Since(answered) > kept+slack:
				t.Fatalf("%s is still held", id)
			}
		}
	}
}
