package oipbackend_test

import (
	"slices"
	"testing"

	"larkspur/lab/mocktriton"
	"larkspur/lab/tiny"
)

// ensemble makes a model on the server an ensemble of some steps, which it writes unless they are the cluster's.
func (b *sharedBox) ensemble(name string, steps ...string) {
	e := new(mocktriton.Ensemble)
	for _, step := range steps {
		e.Steps = append(e.Steps, mocktriton.Step{Model: step})
		if len(step) > len("a-1") {
			b.must(b.Repository.Put(step, 1, mocktriton.Weights{}))
		}
	}
	b.configure(name, mocktriton.Config{Ensemble: e})
}

// awaitModels waits until just these models take memory on the server.
func (b *sharedBox) awaitModels(names ...string) {
	b.Helper()
	tiny.Eventually(b, "the server has only the models that are needed", func() bool {
		return slices.EqualFunc(b.Index(), names, func(e mocktriton.Entry, name string) bool { return e.Name == name })
	})
}

func TestAnEnsemblesStepsAreUnloadedWithTheLastThatNeedsThem(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"http", "grpc"} {
		runInVirtualTime(t, scheme, func(t *testing.T) {
			b := newSharedBox(t, scheme, apart, mocktriton.Options{})
			b.ensemble("a-1", "inner", "tokenizer", "theirs")
			b.ensemble("inner", "network")
			b.ensemble("b-1", "tokenizer")
			b.must(b.Load("theirs", ""))
			b.order("a/1", "b/1")
			b.awaitAnswers("a/1", "b/1")
			b.order("b/1")
			b.awaitModels("b-1", "theirs", "tokenizer")
			b.order()
			b.awaitModels("theirs")
		})
	}
}

func TestAVersionThatIsAStepStaysWhileItsEnsembleDoes(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", apart, mocktriton.Options{})
		b.ensemble("a-1", "b-1")
		b.put("b", 2, mocktriton.Weights{})
		b.order("b/1", "a/1")
		b.awaitAnswers("a/1", "b/1")
		stop := b.keepAsking("a/1")
		b.order("a/1", "b/2") // the unload comes first
		b.awaitAnswers("b/2")
		if unanswered := stop(); unanswered > 0 || b.Downloads("a-1") > 1 {
			t.Errorf("%d queries got no answer, and the ensemble was loaded %d times", unanswered, b.Downloads("a-1"))
		}
		b.order("b/2")
		b.awaitModels("b-2")
	})
}

func TestAVersionThatCameAsAStepOutlastsItsEnsemble(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", apart, mocktriton.Options{})
		b.ensemble("a-1", "b-1", "network")
		b.order("a/1", "b/1")
		b.awaitAnswers("a/1", "b/1")
		b.order("b/1")
		b.awaitModels("b-1")
		if b.Downloads("b-1") > 1 {
			t.Error("it was unloaded, and loaded again")
		}
	})
}

func TestANumberedStepIsNotRenewedUnderItsEnsemble(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", numbered, mocktriton.Options{})
		b.ensemble("a", "b")
		b.order("a/1", "b/1")
		b.awaitAnswers("a/1", "b/1")
		b.put("b", 2, mocktriton.Weights{})
		b.order("a/1", "b/1", "b/2")
		b.awaitFailure("b/2", "the ensemble a has the model as a step")
		b.awaitModels("a", "b")
	})
}
