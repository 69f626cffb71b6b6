package e2e

import (
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"larkspur/internal/base/health"
	"larkspur/internal/serve/oip/inference"
	"larkspur/lab/calm"
	"larkspur/lab/mockmodel"
)

// probe reports whether a probe without TLS or a token gets a yes.
func probe(addr, path string) bool {
	response, err := http.Get("http://" + addr + path)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// pod is a role with a health port.
type pod struct {
	*command
	health string
}

func (u user) startPod(args ...string) pod {
	addr := freeAddr(u.T)
	p := pod{u.start(append(args, "--health", addr)...), addr}
	u.await(args[0]+" to be live", func() bool { return probe(addr, health.LivePath) })
	return p
}

func (p pod) ready() bool { return probe(p.health, health.ReadyPath) }

// The roles start in the worst order. Each is live at once, says what it waits for, and turns ready once it has that.
func TestRolesWaitForEachOtherAsPodsMust(t *testing.T) {
	u := newUser(t)
	u.start("certs").succeed()
	peer, listen, registrar, modelAddr := freeAddr(t), freeAddr(t), freeAddr(t), freeAddr(t)
	model, err := url.Parse(mockmodel.Start(t, mockmodel.Habits{}).URL)
	if err != nil {
		t.Fatal(err)
	}
	startController := func(until time.Duration) pod {
		return u.startPod("controller", "--controllers", peer, "--index=0", "--dir", u.path("log"), "--settings=testdata/mock.yaml",
			"--registrars", registrar, "--new-cluster-until", time.Now().Add(until).Format(time.RFC3339))
	}
	worker := u.startPod("worker", "--model", "http://"+modelAddr+model.Path, "--catalog=testdata/mock-catalog.yaml", "--dispatchers", listen)
	dispatcher := u.startPod("dispatcher", "--controllers", peer, "--listen", listen, "--http=127.0.0.1:0")
	late := startController(-time.Minute)
	worker.awaitText("waiting for the model's server")
	dispatcher.awaitText("has sent a configuration")
	late.awaitText("every controller's disk is empty")
	if worker.ready() || dispatcher.ready() || late.ready() {
		t.Fatal("a role is ready before the cluster exists")
	}
	late.signal(syscall.SIGTERM)
	late.exit()

	u.await("the controller to be ready", startController(time.Hour).ready)
	dispatcher.awaitText("can't connect to a peer")
	u.await("the registrar to be ready", u.startPod("registrar", "--listen", registrar).ready)
	front, err := net.Listen("tcp", modelAddr)
	if err != nil {
		t.Fatal(err)
	}
	defer front.Close()
	go func() {
		_ = http.Serve(front, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: model.Host}))
	}()
	u.await("the worker to be ready", worker.ready)
	u.await("the dispatcher to be ready", dispatcher.ready)

	stopping := calm.Begin()
	dispatcher.signal(syscall.SIGTERM)
	u.await("the dispatcher to turn not ready", func() bool { return !dispatcher.ready() })
	time.Sleep(2 * time.Second)
	if !probe(dispatcher.health, health.LivePath) && stopping.Judges(t, "the time that probes get to notice a stop", 500*time.Millisecond) {
		t.Error("the dispatcher gave its probes no time to notice its stop")
	}
}

func TestAWildcardIsNeverAdvertised(t *testing.T) {
	u := newUser(t)
	u.start("certs").succeed()
	d := u.start("dispatcher", "--controllers", freeAddr(t), "--listen=0.0.0.0:0", "--http=:0", "--grpc=[::]:0")
	for _, key := range []string{"addr", "http", "grpc"} {
		if host, _, _ := net.SplitHostPort(d.addr(key)); net.ParseIP(host) == nil || net.ParseIP(host).IsUnspecified() {
			t.Errorf("%s is advertised as %s", key, d.addr(key))
		}
	}
	refused := u.start("dispatcher", "--controllers", freeAddr(t), "--listen=127.0.0.1:0", "--advertise=0.0.0.0")
	if !t.Failed() && (refused.exit() == 0 || !strings.Contains(refused.stderr.String(), "can't dial")) {
		t.Errorf("--advertise=0.0.0.0 gave %s", &refused.stderr)
	}
}

func TestANodeTakesItsNameFromItsCertificate(t *testing.T) {
	u := newUser(t)
	u.start("certs", u.path("certs")).succeed()
	own := u.path("certs/nodes/dispatcher/east-1")
	if out := u.start("certs", u.path("certs"), "--node=dispatcher/east-1").succeed(); !strings.Contains(out, own) {
		t.Errorf("certs said %s", out)
	}
	args := []string{"dispatcher", "--controllers", freeAddr(t), "--listen", freeAddr(t), "--credentials", own}
	if c := u.start(append(args, "--name=west-1")...); c.exit() == 0 || !strings.Contains(c.stderr.String(), `only for the node "east-1"`) {
		t.Errorf("under another name, it said %s", &c.stderr)
	}
	u.startPod(args...).awaitText("node=east-1")
	for _, bad := range []string{"dispatcher/../x", "dispatcher/..", "dispatcher", "operator/x"} {
		if u.start("certs", u.path("certs"), "--node", bad).exit() == 0 {
			t.Errorf("--node %s was taken", bad)
		}
	}
}

func TestAPortWithTLSAnswersOnlyProbesWithout(t *testing.T) {
	u := newUser(t)
	u.start("certs").succeed()
	d := u.start("dispatcher", "--controllers", freeAddr(t), "--listen=127.0.0.1:0", "--http=0.0.0.0:0", "--grpc=0.0.0.0:0", "--advertise=127.0.0.1")
	if !probe(d.addr("http"), health.LivePath) || probe(d.addr("http"), health.ReadyPath) || probe(d.addr("http"), "/v2") {
		t.Error("by REST, it must be live, not ready, and silent on all else")
	}
	conn, err := grpc.NewClient(d.addr("grpc"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	answer, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	if answer.GetStatus() != grpc_health_v1.HealthCheckResponse_NOT_SERVING {
		t.Errorf("a gRPC probe got %v, %v", answer, err)
	}
	_, err = inference.NewGRPCInferenceServiceClient(conn).ModelInfer(t.Context(), &inference.ModelInferRequest{})
	if status.Code(err) != codes.Unimplemented {
		t.Errorf("a query on the probe's connection got %v", err)
	}
}
