package health_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/health"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/long"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type rig struct {
	*testing.T
	loop    *netloop.Loop
	monitor health.Monitor
	addr    string
	ready   atomic.Bool
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	dir := t.TempDir()
	if err := auth.Generate(dir); err != nil {
		t.Fatal(err)
	}
	r := &rig{T: t, loop: must(netloop.New(netloop.Options{}))}
	server := health.NewServer(&r.monitor, must(auth.Load(dir, node.Worker)))
	t.Cleanup(server.Close)
	r.addr = must(server.Listen("127.0.0.1:0"))
	r.expect(false, false)
	r.monitor.Follow(r.loop, health.Role{Obstacle: func() string { return map[bool]string{false: "a secret"}[r.ready.Load()] }})
	go func() { _ = r.loop.Run(t.Context()) }()
	return r
}

func (r *rig) get(path string) (int, string) {
	response, err := http.Get("http://" + r.addr + path)
	if err != nil {
		r.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// says asks by both protocols, and reports whether both give the wanted answer.
func (r *rig) says(path, service string, want bool) bool {
	code, body := r.get(path)
	if body != "" {
		r.Errorf("%s gives away %q", path, body)
	}
	conn := must(grpc.NewClient(r.addr, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	answer := must(grpc_health_v1.NewHealthClient(conn).Check(r.Context(), &grpc_health_v1.HealthCheckRequest{Service: service}))
	return (code == http.StatusOK) == want && (answer.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING) == want
}

func (r *rig) expect(live, ready bool) {
	r.Helper()
	for limit := time.Now().Add(20 * time.Second); !r.says(health.LivePath, "liveness", live) || !r.says(health.ReadyPath, "", ready); {
		if time.Now().After(limit) {
			r.Fatalf("it never said live %v and ready %v", live, ready)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func TestProbesFollowTheRole(t *testing.T) {
	r := newRig(t)
	r.expect(true, false)
	r.ready.Store(true)
	r.expect(true, true)
	r.monitor.Stopping()
	r.expect(true, false)
}

func TestAStuckLoopIsNeitherLiveNorReady(t *testing.T) {
	long.Test(t)
	r, release := newRig(t), make(chan struct{})
	r.ready.Store(true)
	r.expect(true, true)
	r.loop.Post(func() { <-release })
	r.expect(false, false)
	close(release)
	r.expect(true, true)
}

func TestThePortGivesOnlyTheCertificatesDates(t *testing.T) {
	r := newRig(t)
	for _, path := range []string{"/", "/debug/pprof/", "/v2", "/v1/status"} {
		if code, _ := r.get(path); code != http.StatusNotFound {
			t.Errorf("%s: %d", path, code)
		}
	}
	_, metrics := r.get("/metrics")
	if strings.Count(metrics, "# TYPE") != 2 || strings.Count(metrics, "# TYPE larkspur_certificate_") != 2 {
		t.Error(metrics)
	}
}

func closedWithin(conn net.Conn, limit time.Duration) bool {
	_ = conn.SetReadDeadline(time.Now().Add(limit))
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestIdleConnectionsMakeWayForAProbe(t *testing.T) {
	r := newRig(t)
	var idle []net.Conn
	for range 500 {
		idle = append(idle, must(net.Dial("tcp", r.addr)))
		defer idle[len(idle)-1].Close()
	}
	r.expect(true, false)
	if !closedWithin(idle[0], time.Second) {
		t.Error("the oldest connection kept its place")
	}
}

func TestAnEndlessRequestIsCutOff(t *testing.T) {
	conn := must(net.Dial("tcp", newRig(t).addr))
	defer conn.Close()
	_, _ = io.WriteString(conn, "GET /"+strings.Repeat("a", 20<<10))
	if !closedWithin(conn, 3*time.Second) {
		t.Error("it is still being read")
	}
}
