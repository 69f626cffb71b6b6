package oipbackend_test

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/tiny"
)

// forking is a start command whose child holds a lock on a file for as long as it lives.
func forking(url, lock string) []string {
	return []string{"/bin/sh", "-c", `exec 3>"$1"; flock 3; sleep 600 & exec 3>&-; echo "$0"; wait`, url, lock}
}

func locked(t *testing.T, path string) bool {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil
}

func TestAStartCommandsChildrenEndWithItsWorker(t *testing.T) {
	if url := os.Getenv("TETHERED_URL"); url != "" { // this process stands for a worker that is killed
		if _, err := oipbackend.StartServer(t.Context(), forking(url, os.Getenv("TETHERED_LOCK")), oipbackend.Names{}, io.Discard, func(error) {}); err != nil {
			t.Fatal(err)
		}
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
	t.Parallel()
	url, lock := serve(t, scaled(1)).url, filepath.Join(t.TempDir(), "lock")
	ctx, stop := context.WithCancel(t.Context())
	model, err := oipbackend.StartServer(ctx, forking(url, lock), oipbackend.Names{}, io.Discard, func(error) {})
	if err != nil || !locked(t, lock) {
		t.Fatalf("the child isn't running: %v", err)
	}
	model.Close()
	stop()
	tiny.Eventually(t, "the child has ended with the server", func() bool { return !locked(t, lock) })

	killed := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	killed.Env = append(os.Environ(), "TETHERED_URL="+url, "TETHERED_LOCK="+lock)
	if err := killed.Run(); err == nil || killed.ProcessState.Exited() {
		t.Fatalf("the worker wasn't killed: %v", err)
	}
	tiny.Eventually(t, "the child has ended with the worker", func() bool { return !locked(t, lock) })
}
