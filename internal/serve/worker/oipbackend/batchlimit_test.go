package oipbackend_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"larkspur/client"
	"larkspur/internal/serve/oip"
	"larkspur/lab/tiny"
)

func TestAWorkerTakesALowerLimitOnBatchesAndBlamesNoQuery(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var limit atomic.Int64
		limit.Store(512)
		s := scaled(1)
		s.before = func(w http.ResponseWriter, r *http.Request, in []oip.Tensor) bool {
			switch {
			case r.URL.Path == "/v2":
				_, _ = fmt.Fprint(w, `{"extensions": ["model_configuration"]}`)
			case strings.HasSuffix(r.URL.Path, "/config"):
				_, _ = fmt.Fprintf(w, `{"backend": "onnxruntime", "max_batch_size": %d}`, limit.Load())
			case r.Method == http.MethodPost && int64(in[0].Rows()) > limit.Load():
				w.WriteHeader(http.StatusBadRequest)
			default:
				return false
			}
			return true
		}
		f, x := newFront(t, serve(t, s).url+"?per_row=*", serve(t, s).url+"?per_row=*").await(features(1, 1)), features(1, 100)
		limit.Store(8)
		tiny.Eventually(t, "the query is scored", func() bool {
			got, err := f.own(x)
			if errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrModel) {
				t.Fatal(err)
			} else if err == nil {
				f.expect("the answer", s.model([]oip.Tensor{x}), got, err)
			}
			return err == nil
		})
	})
}
