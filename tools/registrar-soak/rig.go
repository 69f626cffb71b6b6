package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/registrar"
)

// rig is one run's processes and loops.
type rig struct {
	*options
	dir       string
	began     time.Time // the load
	processes []atomic.Pointer[process]
	counts    counts
	salts     []uint64      // of each sender's keys
	firstDue  time.Duration // the wall clock of each sender's first ID
	running   sync.WaitGroup
}

// process is one run of a registrar.
type process struct {
	cmd                   *exec.Cmd
	started               time.Time
	loaded, voting, ended chan struct{}
}

func (r *rig) credentials() string { return filepath.Join(r.dir, "credentials") }

func (r *rig) folder(i int) string { return filepath.Join(r.dir, fmt.Sprint("r", i)) }

func (r *rig) addr(i int) string { return fmt.Sprint("127.0.0.1:", r.Port+i) }

func (r *rig) say(format string, a ...any) {
	fmt.Printf("%7.1f s  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, a...))
}

// begin founds the cluster, and starts the load once it votes.
func (r *rig) begin(ctx context.Context) error {
	r.began = time.Now()
	founded := time.Duration(r.began.UnixNano())
	r.firstDue = founded - r.Aged
	for range r.Loops {
		r.salts = append(r.salts, rand.Uint64())
	}
	if err := r.writeFolders(uint64(founded)); err != nil {
		return err
	}
	var addrs []string
	for i := range r.Registrars {
		addrs = append(addrs, r.addr(i))
		if err := r.start(i); err != nil {
			return err
		}
	}
	loop, err := r.newLoop(node.Controller, "leader")
	if err != nil {
		return err
	}
	lineup := lead(loop, addrs, uint64(founded))
	r.runLoop(ctx, loop)
	if err := sleep(ctx, time.Second); err != nil { // so the registrars are older than the cluster's first ID
		return err
	}
	var senders []*sender
	for i := range r.Loops {
		loop, err := r.newLoop(node.Dispatcher, fmt.Sprint("dispatcher-", i))
		if err != nil {
			return err
		}
		senders = append(senders, newSender(loop, r, lineup, i))
		r.runLoop(ctx, loop)
	}
	for i := range r.Registrars {
		if err := r.awaitVoting(ctx, i); err != nil {
			return err
		}
		// A first run doesn't wait for its folder.
		if err := r.await(ctx, i, r.processes[i].Load().loaded, "has its folder's IDs"); err != nil {
			return err
		}
	}
	err = sleep(ctx, registrar.LookBack)
	r.began = time.Now()
	for _, s := range senders {
		s.loop.Post(s.begin)
	}
	return err
}

func (r *rig) runLoop(ctx context.Context, loop *netloop.Loop) {
	r.running.Go(func() {
		if err := loop.Run(ctx); err != nil && ctx.Err() == nil {
			fmt.Fprintln(os.Stderr, err)
		}
	})
}

func (r *rig) end(cancel func()) {
	cancel()
	r.running.Wait()
	for i := range r.Registrars {
		r.stop(i, syscall.SIGKILL) // or it would wait for another to copy it
	}
}

func (r *rig) start(i int) error {
	keys := min(registrar.KeysFor(1.05*float64(r.Rate)), registrar.MaxKeys)
	cmd := exec.Command(r.Bin, "registrar", "--fresh", "--always-tls", "--credentials", r.credentials(), "--name", fmt.Sprint("r", i),
		"--listen", r.addr(i), "--dir", r.folder(i), "--max-keys", fmt.Sprint(keys))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	cmd.Stderr = cmd.Stdout
	p := &process{cmd, time.Now(), make(chan struct{}), make(chan struct{}), make(chan struct{})}
	if err := cmd.Start(); err != nil {
		return err
	}
	r.processes[i].Store(p)
	go func() {
		sayLoaded, sayVoting := sync.OnceFunc(func() { close(p.loaded) }), sync.OnceFunc(func() { close(p.voting) })
		if r.Aged == 0 {
			sayLoaded()
		}
		for lines := bufio.NewScanner(out); lines.Scan(); {
			if strings.Contains(lines.Text(), `"voting":true`) {
				sayVoting()
				continue
			}
			if strings.Contains(lines.Text(), "read its folder") {
				sayLoaded()
			}
			fmt.Fprintln(os.Stderr, lines.Text())
		}
		_ = cmd.Wait() // it may have been killed
		close(p.ended)
	}()
	return nil
}

func (r *rig) stop(i int, signal syscall.Signal) {
	if p := r.processes[i].Swap(nil); p != nil {
		r.say("r%d is %v, after a peak of %.2f GB", i, signal, p.gigabytes("VmHWM:"))
		_ = p.cmd.Process.Signal(signal) // it may have ended
		<-p.ended
	}
}

func (r *rig) awaitVoting(ctx context.Context, i int) error {
	return r.await(ctx, i, r.processes[i].Load().voting, "votes")
}

func (r *rig) await(ctx context.Context, i int, event chan struct{}, what string) error {
	p := r.processes[i].Load()
	select {
	case <-event:
		r.say("r%d %s %.1f s after its start, and has used %.1f s of CPU", i, what, time.Since(p.started).Seconds(), p.cpu().Seconds())
	case <-p.ended:
		return fmt.Errorf("r%d has exited", i)
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (r *rig) restart(ctx context.Context, i int, signal syscall.Signal) error {
	r.stop(i, signal)
	if err := r.start(i); err != nil {
		return err
	}
	return r.awaitVoting(ctx, i)
}

func (r *rig) roll(ctx context.Context) error {
	for i := range r.Registrars {
		if err := r.restart(ctx, i, syscall.SIGTERM); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) kill(ctx context.Context) error { return r.restart(ctx, 1, syscall.SIGKILL) }

func (r *rig) replace(ctx context.Context) error {
	r.stop(2, syscall.SIGKILL)
	return errors.Join(os.RemoveAll(r.folder(2)), r.restart(ctx, 2, syscall.SIGKILL))
}

func (r *rig) outage(ctx context.Context) error {
	r.stop(2, syscall.SIGKILL)
	err := sleep(ctx, 5*time.Second)
	killed := time.Now()
	r.stop(0, syscall.SIGKILL)
	if err := errors.Join(err, r.start(0), sleep(ctx, time.Second)); err != nil {
		return err
	}
	for won := r.counts.fresh[registrar.Won].Load(); won == r.counts.fresh[registrar.Won].Load(); {
		if err := sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	r.say("IDs win again %.1f s after the second kill", time.Since(killed).Seconds())
	return errors.Join(r.awaitVoting(ctx, 0), r.restart(ctx, 2, syscall.SIGKILL))
}

// gigabytes returns a line of the process's status, or 0 once it has ended.
func (p *process) gigabytes(line string) (size float64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.cmd.Process.Pid))
	_, rest, _ := strings.Cut(string(status), line)
	_, _ = fmt.Sscan(rest, &size)
	return size * 1024 / 1e9
}

// cpu returns the process's time so far, or 0 once it has ended.
func (p *process) cpu() time.Duration {
	const user, system, tick = 11, 12, 10 * time.Millisecond
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.cmd.Process.Pid))
	_, rest, _ := strings.Cut(string(stat), ") ")
	var inUser, inSystem time.Duration
	if fields := strings.Fields(rest); len(fields) > system {
		_, _ = fmt.Sscan(fields[user]+" "+fields[system], &inUser, &inSystem)
	}
	return (inUser + inSystem) * tick
}
