package lifetime

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyAClaimAfterTheLockIsFreeProvesAnEnd(t *testing.T) {
	name := fmt.Sprint(t.Name(), os.Getpid())
	first, socket := claim(name)
	if socket < 0 {
		t.Skip("this host has no boot ID or no abstract sockets")
	}
	beside, second := claim(name)
	defer func() { _ = unix.Close(second) }()
	_ = unix.Close(socket)
	next, third := claim(name)
	defer func() { _ = unix.Close(third) }()
	first.Claimed, beside.Claimed, next.Claimed = 1, 2, 3 // whatever the wall clock has done
	if beside.Follows(first) || next.Follows(beside) || first.Follows(next) || !next.Follows(first) {
		t.Errorf("the slots are %+v, %+v and %+v", first, beside, next)
	}
}

func TestALaterBootProvesAnEndOnlyOnAKnownHost(t *testing.T) {
	for _, c := range []struct {
		earlier, later Slot
		want           bool
	}{
		{Slot{Lock: 1, Host: 5, Boot: 1, Claimed: 1}, Slot{Lock: 2, Host: 5, Boot: 2, Claimed: 2}, true},
		{Slot{Lock: 1, Host: 5, Boot: 1, Claimed: 1}, Slot{Lock: 2, Host: 6, Boot: 2, Claimed: 2}, false},
		{Slot{Lock: 1, Boot: 1, Claimed: 1}, Slot{Lock: 2, Boot: 2, Claimed: 2}, false},
		{Slot{Claimed: 1}, Slot{Claimed: 2}, false},
	} {
		if got := ReadSlot(c.later.Append(nil)).Follows(c.earlier); got != c.want {
			t.Errorf("%+v follows %+v: %v", c.later, c.earlier, got)
		}
	}
}
