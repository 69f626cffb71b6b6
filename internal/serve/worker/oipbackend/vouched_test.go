package oipbackend_test

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/mocktriton"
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

func TestNoBatchCountsThatWasScoredUnderAnEditThatWasPutBack(t *testing.T) { editAndPutBack(t, true) }

func editAndPutBack(t *testing.T, statistics bool) {
	inVirtualTime(t, func(t *testing.T) {
		var edits atomic.Bool
		b := &sharedBox{T: t}
		reload := func(c mocktriton.Config) {
			if err := errors.Join(b.Repository.Configure("a", c), b.Load("a", "")); err != nil {
				t.Error(err)
			}
		}
		b.startServer(mocktriton.Options{Statistics: statistics, Repository: mocktriton.Repository(t.TempDir()), Wrap: func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "/infer") && edits.Swap(false) {
					reload(mocktriton.Config{Bias: otherBias})
					defer reload(mocktriton.Config{})
				}
				next.ServeHTTP(w, r)
			})
		}})
		b.put("a", 1, mocktriton.Weights{})
		reload(mocktriton.Config{})
		f := newFront(t, "http://"+b.HTTP+"/v2/models/a").await(features(1, 1))
		version, score := f.namedWeight()
		edits.Store(true)
		if laterVersion, later := f.namedWeight(); laterVersion != version || later != score {
			t.Errorf("version %s scored %v, and then %v", version, score, later)
		}
	})
}
