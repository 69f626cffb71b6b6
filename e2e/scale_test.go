package e2e

import (
	"os"
	"os/exec"
	"testing"
	"time"
)

// benchAtFullScale plays a built-in scenario alone, and only when asked, since it takes a whole host of 32 cores.
func benchAtFullScale(t *testing.T, args ...string) {
	if os.Getenv("LARKSPUR_FULL_SCALE") == "" {
		t.Skip("set LARKSPUR_FULL_SCALE on 32 idle cores")
	}
	c := user{T: t, home: t.TempDir()}.start(append([]string{"bench", "--json"}, args...)...)
	time.Sleep(time.Minute) // beside the usual patience
	c.passed()
}

func TestTheFullOverloadBreaksNoPromise(t *testing.T) {
	benchAtFullScale(t, "overload")
}

func TestTheFullRunOfFaultsBreaksNoPromise(t *testing.T) {
	benchAtFullScale(t, "faults", "--duration", "90s")
}

func TestASharedPoolKeepsPromise2AtTheEndsOfASurge(t *testing.T) {
	if os.Getenv("LARKSPUR_FULL_SCALE") == "" {
		t.Skip("set LARKSPUR_FULL_SCALE, and a timeout of 30 minutes")
	}
	if out, err := exec.CommandContext(t.Context(), binary, "sim", "market", "--scale", "0.1", "--seed", "303", "--free-cpu").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
