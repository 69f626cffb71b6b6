package oipbackend

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// runTethered runs a command that leads a process group. When it ends, or this process does, the group is killed.
//
// Pdeathsig reaches only the first process, and a worker that is killed can signal nobody. So the kernel does it: each end of a
// pipe is set to send the group SIGKILL when the other is closed, and only this process holds them.
func runTethered(cmd *exec.Cmd) error {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return os.NewSyscallError("pipe2", err)
	}
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])
	cmd.Cancel = func() error { return unix.Kill(-cmd.Process.Pid, unix.SIGKILL) }
	if err := cmd.Start(); err != nil {
		return err
	}
	var failed error
	for _, end := range ends {
		for _, setting := range [][2]int{{unix.F_SETOWN, -cmd.Process.Pid}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
			_, err := unix.FcntlInt(uintptr(end), setting[0], setting[1])
			failed = cmp.Or(failed, err)
		}
	}
	if failed != nil {
		_ = cmd.Cancel() // it fails only if the group has gone
		_ = cmd.Wait()   // it has been killed
		return fmt.Errorf("tying its processes to the worker: %w", failed)
	}
	return cmd.Wait()
}
