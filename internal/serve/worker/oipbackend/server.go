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

// StartServer runs a model's server, and every process in its group, until ctx, the server or this process ends, and connects to it. The command's first line of
// output must be the model's URL. The server may print that before it is ready. If it ends by itself, ended is told why.
func StartServer(ctx context.Context, command []string, names Names, log io.Writer, ended func(error)) (*Model, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	output, w, err := os.Pipe()
	if err != nil {
		cancel(err)
		return nil, err
	}
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = w, log, time.Second
	// In a group of its own, Ctrl-C doesn't end the server before the worker has answered its last batches.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	go func() {
		runtime.LockOSThread() // the kernel sends Pdeathsig when the thread that started the process ends
		err := runTethered(cmd)
		_ = w.Close()
		if ctx.Err() == nil {
			if cmd.ProcessState != nil {
				err = fmt.Errorf("%s", cmd.ProcessState)
			}
			err = fmt.Errorf("the model's server %q ended: %w", command, err)
			cancel(err)
			ended(err)
		}
	}()
	first := make(chan string, 1)
	go func() {
		defer output.Close()
		lines := bufio.NewReader(output)
		if line, err := lines.ReadString('\n'); err == nil {
			first <- strings.TrimSpace(line)
		}
		_, _ = io.Copy(log, lines)
	}()

	var url string
	select {
	case url = <-first:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for complaint := ""; ; {
		model, err := Connect(ctx, url, names)
		if err == nil {
			return model, nil
		}
		if err.Error() != complaint {
			complaint = err.Error()
			_, _ = fmt.Fprintln(log, "waiting for the model:", complaint)
		}
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
