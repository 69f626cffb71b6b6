package gateway_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// withTokens starts a cluster with the tenants web and ads, off loopback.
func withTokens(t *testing.T) (c *tiny.Cluster, creds *auth.Credentials, web, ads string) {
	dir, list := t.TempDir(), config.Tenants{{Name: config.DefaultTenant, Weight: 1}, {Name: "web", Weight: 1}, {Name: "ads", Weight: 1}}
	if err := auth.Generate(dir, "127.0.0.1"); err != nil {
		t.Fatal(err)
	}
	web, ads = auth.NewTenantToken(), auth.NewTenantToken()
	list[1].IssueSecretly(auth.Hash(web))
	list[2].IssueSecretly(auth.Hash(ads))
	creds, _ = auth.Load(dir, node.Client)
	return start(t, tiny.Options{Credentials: dir, Tenants: list}), creds, web, ads
}

func askAs(t *testing.T, c *http.Client, url, id, token string) int {
	code, _ := fetch(t, c, url+inferPath, body(id, 0), "Authorization", "Bearer "+token)
	return code
}

func https(config *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
}

func TestAProxySendsAsItsCallersTenantOrElseAsItsOwn(t *testing.T) {
	c, creds, web, ads := withTokens(t)
	rest, _ := c.AddProxyAs(creds.WithToken(web))
	proxy, direct, tls := "http://"+rest, "https://"+c.Dispatchers[1].HTTP, https(creds.ClientTLS(node.Dispatcher))
	tiny.Eventually(t, "the proxy is ready", func() bool { code, _ := fetchOnce(t, tls, proxy+"/v2/health/ready", ""); return code == 200 })
	for i, step := range []struct {
		url, token string
		want       int
	}{
		{proxy, "", 200}, {direct, web, 409}, {proxy, web, 409},
		{proxy, ads, 200}, {direct, ads, 409},
		{direct, creds.Token(), 200},
		{proxy, auth.NewTenantToken(), 401},
	} {
		if got := askAs(t, tls, step.url, "a", step.token); got != step.want {
			t.Errorf("step %d: got %d, want %d", i, got, step.want)
		}
	}
}

func TestWrongTokensLeaveAProxyRoomForGoodOnes(t *testing.T) {
	c, creds, web, _ := withTokens(t)
	rest, _ := c.AddProxyAs(creds)
	proxy := "http://" + rest
	tiny.Eventually(t, "the proxy is ready", func() bool { return pollAs(t, proxy, "", "") == 200 })
	for range 40 {
		askAs(t, http.DefaultClient, proxy, "", auth.NewTenantToken())
	}
	if code := askAs(t, http.DefaultClient, proxy, "a", web); code != 200 {
		t.Errorf("a good token got %d", code)
	}
}

func TestATenantCannotLearnItsSalt(t *testing.T) {
	c, creds, web, _ := withTokens(t)
	tls, keys := https(creds.ClientTLS(node.Dispatcher)), ""
	askAs(t, tls, "https://"+c.Dispatchers[0].HTTP, "a", web)
	for _, d := range c.Dispatchers {
		var all []config.Explanation
		_, text := fetch(t, tls, "https://"+d.HTTP+gateway.ExplainPath+"?id=a", "", "Authorization", "Bearer "+web)
		_ = json.Unmarshal([]byte(text), &all)
		for _, e := range all {
			keys = e.Key
		}
	}
	if keys != config.FormatKey(wire.Key("a")) {
		t.Errorf("it is shown the key %q", keys)
	}
	var one, other config.Tenant
	one.IssueSecretly("hash")
	other.IssueSecretly("hash")
	if one.Salt == other.Salt {
		t.Error("the salt follows from the token")
	}
}

func TestWatchesWithoutATokenShutOutNeitherQueriesNorProbes(t *testing.T) {
	long.Test(t)
	c, creds, web, _ := withTokens(t)
	connect := func() *grpc.ClientConn {
		conn, err := bubble.NewChannel(t, c.Dispatchers[0].GRPC, grpc.WithTransportCredentials(credentials.NewTLS(creds.ClientTLS(node.Dispatcher))))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	for range 4 {
		health := grpc_health_v1.NewHealthClient(connect())
		for range 1000 {
			if watch, err := health.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{}); err == nil {
				_, _ = watch.Recv()
			}
		}
	}
	if bytes := c.Dispatchers[0].Gateway.CallBytes(); bytes > 0 {
		t.Errorf("they take %d bytes of the room for callers", bytes)
	}
	service := pb.NewGRPCInferenceServiceClient(connect())
	if _, err := service.ServerReady(t.Context(), &pb.ServerReadyRequest{}); err != nil {
		t.Error("a probe:", err)
	}
	if _, err := service.ModelInfer(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+web), message("")); err != nil {
		t.Error("a query:", err)
	}
}

func TestACallerThatNeverReadsLeavesRoomForOthers(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const streams, each = 18, 1000
		_, d := beforeAPadder(t, 1000)
		conn, err := bubble.NewChannel(t, d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithInitialWindowSize(64<<10))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		for range streams {
			stream, _ := pb.NewGRPCInferenceServiceClient(conn).ModelStreamInfer(t.Context())
			for i := range each {
				_ = stream.Send(message(""))
				if i%20 == 0 {
					time.Sleep(time.Millisecond) // a burst of all would be a flood as well
				}
			}
		}
		tiny.Eventually(t, "its answers wait", func() bool { open, _ := d.Gateway.Load(); return open >= gateway.MaxOpen/2 })
		for range 10 {
			time.Sleep(50 * time.Millisecond)
			expect(t, d, inferPath, body("", 0), 200, "scores")
		}
	})
}

func TestACompressedMessageThatIsRefusedKeepsItsID(t *testing.T) {
	_, d := beforeAPadder(t, 12)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, _ := dialGRPC(t, d, insecure.NewCredentials()).ModelStreamInfer(ctx, grpc.UseCompressor("gzip"))
	defer d.Gateway.Fill()()
	for i := range 2 {
		r := message(fmt.Sprint(i))
		r.RawInputContents = [][]byte{make([]byte, i<<20)}
		_ = stream.Send(r)
		if got, err := stream.Recv(); err != nil || !strings.HasPrefix(got.GetErrorMessage(), "unavailable") || got.GetInferResponse().GetId() != r.GetId() {
			t.Errorf("got %v, %v", got, err)
		}
	}
}

// Room runs out as a message arrives, as it is inflated, or as it is decoded.
func TestCompressedMessagesKeepTheirIDsWhereverRoomRunsOut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const queries, products = 20, 10_000
		_, d := beforeAPadder(t, 12)
		stream, _ := dialGRPC(t, d, insecure.NewCredentials()).ModelStreamInfer(t.Context(), grpc.UseCompressor("gzip"))
		random := make([]uint64, products)
		for k := range random {
			random[k] = wire.Key(fmt.Sprint(k))
		}
		for room := int64(1 << 10); room <= 512<<10; room += room / 2 {
			release, open, refused := d.Gateway.FillBut(room), map[string]bool{}, 0
			for i := range queries {
				r := message(fmt.Sprint(room, "-", i))
				r.Inputs[1].Datatype, r.Inputs[1].Shape, r.Inputs[1].Contents = "UINT64", []int64{products}, &pb.InferTensorContents{Uint64Contents: make([]uint64, products)}
				if i%2 == 1 { // every other message barely shrinks
					r.Inputs[1].Contents.Uint64Contents = random
				}
				open[r.GetId()] = true
				_ = stream.Send(r)
			}
			for range queries {
				got, err := stream.Recv()
				if id := got.GetInferResponse().GetId(); err != nil || !open[id] {
					t.Fatalf("with room for %d bytes: got %.200v, %v", room, got, err)
				}
				delete(open, got.GetInferResponse().GetId())
				if strings.HasPrefix(got.GetErrorMessage(), "unavailable") {
					refused++
				}
			}
			release()
			if refused == 0 && room < 8*products {
				t.Errorf("with room for %d bytes, nothing was refused", room)
			}
		}
	})
}

func TestAProxyWhoseOwnTokenIsRefusedSaysSoAndServesOtherTenants(t *testing.T) {
	c, creds, web, _ := withTokens(t)
	rest, _ := c.AddProxyAs(creds.WithToken(auth.NewTenantToken()))
	proxy := "http://" + rest
	tiny.Eventually(t, "a caller without a token is told why", func() bool { return pollAs(t, proxy, "", "") == 401 })
	if code, _ := fetch(t, http.DefaultClient, proxy+"/v2/health/ready", ""); code != 503 {
		t.Errorf("with no good token, its probe got %d", code)
	}
	tiny.Eventually(t, "a caller with a good token is served", func() bool { return pollAs(t, proxy, "", web) == 200 })
	if code, text := fetch(t, http.DefaultClient, proxy+"/v2/models/two-tower/versions/1/infer", body("", 0), "Authorization", "Bearer "+web); code != 200 {
		t.Errorf("a query that names its model got %d %s", code, text)
	}
	tiny.Eventually(t, "it is ready", func() bool {
		code, _ := fetchOnce(t, http.DefaultClient, proxy+"/v2/health/ready", "")
		return code == 200
	})
}
