package oipbackend_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/oip"
	"larkspur/lab/tiny"
)

func TestAWorkerWhoseServerFailsIsReportedAsLost(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var down, lost atomic.Bool
		s := scaled(1)
		s.before = func(http.ResponseWriter, *http.Request, []oip.Tensor) bool {
			if down.Load() {
				panic(http.ErrAbortHandler)
			}
			return false
		}
		newFrontOf(t, tiny.Options{Summarized: func(s *config.Summary) {
			for _, m := range s.Machines {
				lost.Store(m.Lost)
			}
		}}, serve(t, s).url).await(features(1, 1))
		down.Store(true)
		tiny.Eventually(t, "it is reported", lost.Load)
	})
}
