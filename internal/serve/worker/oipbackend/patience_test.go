package oipbackend

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larkspur/internal/base/catalog"
)

func TestPatienceEndsOnTimeOnAHostThatRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait = 2100 * time.Millisecond
		began := time.Now()
		ctx, cancel := withPatience(t.Context(), wait)
		defer cancel()
		<-ctx.Done()
		if took := time.Since(began); took != wait || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			t.Errorf("it ended after %v, with %v", took, context.Cause(ctx))
		}
	})
}

func TestAPauseOfTheWholeMachineFailsNoBatch(t *testing.T) {
	t.Parallel()
	if os.Getenv("PAUSED_MACHINE") == "" { // only a process of its own can be paused
		machine := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		machine.Env = append(os.Environ(), "PAUSED_MACHINE=1")
		if output, err := machine.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	var armed atomic.Bool
	s := new(server)
	listener := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if armed.Swap(false) {
			_ = exec.Command("sh", "-c", `kill -STOP "$0"; sleep 2.5; kill -CONT "$0"; sleep 0.1`, strconv.Itoa(os.Getpid())).Run()
		}
		s.ServeHTTP(w, r)
	}))
	defer listener.Close()
	model, err := Connect(t.Context(), listener.URL+"/v2/models/m", Names{})
	if err != nil {
		t.Fatal(err)
	}
	profile := &catalog.Type{Name: "box", Slots: 1, Curve: catalog.Curve{{Products: 10, Time: time.Millisecond}}}
	b, err := qualify(t.Context(), model, profile, &Trial{Features: []float64{0, 0}}, lineage{})
	if err != nil {
		t.Fatal(err)
	}
	b.calls = t.Context()
	armed.Store(true)
	if err := b.tryOnce(1, 0); err != nil {
		t.Error(err)
	}
}
