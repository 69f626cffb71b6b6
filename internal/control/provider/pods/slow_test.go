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
	"larkspur/internal/base/netloop"
	"larkspur/internal/control/provider"
)

func TestASlowAPIServerStillSettlesALaunch(t *testing.T) {
	for _, delay := range []time.Duration{0, 800 * time.Millisecond} {
		// It has the owner and no template, so a launch ends with a receipt for its refusal.
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(delay)
			w.Header().Set("Content-Type", "application/json")
			switch body, _ := io.ReadAll(r.Body); {
			case r.Method == http.MethodPost:
				_, _ = w.Write(body)
			case strings.HasSuffix(r.URL.Path, "/configmaps/shop"):
				_, _ = io.WriteString(w, `{"apiVersion": "v1", "kind": "ConfigMap", "metadata": {"name": "shop", "uid": "1"}}`)
			default:
				w.WriteHeader(http.StatusNotFound)
			}
		}))
		t.Cleanup(server.Close)
		loop, err := netloop.New(netloop.Options{})
		if err != nil {
			t.Fatal(err)
		}
		p, err := New(t.Context(), loop, &rest.Config{Host: server.URL}, Options{Namespace: "default", Owner: "shop"})
		if err != nil {
			t.Fatal(err)
		}
		request := provider.Request{Token: "first", InstanceTypes: []string{"small"}, MaxPrice: catalog.Dollar, Machines: []provider.Machine{{Name: "m"}}}
		patience := loop.Now() + time.Minute
		var repeat func(provider.Outcome, error)
		repeat = func(_ provider.Outcome, err error) {
			switch {
			case err == nil:
			case loop.Now() < patience:
				p.Launch(request, patience, repeat)
				return
			default:
				t.Errorf("at %v a call: %v", delay, err)
			}
			loop.Stop()
		}
		p.Launch(request, patience, repeat)
		if err := loop.Run(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}
