package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/burst"
	"larkspur/internal/base/node"
	"larkspur/lab/proc"
	"larkspur/tools/internal/bare"
)

const (
	startPatience = 20 * time.Second
	shownLogBytes = 1000
	pollEvery     = 20 * time.Millisecond
)

// rig starts processes, and keeps everything but the one that is measured off that one's cores.
type rig struct {
	*options
	measuredCores, otherCores []int
	host                      string
	source                    net.Addr // that callers dial from, or nil for any
	// These are empty without TLS.
	clientTLS  *tls.Config
	token, pem string
}

func newRig(o *options) (*rig, error) {
	cores, err := proc.OwnCores()
	if err != nil {
		return nil, err
	}
	if len(cores) <= o.Cores {
		return nil, fmt.Errorf("--cores %d leaves none of this process's %d for the callers", o.Cores, len(cores))
	}
	r := &rig{options: o, measuredCores: cores[:o.Cores], otherCores: cores[o.Cores:], host: "127.0.0.1"}
	if err := cmp.Or(os.MkdirAll(o.Dir, 0o755), os.MkdirAll(cmp.Or(o.Profile, o.Dir), 0o755)); err != nil {
		return nil, err
	}
	pin := r.start("taskset", r.otherCores, "taskset", "--all-tasks", "--pid", "--cpu-list", list(r.otherCores), strconv.Itoa(os.Getpid()))
	if err := pin.wait(); err != nil {
		return nil, err
	}
	runtime.GOMAXPROCS(len(r.otherCores))
	if err := auth.Generate(r.path("certs")); err != nil && !errors.Is(err, auth.ErrExists) {
		return nil, err
	}
	if o.TLS {
		return r, r.useTLS()
	}
	return r, nil
}

// useTLS gives every server the dispatchers' certificate, so that all of them have the same cipher and key.
func (r *rig) useTLS() error {
	credentials, err := auth.Load(r.path("certs"), node.Client)
	if err != nil {
		return err
	}
	r.host, r.clientTLS, r.token, r.pem = r.TLSHost, credentials.ClientTLS(node.Dispatcher), credentials.Token(), r.path("server.pem")
	return bare.WritePEM(r.pem, r.path("certs"))
}

func list(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

func (r *rig) path(name string) string { return filepath.Join(r.Dir, name) }

func (r *rig) addr(port int) string { return net.JoinHostPort(r.host, strconv.Itoa(port)) }

// dial connects, with TLS for that application protocol unless the address is on loopback.
func (r *rig) dial(addr, protocol string) (net.Conn, error) {
	if strings.HasPrefix(addr, "127.") {
		return burst.Dialer().DialContext(context.Background(), "tcp", addr)
	}
	config := r.clientTLS.Clone()
	config.NextProtos = []string{protocol}
	dialer := burst.Dialer()
	dialer.LocalAddr = r.source
	return (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext(context.Background(), "tcp", addr)
}

// process is a child, which ends when this program does.
type process struct {
	*proc.Child
	err error // is set once it is done
}

func (r *rig) start(name string, cores []int, command ...string) *process {
	taskset, _ := exec.LookPath("taskset") // starting it then fails
	p, log := new(process), r.path(name+".log")
	p.Child = proc.Start(proc.Spec{
		Path: taskset, Args: slices.Concat([]string{"--cpu-list", list(cores)}, command), Log: log,
		Env: append(os.Environ(), "LARKSPUR_CREDENTIALS="+r.path("certs")),
		Exited: func(_ time.Duration, err error) {
			if err != nil {
				said, _ := os.ReadFile(log)
				p.err = fmt.Errorf("%s: %w\n%s", name, err, said[max(0, len(said)-shownLogBytes):])
			}
		},
	})
	return p
}

func (p *process) wait() error {
	<-p.Done()
	return p.err
}

// group is processes that start and stop together.
type group []*process

// await tries until there is no error. It gives up at once if a process has ended.
func (g group) await(try func() error) (err error) {
	for giveUp := time.Now().Add(startPatience); time.Now().Before(giveUp); time.Sleep(pollEvery) {
		err = try()
		if err == nil || errors.Is(err, errWrong) {
			return err
		}
		if ended := g.ended(); ended != nil {
			return ended
		}
	}
	return fmt.Errorf("no answer after %v: %w", startPatience, err)
}

func (g group) ended() error {
	for _, p := range g {
		select {
		case <-p.Done():
			return cmp.Or(p.err, errors.New("a process ended early"))
		default:
		}
	}
	return nil
}

func (g group) cpu() (sum time.Duration) {
	for _, p := range g {
		usage, _ := p.Usage() // one that has ended uses none
		sum += usage.CPU
	}
	return sum
}

func (g group) kill() {
	for _, p := range g {
		p.Signal(unix.SIGKILL)
		<-p.Done()
	}
}
