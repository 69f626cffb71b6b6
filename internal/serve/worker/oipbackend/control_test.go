package oipbackend_test

import (
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"larkspur/client"
	"larkspur/internal/serve/oip"
)

func TestServersThatScoreOnlyFromTheirCacheMakeNoQueryInvalid(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var cache sync.Map // of rows, which all the servers share
		var sick atomic.Bool
		s := scaled(1)
		s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
			if r.Method != http.MethodPost {
				return false
			}
			for _, row := range firsts(inputs) {
				if _, cached := cache.Load(row); row == -7 || (sick.Load() && !cached) {
					http.Error(w, "unknown product", http.StatusBadRequest)
					return true
				}
				cache.Store(row, true)
			}
			return false
		}
		f := newFront(t, serve(t, s).url, serve(t, s).url, serve(t, s).url).await(features(100, 4))
		if _, err := f.own(features(-7, 1)); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("while the servers are well, a bad query got %v", err)
		}
		sick.Store(true)
		for i := range 5 {
			if _, err := f.own(features(float32(200+i), 1)); err == nil || errors.Is(err, client.ErrInvalid) {
				t.Errorf("a good query that no cache has got %v", err)
			}
		}
	})
}
