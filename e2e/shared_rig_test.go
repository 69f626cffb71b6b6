package e2e

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"larkspur/client"
	"larkspur/lab/calm"
	"larkspur/lab/mocktriton"
)

// The test binary is also the model server that shared machines start: as `triton REPOSITORY SCHEME` for all the models, or as
// `triton REPOSITORY SCHEME MODEL VERSION` for one.
func init() {
	if len(os.Args) < 4 || os.Args[1] != "triton" {
		return
	}
	s, err := mocktriton.Start(mocktriton.Options{Repository: mocktriton.Repository(os.Args[2]), Crash: func() { os.Exit(9) }})
	path := "{model}-{version}"
	if err == nil && len(os.Args) > 4 {
		path = os.Args[4] + "/versions/" + os.Args[5]
		err = s.Load(os.Args[4], `{"backend": "mock", "version_policy": {"specific": {"versions": [`+os.Args[5]+`]}}}`)
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s://%s/v2/models/%s?per_row=*\n", os.Args[3], map[string]string{"http": s.HTTP, "grpc": s.GRPC}[os.Args[3]], path)
	<-s.Closed()
}

const sharedModels = 6

// sharedShop is a cluster of real models m0, m1 and so on, which share machines.
type sharedShop struct {
	renter
	repository mocktriton.Repository

	mu       sync.Mutex
	answered map[string]int // by NAME/VERSION
	failed   []failedQuery
}

type failedQuery struct {
	err error
	calm.Span
}

// judgedFailures leaves out the refusals that a stall overlapped.
func (s *sharedShop) judgedFailures(queries []failedQuery) (failed []error) {
	for _, q := range queries {
		if !isRefusal(q.err) || q.WithAftermath().Lost() < calm.RefusalSlack {
			failed = append(failed, q.err)
		}
	}
	if n := len(queries) - len(failed); n > 0 {
		calm.SetAside(s, fmt.Sprint(n, " refusals"), "a stall overlapped each")
	}
	return failed
}

// offsetOf is what a version adds to a product's first feature. No two have the same.
func offsetOf(model, version int) float32 { return float32(1000*model + 100_000*version) }

// widthOf is how many features a model takes. Only the first has the catalog's number.
func widthOf(model int) int { return 2 + model }

// put writes a version both as Triton numbers them, and as a model of its own.
func (s *sharedShop) put(model, version int, w mocktriton.Weights) {
	w.Offset, w.Width = offsetOf(model, version), widthOf(model)
	for name, number := range map[string]int{fmt.Sprint("m", model): version, fmt.Sprintf("m%d-%d", model, version): 1} {
		if err := s.repository.Put(name, number, w); err != nil {
			s.Fatal(err)
		}
	}
}

// newSharedShop writes the first versions, a catalog whose type has some more keys, and settings. It returns the path of those.
func newSharedShop(u user, keys string) (*sharedShop, string) {
	s := &sharedShop{renter: renter{user: u}, repository: mocktriton.Repository(u.path("models")), answered: map[string]int{}}
	u.start("certs").succeed()
	var models []string
	for i := range sharedModels {
		s.put(i, 1, mocktriton.Weights{})
		models = append(models, fmt.Sprintf("{name: m%d, memory_gb: 1}", i))
	}
	u.write("catalog.yaml", `{name: c, real: true, features: 2, types: [{name: cpu, usd_per_hour: 0.05, boot: 2s, curve: [[10, 2], [100, 4]],
memory_gb: 6, instance_types: [c5.large], `+keys+`}]}`)
	return s, u.write("shop.yaml", strings.TrimSuffix(rentedShop, "}")+", models: ["+strings.Join(models, ", ")+"]}")
}

// startKey returns a catalog's key that starts the test's model server.
func startKey(u user, arguments string) string {
	self, err := os.Executable()
	if err != nil {
		u.Fatal(err)
	}
	return fmt.Sprintf("start: [%q, triton, %q, %s]", self, u.path("models"), arguments)
}

// keepAsking sends queries for every model until the test ends, and checks each score against the version that the answer names.
func (s *sharedShop) keepAsking() {
	c, err := client.Dial(s.Context(), client.Config{Addrs: []string{s.dispatcher.addr("addr")}, Deadline: 2 * time.Second})
	if err != nil {
		s.Fatal(err)
	}
	var callers sync.WaitGroup
	s.Cleanup(func() {
		callers.Wait()
		c.Close()
	})
	for model := range sharedModels {
		callers.Go(func() {
			for random := rand.New(rand.NewPCG(1, uint64(model))); s.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
				s.ask(c, model, 1+random.IntN(150))
			}
		})
	}
}

func (s *sharedShop) ask(c *client.Client, model, products int) {
	q := client.Query{Model: fmt.Sprint("m", model), Shopper: rand.Uint64(), Products: make([]uint64, products)}
	for i := range products {
		q.Features = append(q.Features, slices.Repeat([]float32{float32(200 + i)}, widthOf(model))...)
	}
	query := calm.Begin()
	r, err := c.Score(context.WithoutCancel(s.Context()), q)
	query = query.End()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.failed = append(s.failed, failedQuery{fmt.Errorf("%s: %w", q.Model, err), query})
		return
	}
	s.answered[q.Model+"/"+r.ModelVersion]++
	version, _ := strconv.Atoi(r.ModelVersion) // any other makes the scores wrong
	for i := range products {
		if want := q.Features[widthOf(model)*i] + offsetOf(model, version); r.Model != q.Model || r.Scores[i] != want {
			s.Errorf("a query for %s got %v from %s/%s, which should give %v", q.Model, r.Scores[i], r.Model, r.ModelVersion, want)
			return
		}
	}
}

// awaitAnswers waits for new answers from each model, by the version in its place. It returns the failures since the last call.
func (s *sharedShop) awaitAnswers(versions [sharedModels]int) (failed []failedQuery) {
	s.Helper()
	s.mu.Lock()
	clear(s.answered)
	s.mu.Unlock()
	s.await(fmt.Sprint("answers from the versions ", versions), func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		for model, version := range versions {
			if s.answered[fmt.Sprintf("m%d/%d", model, version)] < 50 {
				return false
			}
		}
		failed, s.failed = s.failed, nil
		return true
	})
	return failed
}

// expectRollback rolls out a version that must fail for some reason.
func (s *sharedShop) expectRollback(version, reason string) {
	s.Helper()
	c := s.operate("rollout", version, "--canary=0", "--wait")
	if c.exit() == 0 || !strings.Contains(c.stdout.String()+c.stderr.String(), reason) {
		s.Errorf("the rollout of %s should fail with %q, and said\n%s%s", version, reason, &c.stdout, &c.stderr)
	}
}
