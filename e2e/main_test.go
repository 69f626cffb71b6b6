// Package e2e tests the larkspur binary from outside, on real processes.
package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/lab/calm"
	"larkspur/lab/report"
)

const (
	// patience is how long anything may take before a test gives up on it. The host's stalls don't count, up to mostPatience in all.
	patience     = 2 * time.Minute
	mostPatience = 15 * time.Minute
)

var binary string

func TestMain(m *testing.M) {
	// The tests mostly wait on the clock, but each cluster's first plans take seconds of CPU.
	_ = flag.Set("test.parallel", strconv.Itoa(min(8, runtime.NumCPU())))
	flag.Parse()
	if testing.Short() {
		fmt.Println("-short skips every test on real processes")
		return
	}
	dir, err := os.MkdirTemp("", "larkspur-e2e-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	binary = filepath.Join(dir, "larkspur")
	build := exec.Command("go", "build", "-o", binary, "../cmd/larkspur")
	build.Env = append(os.Environ(), "CGO_ENABLED=0") // as in a release; C threads' stacks would count against a memory cap
	if out, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, out))
	}
	calm.Begin() // so that the witness sees every test from its start
	m.Run()
}

// user runs commands with folders of their own, so that tests don't find each other's clusters.
type user struct {
	*testing.T
	home string
	env  []string // more variables for the commands
	// release is another binary to run than the one under test.
	release string
}

func newUser(t *testing.T) user {
	t.Parallel()
	return user{T: t, home: t.TempDir()}
}

func (u user) path(name string) string { return filepath.Join(u.home, name) }

// command is a running larkspur.
type command struct {
	user
	cmd            *exec.Cmd
	stdout, stderr output
	// mark is its limit on file locks, which Linux ignores. Every process that descends from it inherits it.
	mark uint64
	done chan struct{}
}

type output struct {
	sync.Mutex
	text strings.Builder
}

func (o *output) Write(b []byte) (int, error) {
	o.Lock()
	defer o.Unlock()
	return o.text.Write(b)
}

func (o *output) String() string {
	o.Lock()
	defer o.Unlock()
	return o.text.String()
}

func (u user) start(args ...string) *command {
	u.Helper()
	u.watchLogs()
	c := &command{user: u, mark: rand.Uint64N(1 << 62), done: make(chan struct{})}
	// A shell has its background jobs ignore SIGINT. A command would inherit that, and miss one that came before its handler.
	launch := []string{"--default-signal=INT", "prlimit", fmt.Sprintf("--locks=%d:", c.mark), "--", cmp.Or(u.release, binary)}
	c.cmd = exec.Command("env", append(launch, u.withFolder(args)...)...)
	c.cmd.Env = append([]string{"HOME=" + u.home, "TMPDIR=" + u.home, "LARKSPUR_SIMULATE=true"}, u.env...)
	c.cmd.Stdout, c.cmd.Stderr = &c.stdout, &c.stderr
	if err := c.cmd.Start(); err != nil {
		u.Fatal(err)
	}
	go func() {
		_ = c.cmd.Wait() // exit gives the status
		close(c.done)
	}()
	u.Cleanup(func() {
		c.signal(syscall.SIGKILL)
		<-c.done
		c.expectNothingLeft()
		u.expectNoCrash("the output of "+strings.Join(args, " "), c.stderr.String())
		if u.Failed() {
			u.Logf("larkspur %s\n%s", strings.Join(args, " "), &c.stderr)
		}
	})
	return c
}

func (c *command) signal(s syscall.Signal) { _ = c.cmd.Process.Signal(s) } // it may have ended

// pause returns once every thread has stopped. On a busy host, they run on for a while after the signal has been sent.
func (c *command) pause() {
	c.signal(syscall.SIGSTOP)
	c.await("the process to stop", func() bool {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", c.cmd.Process.Pid))
		return !slices.ContainsFunc(threads, func(path string) bool {
			status, _ := os.ReadFile(path)
			return !strings.Contains(string(status), "State:\tT")
		})
	})
}

func (u user) await(what string, ok func() bool) {
	u.Helper()
	for wait := calm.Begin(); !ok(); time.Sleep(50 * time.Millisecond) {
		if long := wait.Length(); long > mostPatience || long > patience && wait.Ran() > patience {
			u.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (c *command) ended() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// awaitText waits until the command has written some text.
func (c *command) awaitText(text string) {
	c.Helper()
	said := func() bool { return strings.Contains(c.stdout.String()+c.stderr.String(), text) }
	c.await(strconv.Quote(text), func() bool { return said() || c.ended() })
	if !said() {
		c.Fatalf("it ended without saying %q", text)
	}
}

func (c *command) exit() int {
	c.Helper()
	c.await("its end", c.ended)
	return c.cmd.ProcessState.ExitCode()
}

func (c *command) succeed() string {
	c.Helper()
	if c.exit() != 0 {
		c.Fatalf("exit status %d\n%s", c.exit(), &c.stdout)
	}
	return c.stdout.String()
}

// passed returns the result of a run that must have kept every promise.
func (c *command) passed() *report.Result {
	c.Helper()
	status, r := c.exit(), new(report.Result)
	if err := json.Unmarshal([]byte(c.stdout.String()), r); err != nil || status != 0 || !r.Valid || len(r.Violations) > 0 {
		c.Fatalf("exit status %d, violations %+v: %v", status, r.Violations, err)
	}
	return r
}

// family returns the command lines of the command's living descendants, and its own, by process ID.
func (c *command) family() map[int]string {
	found := map[int]string{}
	entries, _ := os.ReadDir("/proc")
	for _, e := range entries {
		var limit unix.Rlimit
		if pid, err := strconv.Atoi(e.Name()); err == nil && unix.Prlimit(pid, unix.RLIMIT_LOCKS, nil, &limit) == nil && limit.Cur == c.mark {
			if line, _ := os.ReadFile(filepath.Join("/proc", e.Name(), "cmdline")); len(line) > 0 { // one that has ended has none
				found[pid] = string(bytes.ReplaceAll(line, []byte{0}, []byte{' '}))
			}
		}
	}
	return found
}

func (c *command) signalFamily(s syscall.Signal) { signalAll(c.family(), s) }

func signalAll(family map[int]string, s syscall.Signal) {
	for pid := range family {
		_ = syscall.Kill(pid, s) // it may have ended
	}
}

func (c *command) expectNothingLeft() {
	c.Helper()
	defer c.signalFamily(syscall.SIGKILL)
	c.await("its processes to end", func() bool { return len(c.family()) == 0 })
}
