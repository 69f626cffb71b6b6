package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/telemetry"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/admin"
	"larkspur/lab/calm"
	"larkspur/lab/mockmodel"
)

func TestARealModelTakesOverFromSimulatedMachines(t *testing.T) {
	u := newUser(t)
	sound := mockmodel.Habits{Precision: wire.FP64}
	server, up := mockmodel.Start(t, sound), u.start("up", "testdata/mock.yaml", "--json")
	up.awaitText("credentials")
	var cluster struct {
		Credentials string
		Dispatchers []struct{ Addr string }
	}
	decode := func(text string, v any) {
		t.Helper()
		if err := json.Unmarshal([]byte(text), v); err != nil {
			t.Fatalf("%v: %s", err, text)
		}
	}
	decode(up.stdout.String(), &cluster)
	// ask returns the model that answered, or nothing.
	ask := func() string {
		var answer struct {
			Model   string
			Version string `json:"model_version"`
			Scores  []float64
		}
		query := u.start("query", "1", "2", "--features64=0.1,0,1e-300,0", "--deadline=2s", "--json")
		if query.exit() != 0 {
			return ""
		}
		decode(query.stdout.String(), &answer)
		if answer.Model == "m" && !slices.Equal(answer.Scores, []float64{0.1, 1e-300}) {
			t.Fatalf("the real model's scores came as %v", answer.Scores)
		}
		return answer.Model + "/" + answer.Version
	}
	rated := func() bool {
		var status struct {
			Rated float64 `json:"rated_qps"`
		}
		decode(u.start("status", "--json").succeed(), &status)
		return status.Rated > 0
	}
	u.await("a simulated answer", func() bool { return ask() == "two-tower/1" })
	u.start("worker", "--model", server.URL, "--model-version=june", "--catalog=testdata/mock-catalog.yaml",
		"--dispatchers", cluster.Dispatchers[0].Addr, "--credentials", cluster.Credentials)
	u.await("a real answer", func() bool { return ask() == "m/june" })

	server.Set(mockmodel.Habits{Precision: wire.FP64, Broken: http.StatusInternalServerError})
	u.await("a rating of 0", func() bool {
		if model := ask(); model != "" {
			t.Fatalf("while the only real server is broken, %s answered", model)
		}
		return !rated()
	})
	server.Set(sound)
	u.await("its return", func() bool { return rated() && ask() == "m/june" })
}

func TestARealModelThatTurnsSlowStaysInTheRating(t *testing.T) {
	u := newUser(t)
	server, up := mockmodel.Start(t, mockmodel.Habits{}), u.start("up", "testdata/mock.yaml", "--no-cloud", "--json")
	up.awaitText("credentials")
	var cluster struct {
		Credentials string
		Dispatchers []struct{ Addr string }
	}
	if err := json.Unmarshal([]byte(up.stdout.String()), &cluster); err != nil {
		t.Fatal(err)
	}
	u.start("worker", "--model", server.URL, "--catalog=testdata/mock-catalog.yaml",
		"--dispatchers", cluster.Dispatchers[0].Addr, "--credentials", cluster.Credentials)
	ask := func() *command { return u.start("query", "1", "2", "--features=0.1,0,0.2,0", "--deadline=2s") }
	answered := func() bool { return ask().exit() == 0 }
	status := func() (s telemetry.Status) {
		if err := json.Unmarshal([]byte(u.start("status", "--json").succeed()), &s); err != nil {
			t.Fatal(err)
		}
		return s
	}
	well := calm.Begin()
	u.await("a rating", func() bool { return answered() && status().RatedQPS > 0 })
	for range 20 {
		answered() // so that it is known to have been well
	}
	before := status().RatedQPS
	isTimed := well.JudgesEach(t, "the fall of the rating, which stalls lower too", time.Second, benchSlack)
	slow := calm.Begin()
	server.Set(mockmodel.Habits{Delay: 60 * time.Millisecond})
	u.await("a lower rating", func() bool { return answered() && (!isTimed || status().RatedQPS < before/2) })
	// The alert that the pool serves nothing fires on a rating of 0, or on no machine serving.
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); {
		if query, c := calm.Begin(), ask(); !c.wasRefusedInAStall(query) {
			c.succeed()
		}
		// A stall adds to the model's time, and may take it past the deadline.
		if s := status(); (s.RatedQPS == 0 || s.Types[0].Serving != 1) && slow.JudgesEach(t, "the slow model's rating", time.Second, 500*time.Millisecond) {
			t.Fatalf("rated at %v, with %+v", s.RatedQPS, s.Types)
		}
	}
}

// A worker that left at once would look like a lost machine, and a fatal query would be retried until no server was left.
func TestAWorkerAnswersItsBatchesBeforeItEndsWithItsServer(t *testing.T) {
	u := newUser(t)
	server, up := mockmodel.Start(t, mockmodel.Habits{}), u.start("up", "testdata/mock.yaml", "--no-cloud", "--json")
	up.awaitText("credentials")
	var cluster admin.Target
	if err := json.Unmarshal([]byte(up.stdout.String()), &cluster); err != nil {
		t.Fatal(err)
	}
	catalog := u.write("catalog.yaml", fmt.Sprintf(`{name: mock, features: 2, types: [{name: cpu, usd_per_hour: 0.05, curve: [[1, 11], [1000, 31]],
start: [/bin/sh, -c, "echo %s; until [ -e %s ]; do sleep 0.02; done; exit 3"]}]}`, server.URL, u.path("end")))
	worker := u.start("worker", "--catalog", catalog,
		"--dispatchers", cluster.Dispatchers[0].Addr, "--credentials", cluster.Credentials)
	ask := func(first int) *command {
		return u.start("query", "1", fmt.Sprintf("--features=%d,0", first), "--deadline=5s")
	}
	u.await("an answer", func() bool { return ask(1).exit() == 0 })

	server.Set(mockmodel.Habits{OnFatal: mockmodel.HangUp, Dying: 500 * time.Millisecond, Struck: func() { u.write("end", "") }})
	if fatal := ask(mockmodel.Fatal); worker.exit() == 0 || !strings.Contains(worker.stderr.String(), "exit status 3") || !server.Crashed() {
		t.Errorf("the worker ended with status %d, and its server had crashed by then: %v; the query's status is %d", worker.exit(), server.Crashed(), fatal.exit())
	}
}
