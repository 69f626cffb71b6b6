package proc

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// family holds the children that have not been reaped.
var family struct {
	once  sync.Once
	forks chan func()
	// Forks and signals share the gate. The reaper holds it alone, so that it never meets a child that isn't listed yet.
	gate     sync.RWMutex
	children sync.Map // by process ID
}

type exit struct {
	cpu time.Duration
	err error
}

// onForker runs fork on one of a few threads that never end, because the kernel sends Pdeathsig when the thread that
// forked ends, and Go ends threads as it likes.
func onForker(fork func() error) error {
	family.once.Do(func() {
		family.forks = make(chan func())
		for range min(runtime.NumCPU(), 8) {
			go func() {
				runtime.LockOSThread()
				for f := range family.forks {
					f()
				}
			}()
		}
		exits := make(chan os.Signal, 1)
		signal.Notify(exits, syscall.SIGCHLD)
		go func() {
			for range exits {
				reap()
			}
		}()
	})
	result := make(chan error)
	family.forks <- func() { result <- fork() }
	return <-result
}

func (c *Child) fork(spec Spec) (err error) {
	files := [3]*os.File{2: os.Stderr}
	defer func() {
		for _, f := range files {
			if f != os.Stderr {
				_ = f.Close() // the child has its own copy; a nil file takes this quietly
			}
		}
	}()
	files[0], c.in, err = os.Pipe()
	if err != nil {
		return err
	}
	if spec.Line == nil {
		files[1], err = os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	} else {
		c.out, files[1], err = os.Pipe()
	}
	if err == nil && spec.Log != "" {
		files[2], err = os.OpenFile(spec.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	}
	if err != nil {
		return err
	}

	family.gate.RLock()
	defer family.gate.RUnlock()
	pid, err := syscall.ForkExec(spec.Path, append([]string{spec.Path}, spec.Args...), &syscall.ProcAttr{
		Env:   lastOfEach(spec.Env),
		Files: []uintptr{files[0].Fd(), files[1].Fd(), files[2].Fd()},
		// In the terminal's process group, Ctrl-C would stop every role at once, and each would report the others lost.
		Sys: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true},
	})
	if err != nil {
		return err
	}
	family.children.Store(pid, c)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pid = pid
	for _, sig := range c.signals {
		_ = syscall.Kill(pid, sig)
	}
	return nil
}

// lastOfEach returns an environment with only the last value of each variable, as os/exec passes it. Go reads the first, and a shell the last.
func lastOfEach(env []string) []string {
	return (&exec.Cmd{Env: append([]string{}, env...)}).Environ() // a nil Env would mean this process's
}

func reap() {
	family.gate.Lock()
	defer family.gate.Unlock()
	for {
		var status syscall.WaitStatus
		var usage syscall.Rusage
		pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, &usage)
		if pid <= 0 {
			return
		}
		e := exit{cpu: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
		if status.Signaled() {
			e.err = fmt.Errorf("signal: %v", status.Signal())
		} else if status.ExitStatus() != 0 {
			e.err = fmt.Errorf("exit status %d", status.ExitStatus())
		}
		if c, ok := family.children.LoadAndDelete(pid); ok {
			c.(*Child).exit <- e
		}
	}
}
