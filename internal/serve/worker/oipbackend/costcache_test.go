package oipbackend

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"larkspur/lab/mockmodel"
)

func TestAVersionIsTimedWithRequestsThatNoCacheHolds(t *testing.T) {
	target, err := url.Parse(mockmodel.Start(t, mockmodel.Habits{Named: true}).URL)
	if err != nil {
		t.Fatal(err)
	}
	var seen sync.Map
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
	front := mockmodel.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); len(body) > 0 {
			if _, again := seen.LoadOrStore(string(body), true); again {
				t.Errorf("it sent %s again", body)
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		proxy.ServeHTTP(w, r)
	}))
	model, err := Connect(t.Context(), front.URL+target.Path, Names{})
	if err != nil {
		t.Fatal(err)
	}
	defer model.Close()
	b := &backend{model: model, trial: &Trial{Features: make([]float64, mockmodel.Features)}, slots: newSlots(1)}
	for _, products := range []int{1, 4, 4} {
		if p, err := b.time(t.Context(), products); err != nil || p.Products != products {
			t.Errorf("it timed %+v: %v", p, err)
		}
	}
}
