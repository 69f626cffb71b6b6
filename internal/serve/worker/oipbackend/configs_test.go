package oipbackend_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/lab/known"
	"larkspur/lab/mocktriton"
	"larkspur/lab/tiny"
)

// In these tests a query that is scored with the other configuration fails the test, in sharedBox.answers.
const otherBias = 0.5

var keepAll = mocktriton.Policy{All: new(struct{})}

func (b *sharedBox) configure(model string, c mocktriton.Config) {
	b.must(b.Repository.Configure(model, c))
}

// awaitFailed waits until a version has failed, whatever others have.
func (b *sharedBox) awaitFailed(id string) {
	b.Helper()
	tiny.Eventually(b, id+" fails", func() bool {
		return slices.ContainsFunc(b.report.Load().Failed, func(f wire.LoadFailure) bool { return f.String() == id })
	})
}

func TestANewVersionWithAnotherConfigurationIsRefusedWhereVersionsShareOne(t *testing.T) {
	t.Parallel()
	for name, policy := range map[string]mocktriton.Policy{"latest": {}, "all": keepAll} {
		runInVirtualTime(t, name, func(t *testing.T) {
			b := newSharedBox(t, "http", numbered, mocktriton.Options{})
			b.configure("a", mocktriton.Config{Policy: policy})
			b.order("a/1")
			b.awaitAnswers("a/1")
			b.keepAsking("a/1")
			b.keepAsking("a/2")
			b.put("a", 2, mocktriton.Weights{})
			b.configure("a", mocktriton.Config{Policy: policy, Bias: otherBias})
			for range 2 { // the second time, the model has been pinned since its file changed
				b.order("a/1", "a/2")
				b.awaitFailure("a/2", "{model}-{version}")
				b.awaitAnswers("a/1")
				b.order("a/1")
			}

			b.configure("a", mocktriton.Config{Policy: policy, Instances: 2})
			b.order("a/1", "a/2")
			b.awaitAnswers("a/2", "a/1")
		})
	}
}

// By gRPC nothing can give the old version its configuration back, so that copy is lost too.
func TestALoadByGRPCNeverLetsTheOldVersionAnswerWithTheNewConfiguration(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "grpc", numbered, mocktriton.Options{})
		b.configure("a", mocktriton.Config{Policy: keepAll})
		b.order("a/1")
		b.awaitAnswers("a/1")
		b.keepAsking("a/1")
		b.keepAsking("a/2")
		b.put("a", 2, mocktriton.Weights{})
		b.configure("a", mocktriton.Config{Policy: keepAll, Bias: otherBias})
		b.order("a/1", "a/2")
		b.awaitFailed("a/2")
		b.awaitFailed("a/1")

		b.configure("a", mocktriton.Config{Policy: keepAll})
		b.order()
		b.order("a/1", "a/2")
		b.awaitAnswers("a/1", "a/2")
	})
}

// A machine forgets a version that it is done with, so it is then like one that has just started.
func TestAMachineThatIsNewToAVersionRefusesAConfigurationThatHasChanged(t *testing.T) {
	t.Parallel()
	for _, c := range [][3]string{{"http", numbered, "a"}, {"grpc", numbered, "a"}, {"http", apart, "a-1"}, {"grpc", apart, "a-1"}} {
		runInVirtualTime(t, fmt.Sprint(c), func(t *testing.T) {
			b := newSharedBox(t, c[0], c[1], mocktriton.Options{})
			b.order("a/1")
			b.awaitAnswers("a/1")
			b.order("b/1")
			b.awaitAnswers("b/1")
			b.configure(c[2], mocktriton.Config{Bias: otherBias})
			b.keepAsking("a/1")
			b.order("a/1")
			b.awaitFailure("a/1", "first loaded with")
		})
	}
}

func TestARestartedServerGivesAVersionTheConfigurationThatItHad(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", numbered, mocktriton.Options{})
		b.order("a/1")
		b.awaitAnswers("a/1")
		b.configure("a", mocktriton.Config{Bias: otherBias})
		b.Close()
		b.startServer(b.Options)
		b.awaitAnswers("a/1")
	})
}

func TestAConfigurationThatChangesBehindTheWorkerIsUndone(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", numbered, mocktriton.Options{})
		b.order("a/1")
		b.awaitAnswers("a/1")
		b.configure("a", mocktriton.Config{Bias: otherBias})
		b.must(b.Load("a", ""))
		tiny.Eventually(t, "the server has the old configuration", func() bool { return b.Running("a") == mocktriton.Config{Backend: "mock"} })
		b.awaitAnswers("a/1")
	})
}

func TestNoBatchCountsThatWasScoredAfterAChangeBehindTheWorker(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"http", "grpc"} {
		runInVirtualTime(t, scheme, func(t *testing.T) {
			b := newSharedBox(t, scheme, apart, mocktriton.Options{})
			b.order("a/1")
			b.awaitAnswers("a/1")
			b.keepAsking("a/1")
			b.configure("a-1", mocktriton.Config{Bias: otherBias})
			b.must(b.Load("a-1", ""))
			b.awaitFailure("a/1", "first loaded with")
		})
	}
}

func TestAnEnsembleIsRefusedOnceAStepHasChanged(t *testing.T) {
	t.Parallel()
	changes := map[string]func(*sharedBox){
		"its configuration":  func(b *sharedBox) { b.configure("network", mocktriton.Config{Bias: otherBias}) },
		"its newest version": func(b *sharedBox) { b.must(b.Repository.Put("network", 2, mocktriton.Weights{})) },
	}
	for _, scheme := range []string{"http", "grpc"} {
		for name, change := range changes {
			runInVirtualTime(t, scheme+" "+name, func(t *testing.T) {
				b := newSharedBox(t, scheme, apart, mocktriton.Options{})
				b.ensemble("a-1", "inner")
				b.ensemble("inner", "network")
				for range 2 { // a load of the same files is no change
					b.order("a/1")
					b.awaitAnswers("a/1")
					b.order()
					b.awaitModels()
				}
				change(b)
				b.order("a/1")
				b.awaitFailure("a/1", "first loaded with")
			})
		}
	}
}

func TestKnownIssueAVersionKeepsItsSettingsOnAServerThatStatesNone(t *testing.T) {
	known.Issue(t, "KServe and MLServer have no call that shows a model's settings")
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", apart, mocktriton.Options{Dialect: mocktriton.KServe})
		b.order("a/1")
		b.awaitAnswers("a/1")
		b.order()
		b.awaitModels()
		b.configure("a-1", mocktriton.Config{Bias: otherBias})
		b.order("a/1")
		tiny.Eventually(t, "it fails, or answers as before", func() bool { return b.answers("a/1") || len(b.report.Load().Failed) > 0 })
	})
}

func TestTheFirstPinLoadsNoSecondCopyOfAVersion(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", numbered, mocktriton.Options{})
		b.order("a/1")
		b.awaitAnswers("a/1")
		b.put("a", 2, mocktriton.Weights{})
		b.order("a/1", "a/2")
		b.awaitAnswers("a/2", "a/1")
		if b.Peak() != 2 {
			t.Errorf("two versions took the memory of %d", b.Peak())
		}
	})
}

func TestAMachineOfOneVersionDeclaresItsConfigurationAgainWhenThatChanges(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := &sharedBox{T: t}
		b.startServer(mocktriton.Options{Repository: mocktriton.Repository(t.TempDir())})
		b.put("a", 1, mocktriton.Weights{})
		b.must(b.Load("a", ""))
		var declared atomic.Pointer[wire.SoleConfig]
		cluster := tiny.Start(t, tiny.Options{RealModel: true, Features: 2, Summarized: func(s *config.Summary) {
			for _, m := range s.Machines {
				declared.Store(&m.Config)
			}
		}})
		cluster.AddServer("http://" + b.HTTP + "/v2/models/a")
		tiny.Eventually(t, "it has joined", func() bool { return declared.Load() != nil })
		first := *declared.Load()
		b.configure("a", mocktriton.Config{Bias: otherBias})
		b.must(b.Load("a", ""))
		tiny.Eventually(t, "it declares another digest", func() bool { return declared.Load().Digest != first.Digest })
		if first.Digest == "" || declared.Load().Scope != "1 server" {
			t.Errorf("it declared %+v, and then %+v", first, declared.Load())
		}
	})
}
