// Package trial runs one scenario with `larkspur bench` or `larkspur sim`, on the same layout of cores, so that tools can compare
// the two.
package trial

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/lab/report"
)

// Trial is one run on one host.
type Trial struct {
	// Binary is the larkspur program.
	Binary string
	// Args are the scenario, and flags that both commands take.
	Args []string
	// DispatcherCores, unless it is 0, gives the dispatcher that many cores that nothing else uses. Args must ask for one dispatcher.
	DispatcherCores int
	// Pack is bench's --pack.
	Pack int
	TLS  bool
}

// pinnedShare is how much of its core a real dispatcher gets when it wants all of it: 0.89 to 0.95 in the floods of
// lab/cost/measured.csv. The rest goes to the bench's agent and witness there, and to interrupts.
const pinnedShare = 0.93

// Sim plays the trial in virtual time, on a host with so many cores.
func (t *Trial) Sim(ctx context.Context, hostCores int) (*report.Result, error) {
	args := append([]string{"sim", "--json", "--cores", strconv.Itoa(hostCores - t.DispatcherCores)}, t.Args...)
	if t.TLS {
		args = append(args, "--tls")
	}
	if t.DispatcherCores == 0 {
		return resultOf(t.command(ctx, nil, args...))
	}
	args = append(args, "--dispatcher-cores", strconv.Itoa(t.DispatcherCores), "--core-speed", fmt.Sprint(pinnedShare))
	r, err := resultOf(t.command(ctx, nil, args...))
	if err != nil {
		return nil, err
	}
	// The slower cores stand for time that others take, which is not these processes' CPU time.
	r.DispatcherCores *= pinnedShare
	for role, usage := range r.Roles {
		usage.Cores *= pinnedShare
		r.Roles[role] = usage
	}
	return r, nil
}

// Bench plays the trial on real processes, on the cores that this process may use.
func (t *Trial) Bench(ctx context.Context) (*report.Result, error) {
	args := append([]string{"bench", "--json", "--pack", strconv.Itoa(t.Pack)}, t.Args...)
	if t.DispatcherCores == 0 {
		return resultOf(t.command(ctx, nil, args...))
	}
	cores, err := allowedCores()
	if err != nil || len(cores) <= t.DispatcherCores {
		return nil, errors.Join(err, fmt.Errorf("the dispatcher is to have %d cores, which leaves none of %d", t.DispatcherCores, len(cores)))
	}
	own, others := cores[:t.DispatcherCores], cores[t.DispatcherCores:]
	folder, err := os.MkdirTemp("", "larkspur-trial-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(folder)
	credentials := folder + "/credentials"
	if out, err := t.command(ctx, nil, "certs", credentials).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s certs: %w: %s", t.Binary, err, out)
	}
	address, err := freeAddress()
	if err != nil {
		return nil, err
	}
	// Each set of cores gets a host agent, whose processes inherit them.
	ctx, stopAgents := context.WithCancel(ctx)
	defer stopAgents()
	join := []string{"host", "--bench", address, "--credentials", credentials}
	for _, agent := range []*exec.Cmd{
		t.command(ctx, own, slices.Concat(join, []string{"--name", "front", "--roles", "dispatcher"})...),
		t.command(ctx, others, slices.Concat(join, []string{"--name", "rest"})...),
	} {
		if err := agent.Start(); err != nil {
			return nil, err
		}
		defer func() {
			stopAgents()
			_ = agent.Wait() // the bench has reported any failure that matters
		}()
	}
	return resultOf(t.command(ctx, others, append(args, "--listen", address, "--hosts", "2", "--credentials", credentials)...))
}

// command runs the program, on those cores if any are given.
func (t *Trial) command(ctx context.Context, cores []string, args ...string) *exec.Cmd {
	argv := append([]string{t.Binary}, args...)
	if cores != nil {
		argv = append([]string{"taskset", "-c", strings.Join(cores, ",")}, argv...)
	}
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), "LARKSPUR_ALWAYS_TLS="+strconv.FormatBool(t.TLS))
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, 30*time.Second
	return cmd
}

// resultOf runs a command that prints a result. A run may miss deadlines, and so exit with 1, but it may not answer wrongly.
func resultOf(cmd *exec.Cmd) (*report.Result, error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, failure := cmd.Output()
	r := new(report.Result)
	if err := json.Unmarshal(out, r); err != nil {
		text := stderr.Bytes()
		return nil, fmt.Errorf("%v gave no result: %w\n%s", cmd, errors.Join(failure, err), text[max(0, len(text)-400):])
	}
	if r.Wrong > 0 || r.Duplicates > 0 {
		return nil, fmt.Errorf("%v had %d wrong scores and %d second responses", cmd, r.Wrong, r.Duplicates)
	}
	return r, nil
}

func allowedCores() (cores []string, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for i := 0; len(cores) < set.Count(); i++ {
		if set.IsSet(i) {
			cores = append(cores, strconv.Itoa(i))
		}
	}
	return cores, err
}

func freeAddress() (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return l.Addr().String(), l.Close()
}

// Rates returns the mean rates of queries offered and answered in time, from some time to the end of a run.
func Rates(r *report.Result, from time.Duration) (offered, inTime float64) {
	samples := slices.DeleteFunc(slices.Clone(r.Series), func(s report.Sample) bool { return s.At < from.Seconds() })
	for _, s := range samples {
		offered += s.OfferedQPS / float64(len(samples))
		inTime += s.InTimeQPS / float64(len(samples))
	}
	return offered, inTime
}
