package oipbackend_test

import (
	"testing"

	"larkspur/lab/mocktriton"
)

func TestVersionsAreLoadedSweptAndUnloadedOnKServeAndMLServer(t *testing.T) {
	t.Parallel()
	for _, dialect := range []mocktriton.Dialect{mocktriton.KServe, mocktriton.MLServer} {
		for _, scheme := range []string{"http", "grpc"} {
			runInVirtualTime(t, string(dialect)+" "+scheme, func(t *testing.T) {
				b := newSharedBox(t, scheme, apart, mocktriton.Options{Dialect: dialect})
				b.must(b.Load("c-1", "")) // by an earlier worker
				b.put("a", 2, mocktriton.Weights{})
				b.put("b", 1, mocktriton.Weights{Fault: mocktriton.FailsToLoad})
				b.order("a/1", "b/1")
				b.awaitAnswers("a/1")
				if f := b.awaitFailure("b/1", "damaged"); f.Absent {
					t.Error("a load that failed was taken for one that the server doesn't make")
				}
				b.order("a/2")
				b.awaitAnswers("a/2")
				b.awaitModels("a-2")
			})
		}
	}
}

func TestAKServeThatLoadsNothingServesWhatItHas(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "grpc", apart, mocktriton.Options{Dialect: mocktriton.KServe, Fixed: true})
		b.must(b.Load("b-1", ""))
		b.order("a/1", "b/1")
		b.awaitAnswers("b/1")
		if f := b.awaitFailure("a/1", "doesn't have it"); !f.Absent {
			t.Errorf("the failure is %#v", f)
		}
	})
}

// MLServer can't unload one version of a model. It drops those whose folders have gone at the model's next load.
func TestNumberedVersionsServeOnMLServerAndGoWithTheirModel(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", numbered, mocktriton.Options{Dialect: mocktriton.MLServer})
		b.order("a/1")
		b.awaitAnswers("a/1")
		stop := b.keepAsking("a/1")
		b.put("a", 2, mocktriton.Weights{})
		b.order("a/1", "a/2")
		b.awaitAnswers("a/2")
		if unanswered := stop(); unanswered > 0 {
			t.Errorf("%d queries got no answer", unanswered)
		}
		b.order()
		b.awaitModels()
	})
}
