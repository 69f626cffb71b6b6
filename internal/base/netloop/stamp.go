package netloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stamp is the control message that says when the kernel received some bytes.
type stamp struct {
	unix.Cmsghdr
	at unix.Timespec
}

func (s *stamp) bytes() *byte { return (*byte)(unsafe.Pointer(s)) }

// age returns how long ago that was, or 0. It is wall time, so a step of that clock could make it any size.
func (s *stamp) age() time.Duration {
	if s.Type != unix.SCM_TIMESTAMPNS {
		return 0
	}
	return max(time.Since(time.Unix(s.at.Unix())), 0)
}

// waited is age, for a reader that has no other bound on it, and to which too young is the harmless error.
func (s *stamp) waited() time.Duration {
	if age := s.age(); age < time.Second {
		return age
	}
	return 0
}
