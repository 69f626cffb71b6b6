package e2e

import (
	"strings"
	"syscall"
	"testing"
)

func TestARestoreWithNoRegistrarLeftWaitsForTheOperatorsWord(t *testing.T) {
	u := newUser(t)
	u.start("certs").succeed()
	settings := u.write("shop.yaml", strings.Replace(rentedShop, "catalog.yaml", "larkspur", 1))
	peer, registrar := freeAddr(t), freeAddr(t) // which never starts
	var controller *command
	operate := func(args ...string) *command { return u.start(append(args, "--admin", controller.addr("admin"))...) }
	start := func(flags ...string) {
		controller = u.start(append([]string{"controller", "--controllers", peer, "--index=0", "--dir", u.path("log"), "--settings", settings, "--registrars", registrar}, flags...)...)
		u.await("a leader", func() bool { return operate("versions").exit() == 0 })
	}
	restore := func(flags ...string) (said string) {
		controller.signal(syscall.SIGKILL)
		controller.exit()
		said = u.start(append([]string{"restore", "--dir", u.path("log")}, flags...)...).succeed()
		start()
		return said
	}
	const command = "larkspur confirm-restore"
	waits := func() bool { return strings.Contains(operate("status").succeed(), command) }

	start("--new-cluster")
	if said := restore(); !strings.Contains(said, command) || !waits() {
		t.Errorf("the restore or the status doesn't name the wait. The restore said %s", said)
	}
	operate("confirm-restore").succeed()
	if waits() {
		t.Error("it still waits after the operator's word")
	}
	if said := restore("--confirm"); strings.Contains(said, command) || waits() {
		t.Errorf("it waits in spite of --confirm, and said %s", said)
	}
}

func TestTheWordThatAClusterIsTheFirstCannotBeLeftInPlace(t *testing.T) {
	newUser(t).expectExit(1, "use --new-cluster", "controller", "--controllers=127.0.0.1:1", "--index=0", "--dir=unused", "--registrars=127.0.0.1:2",
		"--settings=unused", "--first-cluster", "--new-cluster-until=2030-01-31T12:00:00Z")
}
