package oipbackend_test

import (
	"sync/atomic"
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/tiny"
)

func TestWorkersThatReadAModelDifferentlyHaveOtherDigests(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := scaled(1)
		s.outputs = append(s.outputs, declare("purchase", oip.Float32, -1))
		s.model = func(inputs []oip.Tensor) []oip.Tensor {
			purchase := scaled(2).model(inputs)[0]
			purchase.Name = "purchase"
			return append(scaled(1).model(inputs), purchase)
		}
		var digests atomic.Pointer[[]string]
		f := newFrontOf(t, tiny.Options{Summarized: func(s *config.Summary) {
			if len(s.Machines) == 2 {
				digests.Store(&[]string{s.Machines[0].Config.Digest, s.Machines[1].Config.Digest})
			}
		}})
		for _, output := range []string{"scores", "purchase"} {
			f.cluster.AddServerWith(serve(t, s).url, oipbackend.Names{Version: "1", Scores: output})
		}
		tiny.Eventually(t, "both have joined", func() bool { return digests.Load() != nil })
		if got := *digests.Load(); got[0] == got[1] {
			t.Errorf("both have the digest %q, and so answer as one version", got[0])
		}
	})
}

func TestAServerThatStopsNamingItsVersionAnswersAsUnknown(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		f, server := newFront(t), serve(t, scaled(1))
		f.cluster.AddServerAs(server.url, "")
		f.await(features(1, 1))
		server.Store(new(unnamed(2)))
		tiny.Eventually(t, "the new weights answer", func() bool {
			version, weight := f.namedWeight()
			if weight == 2 && version != "(unknown)" {
				t.Errorf("the new weights answer as %q", version)
			}
			return weight == 2
		})
	})
}
