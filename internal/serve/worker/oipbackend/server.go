package oipbackend

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// process is a model server that this worker has started.
type process struct {
	// life ends once the server has exited. Its cause says how.
	life    context.Context
	printed chan string // its first line of output
}

// launch is launchOnHost, but for tests in virtual time.
var launch = launchOnHost

// launchOnHost runs a command, and every process in its group, until ctx, the command or this process ends. Unless its first line of
// output is awaited, that goes to the log with the rest.
func launchOnHost(ctx context.Context, command []string, printsURL bool, log io.Writer) *process {
	life, end := context.WithCancelCause(context.Background())
	p := &process{life: life, printed: make(chan string, 1)}
	output, w, err := os.Pipe()
	if err != nil {
		end(err)
		return p
	}
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = w, log, time.Second
	// In a group of its own, Ctrl-C doesn't end the server before the worker has answered its last batches.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	go func() {
		runtime.LockOSThread() // the kernel sends Pdeathsig when the thread that started the process ends
		err := runTethered(cmd)
		_ = w.Close()
		if cmd.ProcessState != nil {
			err = fmt.Errorf("%s", cmd.ProcessState)
		}
		end(fmt.Errorf("the model's server %q ended: %w", command, err))
	}()
	go func() {
		defer output.Close()
		lines := bufio.NewReader(output)
		if printsURL {
			if line, err := lines.ReadString('\n'); err == nil {
				p.printed <- strings.TrimSpace(line)
			}
		}
		_, _ = io.Copy(log, lines)
	}()
	return p
}

// during returns a context that also ends when the server does.
func (p *process) during(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(p.life, func() { cancel(context.Cause(p.life)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// url returns the URL that is known, or else waits for the server to print one.
func (p *process) url(ctx context.Context, known string) (string, error) {
	if known != "" {
		return known, nil
	}
	select {
	case url := <-p.printed:
		return url, nil
	case <-p.life.Done():
		return "", context.Cause(p.life)
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}

// StartServer runs a model's server, and every process in its group, until ctx, the server or this process ends, and connects to it. The command's first line of
// output must be the model's URL. The server may print that before it is ready. If it ends by itself, ended is told why.
func StartServer(ctx context.Context, command []string, names Names, log io.Writer, ended func(error)) (*Model, error) {
	return StartServerAt(ctx, command, "", names, log, ended)
}

// StartServerAt is StartServer for a command that needn't print the model's URL, unless url is empty.
func StartServerAt(ctx context.Context, command []string, url string, names Names, log io.Writer, ended func(error)) (*Model, error) {
	if url != "" && names.Basis == LoadedByName {
		if err := checkVacant(ctx, url); err != nil {
			return nil, err
		}
	}
	knownURL, givenNames := url, names
	if url == "" {
		names.earlier = new(listeners())
	}
	wanted, kill := context.WithCancel(ctx)
	p := launch(wanted, command, url == "", log)
	context.AfterFunc(p.life, func() {
		if wanted.Err() == nil {
			ended(context.Cause(p.life))
		}
	})
	restart := func() (*Model, error) {
		kill()
		<-p.life.Done() // it may still hold its port and its memory
		model, err := StartServerAt(ctx, command, knownURL, givenNames, log, ended)
		if err != nil && ctx.Err() == nil {
			ended(err)
		}
		return model, err
	}
	running, cancel := p.during(ctx)
	defer cancel()
	url, err := p.url(running, url)
	if err != nil {
		return nil, err
	}
	names = p.serves(running, url, names)
	for complaint := ""; ; {
		model, err := Connect(running, url, names)
		if err == nil {
			model.restart = restart
			return model, nil
		}
		if err.Error() != complaint {
			complaint = err.Error()
			_, _ = fmt.Fprintln(log, "waiting for the model:", complaint)
		}
		if err := pause(running, pollEvery); err != nil {
			return nil, err
		}
	}
}

// pause waits for some time, or returns why ctx has ended.
func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
