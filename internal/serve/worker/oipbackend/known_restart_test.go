package oipbackend_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

// Triton does that once the process of a Python model has died.
func TestKnownIssueAServerThatFailsEveryCallAndIsNeverReadyAgainIsRestarted(t *testing.T) {
	known.Issue(t, "only a failed trial counts towards a restart, and a model that isn't ready gets no trial")
	inVirtualTime(t, func(t *testing.T) {
		s := scaled(1)
		server := serve(t, s)
		command, starts := counted(t, server.url)
		var dead atomic.Bool
		s.before = func(w http.ResponseWriter, r *http.Request, _ []oip.Tensor) bool {
			status := map[string]int{"ready": http.StatusBadRequest, "infer": http.StatusInternalServerError}[path.Base(r.URL.Path)]
			fails := status != 0 && dead.Load() && starts() == 1
			if fails {
				http.Error(w, "the model's process has died", status)
			}
			return fails
		}
		server.Store(&s)
		model, err := oipbackend.StartServer(t.Context(), command, oipbackend.Names{}, io.Discard, func(err error) { t.Error(err) })
		if err != nil {
			t.Fatal(err)
		}
		f := newBriskFront(t)
		f.cluster.AddModel(model)
		f.await(features(1, 1))
		dead.Store(true)
		for i := range 90 {
			if _, err := f.once(features(float32(2+i), 1)); err == nil {
				return
			}
			time.Sleep(time.Second)
		}
		t.Errorf("no query has been answered for 90 s, and the server has had %d restarts", starts()-1)
	})
}

func TestKnownIssueAServerThatIsStoppedCanDeleteItsDownloads(t *testing.T) {
	known.Issue(t, "it gets SIGKILL, and no SIGTERM first")
	t.Parallel()
	dir := t.TempDir()
	lock, download := filepath.Join(dir, "lock"), filepath.Join(dir, "download")
	const script = `exec 3>"$1"; flock 3; : >"$2"; trap 'rm "$2"; exit' TERM; echo "$0"; sleep 600 3>&- & wait`
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	model, err := oipbackend.StartServer(ctx, []string{"/bin/sh", "-c", script, serve(t, scaled(1)).url, lock, download}, oipbackend.Names{}, io.Discard, func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	model.Close()
	stop()
	tiny.Eventually(t, "the server has ended", func() bool { return !locked(t, lock) })
	if _, err := os.Stat(download); err == nil {
		t.Error("its download is still on the disk")
	}
}
