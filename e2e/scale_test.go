package e2e

import (
	"os"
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
