package e2e

import (
	"errors"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestAHaltedWorkerStopsAtOnceAndExitsLater(t *testing.T) {
	u := newUser(t)
	u.start("certs", u.path("certs")).succeed()
	worker := exec.CommandContext(t.Context(), binary, "worker", "--rented", "--control-pipe", "--log-level=debug", "--credentials", u.path("certs"))
	var log output
	worker.Stderr = &log
	pipe, err := worker.StdinPipe()
	if err := errors.Join(err, worker.Start()); err != nil {
		t.Fatal(err)
	}
	exited := make(chan error, 1)
	go func() { exited <- worker.Wait() }()
	if _, err := io.WriteString(pipe, `{"halt":true}`+"\n"); err != nil {
		t.Fatal(err)
	}
	u.await("its loop to stop", func() bool { return strings.Contains(log.String(), "msg=stopped") })
	select {
	case err := <-exited:
		t.Fatalf("it exited with its pipe still open: %v", err)
	case <-time.After(200 * time.Millisecond):
	}
	if err := errors.Join(pipe.Close(), <-exited); err != nil {
		t.Error(err)
	}
}
