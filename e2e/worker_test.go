package e2e

import (
	"os/exec"
	"strings"
	"testing"
)

func TestARentedWorkerEndsOnABadSpec(t *testing.T) {
	u := newUser(t)
	u.start("certs", u.path("certs")).succeed()
	for order, want := range map[string]string{
		`{"boot":{"name":"m","type":{"name":"box","slots":1}}}`: "needs a curve",
		`{"boot":`: "cannot read an order",
	} {
		worker := exec.CommandContext(t.Context(), binary, "worker", "--rented", "--control-pipe", "--credentials", u.path("certs"))
		pipe, err := worker.StdinPipe()
		if err == nil {
			_, err = pipe.Write([]byte(order + "\n"))
		}
		if err != nil {
			t.Fatal(err)
		}
		if out, err := worker.CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s: got %v and %q, want %q", order, err, out, want)
		}
	}
}
