package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"larkspur/client"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/admin"
	pb "larkspur/internal/serve/oip/inference"
)

func decoded[T any](u user, args ...string) (v T) {
	u.Helper()
	if err := json.Unmarshal([]byte(u.start(append(args, "--json")...).succeed()), &v); err != nil {
		u.Fatal(err)
	}
	return v
}

// postAs sends a query by REST, and returns the status.
func postAs(u user, addr, token, id string) int {
	u.Helper()
	body := fmt.Sprintf(`{"id": %q, "parameters": {"timeout": 5000000}, "inputs": [{"name": "shopper", "datatype": "INT64", "shape": [1], "data": [1]},
		{"name": "products", "datatype": "INT64", "shape": [1], "data": [2]}]}`, id)
	r, _ := http.NewRequest(http.MethodPost, "http://"+addr+"/v2/models/ranker/infer", strings.NewReader(body))
	r.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		u.Fatal(err)
	}
	_, _ = io.Copy(io.Discard, response.Body)
	_ = response.Body.Close()
	return response.StatusCode
}

func TestTenantsAreAddedKeptApartAndRevoked(t *testing.T) {
	u := newUser(t)
	up := u.start("up", "testdata/calm.yaml", "--dir", u.path("cluster"))
	up.awaitText("curl")
	web, partner := decoded[admin.Result](u, "tenant", "add", "web", "--weight=3").Token, decoded[admin.Result](u, "tenant", "add", "partner").Token
	d := decoded[telemetry.Status](u, "status").Dispatchers[0]
	becomes := func(token string, want int) {
		t.Helper()
		u.await(fmt.Sprint("status ", want), func() bool { return postAs(u, d.HTTP, token, "") == want })
	}
	becomes(partner, http.StatusOK)

	// One ID is answered once for each tenant, whichever protocol brings it.
	expect := func(what, token, id string, want int) bool {
		return u.expectStatus(what, want, func() int { return postAs(u, d.HTTP, token, id) })
	}
	for i, token := range []string{web, partner, "", web} {
		u.need(expect(fmt.Sprint("use ", i+1, " of an ID"), token, "same", []int{200, 200, 200, 409}[i]))
	}
	u.start("explain", "same", "--tenant=partner").succeed()
	var ca []byte
	_ = filepath.WalkDir(u.home, func(path string, _ fs.DirEntry, _ error) error {
		text, _ := os.ReadFile(path) // sockets and folders have none
		if filepath.Base(path) == "ca.crt" {
			ca = text
		}
		if strings.Contains(string(text), partner) {
			t.Errorf("%s holds a tenant's token", path)
		}
		return nil
	})
	to := client.Config{Addrs: []string{d.Addr}, CA: ca, Token: partner, Deadline: 5 * time.Second}
	native, err := client.Dial(t.Context(), to)
	if err != nil {
		t.Fatal(err)
	}
	defer native.Close()
	u.need(u.expectError("the Go client's ID", nil, u.scoreID(native, "native")))
	expect("that ID by REST", partner, "native", http.StatusConflict)
	expect("that ID for another tenant", web, "native", http.StatusOK)

	conn, err := grpc.NewClient(d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	stream, err := pb.NewGRPCInferenceServiceClient(conn).ModelStreamInfer(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+partner))
	if err != nil {
		t.Fatal(err)
	}
	exchange := func() error {
		_ = stream.Send(&pb.ModelInferRequest{ModelName: "ranker"}) // Recv has the error
		_, err := stream.Recv()
		return err
	}
	if err := exchange(); err != nil {
		t.Fatal(err)
	}

	u.start("tenant", "revoke", "partner").succeed()
	becomes(partner, http.StatusUnauthorized)
	if err := exchange(); status.Code(err) != codes.Unauthenticated {
		t.Errorf("a revoked tenant's open stream gave %v", err)
	}
	u.await("the end of a revoked tenant's open connections", func() bool { return u.scoreID(native, "")() != nil })

	renewed := decoded[admin.Result](u, "tenant", "token", "web").Token
	becomes(web, http.StatusUnauthorized)
	u.start("tenant", "revoke", "default").succeed()
	becomes("", http.StatusUnauthorized)
	u.await("web's load and bill", func() bool {
		ok := postAs(u, d.HTTP, renewed, "") == http.StatusOK
		list := decoded[[]telemetry.Tenant](u, "tenant", "list")
		return ok && len(list) == 2 && list[0].State == "revoked" && list[1].Share == 1 && list[1].OfferedQPS > 0 && list[1].BillShare == 1
	})
	for args, want := range map[string]string{
		"add web": "exists already", "weight nobody 1": "no tenant", "add a/b": "a tenant's name", "add x --weight=-1": "a tenant's weight",
	} {
		if c := u.start(strings.Fields("tenant " + args)...); c.exit() == 0 || !strings.Contains(c.stderr.String(), want) {
			t.Errorf("tenant %s said %q", args, &c.stderr)
		}
	}
}
