package oipbackend

import (
	"net/http/httptest"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/lab/virtual"
)

func TestABatchsWaitBehindAVerdictIsNoPartOfItsTime(t *testing.T) {
	listener := httptest.NewServer(&server{})
	defer listener.Close()
	model, err := Connect(t.Context(), listener.URL+"/v2/models/m", Names{})
	if err != nil {
		t.Fatal(err)
	}
	profile := &catalog.Type{Name: "box", Slots: 2, Curve: catalog.Curve{{Products: 10, Time: time.Millisecond}}}
	b, err := qualify(t.Context(), model, profile, &Trial{Features: []float64{0, 0}}, lineage{})
	if err != nil {
		t.Fatal(err)
	}
	w, verdict := virtual.NewWorld(1), &seat{slots: b.slots}
	b.env, b.calls = w.Start(node.Peer{Role: node.Worker, Name: "m"}), t.Context()
	if err := verdict.alone(t.Context()); err != nil {
		t.Fatal(err)
	}
	began, waited := b.env.Now(), time.Duration(0)
	time.AfterFunc(time.Second, verdict.leave)
	b.Start(&worker.Job{Parts: []wire.Rows{wire.Trial(1)}, Products: 1, Done: func(j *worker.Job, _ time.Duration, failure error) {
		waited, err = j.Started-began, failure
	}})
	w.RunFor(time.Second)
	if err != nil || waited < time.Second/2 {
		t.Errorf("it counts as started after %v: %v", waited, err)
	}
}
