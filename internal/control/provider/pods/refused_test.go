package pods

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"k8s.io/client-go/rest"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/provider"
	"larkspur/lab/virtual"
)

// fullQuota is an API server that has the owner and nothing else, and refuses to store a ConfigMap.
func fullQuota(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	switch {
	case r.Method == http.MethodPost:
		w.WriteHeader(http.StatusForbidden)
		_, _ = io.WriteString(w, `{"apiVersion": "v1", "kind": "Status", "status": "Failure", "reason": "Forbidden", "code": 403, "message": "exceeded quota"}`)
	case strings.HasSuffix(r.URL.Path, "/configmaps/shop"):
		_, _ = io.WriteString(w, `{"apiVersion": "v1", "kind": "ConfigMap", "metadata": {"name": "shop", "uid": "1"}}`)
	case strings.HasSuffix(r.URL.Path, "/configmaps"), strings.HasSuffix(r.URL.Path, "/pods"):
		_, _ = io.WriteString(w, `{"apiVersion": "v1", "kind": "List", "metadata": {"resourceVersion": "1"}, "items": []}`)
	default:
		w.WriteHeader(http.StatusNotFound)
	}
}

// oneRequest is a ledger.Keeper whose version has one open request, and no machines.
type oneRequest struct {
	ledger.Keeper
	request provider.Request
	cut     bool // a budget cut has put its machine out of the pool
}

func (k *oneRequest) Saved() ledger.Saved {
	return ledger.Saved{Requests: []provider.Request{k.request}, Counted: true}
}

func (k *oneRequest) Wants(provider.Request) bool         { return !k.cut }
func (*oneRequest) Spare() catalog.Money                  { return 0 }
func (*oneRequest) Cutting() bool                         { return false }
func (*oneRequest) TypeOf(provider.Request) *catalog.Type { return nil }
func (*oneRequest) Serving() []string                     { return nil }
func (*oneRequest) Confirm(done func(bool))               { done(true) }
func (*oneRequest) Wake()                                 {}

// unwatched starts no watches, which would run outside virtual time.
type unwatched struct{ *Provider }

func (unwatched) Watch(func(provider.Notice)) {}

// A cut is pending for as long as a request has no outcome, and a withdrawal needs a receipt too.
func TestARequestWhoseReceiptIsRefusedFreesItsMoney(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(fullQuota))
	defer server.Close()
	for name, c := range map[string]struct {
		termBegan   uint64
		cut         bool
		least, most time.Duration
	}{
		"sent by this leader":          {termBegan: 1, most: time.Second},
		"sent by the last, and cut":    {termBegan: 2, cut: true, least: listLag, most: listLag + 5*time.Second},
		"sent by the last, and wanted": {termBegan: 2, least: listLag, most: ledger.GiveUpAfter + 5*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			world := virtual.NewWorld(1)
			env := world.Start(node.Peer{Role: node.Controller, Name: "leader"})
			p, err := New(t.Context(), env, &rest.Config{Host: server.URL}, Options{Namespace: "default", Owner: "shop"})
			if err != nil {
				t.Fatal(err)
			}
			k := &oneRequest{cut: c.cut, request: provider.Request{
				Token: "first", Version: 2, InstanceTypes: []string{"small"}, MaxPrice: catalog.Dollar, Machines: []provider.Machine{{Name: "m"}},
			}}
			l := ledger.New(env, unwatched{p}, k, c.termBegan)
			node.Every(env, 250*time.Millisecond, l.Call)
			settled := world.RunUntil(c.most, func() bool {
				outcome, givenUp := l.Outcome(k.request)
				k.cut = k.cut || givenUp
				return outcome != nil
			})
			if !settled || world.Now() < c.least {
				t.Errorf("at %v, the request is settled: %v", world.Now(), settled)
			}
		})
	}
}
