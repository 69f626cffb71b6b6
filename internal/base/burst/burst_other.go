//go:build !linux

package burst

import "syscall"

func avoidBBR(_, _ string, _ syscall.RawConn) error { return nil }
