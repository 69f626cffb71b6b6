// Package proc runs thousands of child processes that can't outlive their parent, without a thread for each.
//
// It reaps every child of the process, so a process that starts children here must not use os/exec as well.
package proc

import (
	"bufio"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
)

// Spec describes a child. Its functions run one at a time, on a goroutine of the child's own.
type Spec struct {
	Path string
	// Of several values that Env has for one variable, the child gets the last.
	Args, Env []string
	// Log is the file that its standard error is appended to. Without one it shares this process's.
	Log string
	// Prepare, if set, runs first, and may block.
	Prepare func() error
	// Line, if set, gets each line of the child's standard output.
	Line func(line []byte)
	// Exited is the last call, also if the child could not start. The error is nil after exit status 0.
	Exited func(cpu time.Duration, err error)
}

// Child is a process, from before it starts. Its methods may be called from any goroutine.
type Child struct {
	in, out     *os.File // our ends of its standard input and output
	begun, done chan struct{}
	exit        chan exit

	mu      sync.Mutex
	pid     int              // 0 until it has started
	signals []syscall.Signal // sent before that
	unsent  []byte
	writing bool
}

// Start starts a child in the background. The kernel kills it when this process ends, even if it is stopped.
func Start(spec Spec) *Child {
	c := &Child{begun: make(chan struct{}), done: make(chan struct{}), exit: make(chan exit, 1)}
	go func() {
		spec.Exited(c.run(spec))
		close(c.done)
	}()
	return c
}

func (c *Child) run(spec Spec) (cpu time.Duration, err error) {
	if spec.Prepare != nil {
		err = spec.Prepare()
	}
	if err == nil {
		err = onForker(func() error { return c.fork(spec) })
	}
	close(c.begun)
	defer func() { _, _ = c.in.Close(), c.out.Close() }()
	if err != nil {
		return 0, fmt.Errorf("could not start: %w", err)
	}
	for out := bufio.NewReader(c.out); spec.Line != nil; {
		line, err := out.ReadBytes('\n')
		if err != nil {
			break
		}
		spec.Line(line[:len(line)-1])
	}
	e := <-c.exit
	return e.cpu, e.err
}

// Done is closed once Exited has returned.
func (c *Child) Done() <-chan struct{} { return c.done }

// Signal signals the child, unless it has ended: its process ID may be someone else's by then.
func (c *Child) Signal(sig syscall.Signal) {
	family.gate.RLock()
	defer family.gate.RUnlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pid == 0 {
		c.signals = append(c.signals, sig)
	} else if listed, _ := family.children.Load(c.pid); listed == c {
		_ = syscall.Kill(c.pid, sig)
	}
}

// End closes the child's standard input, and kills it unless that ends it by the limit. It waits for the child.
func (c *Child) End(limit time.Time) {
	<-c.begun
	_ = c.in.Close()
	select {
	case <-c.done:
	case <-time.After(time.Until(limit)):
		c.Signal(syscall.SIGKILL)
		<-c.done
	}
}

// Send queues a line for the child's standard input. It doesn't wait, so the child may be stopped.
func (c *Child) Send(line []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsent = append(append(c.unsent, line...), '\n')
	if !c.writing {
		c.writing = true
		go c.write()
	}
}

func (c *Child) write() {
	for <-c.begun; ; {
		c.mu.Lock()
		next := c.unsent
		c.unsent, c.writing = nil, len(next) > 0
		c.mu.Unlock()
		if len(next) == 0 {
			return
		}
		_, _ = c.in.Write(next) // it fails only if the child has ended, which Exited reports
	}
}
