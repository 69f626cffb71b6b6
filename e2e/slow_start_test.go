package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestAControllerThatIsSlowToPlanIsNotTakenForAWrongAddress(t *testing.T) {
	u := newUser(t)
	up := u.start("up", "testdata/calm.yaml")
	stopped := map[int]string{}
	u.await("a controller", func() bool {
		for pid, line := range up.family() {
			if strings.Contains(line, " controller --index=0") {
				stopped[pid] = line
			}
		}
		return len(stopped) > 0
	})
	signalAll(stopped, syscall.SIGSTOP)
	time.Sleep(65 * time.Second)
	signalAll(stopped, syscall.SIGCONT)
	up.awaitText("curl")
}
