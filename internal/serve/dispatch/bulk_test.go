package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
)

// reader is a real model that takes its time for each of a query's request bytes.
type reader struct {
	*machine.Backend
	env node.Env
	*readers
}

// readers is a cell of four.
type readers struct {
	*rig
	signature tensor.Signature
	perByte   time.Duration
	read      int
	sick      bool
}

func (r reader) Model() wire.Model {
	m := r.Backend.Model()
	m.Real, m.Signature = true, r.signature.Encode()
	return m
}

func (reader) Check(*worker.Job) error { return nil }

func (r reader) Start(j *worker.Job) {
	end, err := r.env.Now()+r.snapshot.Catalog.Types[0].Curve.Time(j.Products), error(nil)
	for i := range j.Parts {
		bytes := len(tensor.RequestBytes(&j.Parts[i]))
		j.Scores, r.read, end = twotower.Append(j.Scores, &j.Parts[i]), r.read+bytes, end+time.Duration(bytes)*r.perByte
		if r.sick && bytes > 0 {
			err = worker.Fail(wire.Rejected, worker.ErrRejected)
		}
	}
	r.env.NewTimer(func() { j.Finish(end, err) }).Set(end)
}

func newReaders(t *testing.T, ranking tensor.Ranking, tenants ...config.Tenant) *readers {
	r := &readers{rig: newServers(t, 1, policy.Default, 0, &habits{fatal: new(fatality)}), signature: tensor.Signature{Ranker: true, Ranking: ranking}}
	r.snapshot.Tenants, r.snapshot.RatedPart = tenants, 0.8
	r.publish()
	r.world.RunFor(100 * ms)
	r.addBackends(map[string]int{"cpu": 4}, 0, func(env node.Env, b *machine.Backend) worker.Backend { return reader{b, env, r} })
	return r
}

// caller returns a function that sends a query with request bytes after a delay, and the count of their outcomes.
func (r *readers) caller(token string) (send func(after time.Duration, products, bytes int), outcomes map[wire.Outcome]int) {
	client, sent := r.start(node.Client, "bulk"), 0
	outcomes = map[wire.Outcome]int{}
	router := route.New(client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Token: token, Done: func(got *route.Result) { outcomes[got.Outcome]++ }})
	r.world.RunFor(3 * time.Second)
	return func(after time.Duration, products, bytes int) {
		sent++
		extras := &tensor.Extras{RequestBytes: make([]byte, bytes)}
		q, err := (&route.Ranking[float32]{ID: fmt.Sprint("bulk", sent), Shopper: uint64(sent), Products: make([]uint64, products), Extras: extras, Deadline: 10 * time.Second}).Pack(nil)
		must(r.t, err)
		client.NewTimer(func() {
			q.Due = client.Now()
			router.Send(&q)
		}).Set(client.Now() + after)
	}, outcomes
}

func TestLargeRequestBytesAreNotSentWithEveryPart(t *testing.T) {
	r := newReaders(t, tensor.Ranking{})
	send, outcomes := r.caller("")
	const bytes = 4 << 20
	send(0, wire.MaxProducts, bytes)
	r.world.RunFor(10 * time.Second)
	if outcomes[wire.Predicted] != 1 || r.read != bytes {
		t.Errorf("the outcomes are %v, and the machines got its bytes %d times", outcomes, r.read/bytes)
	}
}

func TestATenantsLongHistoriesTakeNoOthersMachines(t *testing.T) {
	const token = "bulk"
	r := newReaders(t, tensor.Ranking{}, config.Tenant{Name: config.DefaultTenant, Weight: 1}, config.Tenant{Name: token, TokenHash: auth.Hash(token), Salt: 1})
	r.perByte = 5 * time.Microsecond
	send, _ := r.caller(token)
	for i := range 165 {
		send(time.Second+time.Duration(i)*time.Second/15, 20, 60_000)
	}
	if share := r.offer(30, 12*time.Second, 20); share < 0.99 {
		t.Errorf("the other tenant has %.3f in time", share)
	}
}

func TestASickPoolBlamesNoQueryThoughAllAreLarge(t *testing.T) {
	r := newReaders(t, tensor.Ranking{})
	send, outcomes := r.caller("")
	for _, r.sick = range []bool{false, true} {
		send(0, 20, 2<<20)
		r.world.RunFor(11 * time.Second)
	}
	if outcomes[wire.Predicted] != 1 || outcomes[wire.ModelError] != 1 {
		t.Errorf("the outcomes are %v", outcomes)
	}
}

func TestQueriesThatCannotShareACallAreNotRatedAsMerged(t *testing.T) {
	for _, oneShopper := range []bool{false, true} {
		r := newReaders(t, tensor.Ranking{OneShopper: oneShopper, OneEntry: true})
		send, _ := r.caller("")
		expect := func(when string, want bool) {
			for _, m := range r.dispatchers["a"].ListMachines() {
				if got := tensor.SignatureOf(&m.Model).Whole; got != want {
					t.Errorf("one shopper: %v. %s, %s is rated for a call for each query: %v", oneShopper, when, m.Name, got)
				}
			}
		}
		expect("At first", oneShopper)
		for _, kinds := range []int{1000, 1} {
			for i := range 800 {
				send(time.Duration(i)*20*ms, 20, 1+i%kinds)
			}
			r.world.RunFor(17 * time.Second)
			expect(fmt.Sprint("After ", kinds, " kinds"), oneShopper || kinds > 1)
		}
	}
}

// counter is a simulated machine that counts the request bytes that it gets.
type counter struct {
	*machine.Backend
	read *int
}

func (c counter) Start(j *worker.Job) {
	for i := range j.Parts {
		*c.read += len(tensor.RequestBytes(&j.Parts[i]))
	}
	c.Backend.Start(j)
}

func TestSimulatedMachinesGetLargeRequestBytesOnceToo(t *testing.T) {
	r := &readers{rig: newServers(t, 1, policy.Default, 0, new(habits))}
	r.addBackends(map[string]int{"cpu": 4}, 0, func(_ node.Env, b *machine.Backend) worker.Backend { return counter{b, &r.read} })
	send, outcomes := r.caller("")
	const bytes = 4 << 20
	send(time.Second, wire.MaxProducts, bytes)
	if share := r.offer(100, 5*time.Second, 20); share < 1 || outcomes[wire.Predicted] != 1 || r.read != bytes {
		t.Errorf("the outcomes are %v, the machines got its bytes %d times, and %.3f of the others are in time", outcomes, r.read/bytes, share)
	}
}

func TestSharedSimulatedMachinesGetLargeRequestBytesOnceToo(t *testing.T) {
	shared := newSharedRig(t, 1, 2, "a")
	r := &readers{rig: shared.rig}
	shared.wrap = func(_ int, _ node.Env, b *machine.Backend) worker.Loader { return counter{b, &r.read} }
	shared.rent("mid", 4)
	for _, b := range shared.boxes {
		b.order.Versions = []wire.Wanted{{Name: modelName(0), Version: "1", MemoryGB: 1}}
	}
	shared.sendOrders(shared.boxes...)
	send, outcomes := r.caller("")
	const bytes = 4 << 20
	send(0, wire.MaxProducts, bytes)
	r.world.RunFor(10 * time.Second)
	if outcomes[wire.Predicted] != 1 || r.read != bytes {
		t.Errorf("the outcomes are %v, and the machines got its bytes %d times", outcomes, r.read/bytes)
	}
}

func TestAMinorityOfQueriesThatShareNoCallIsInTheRating(t *testing.T) {
	r := newReaders(t, tensor.Ranking{OneEntry: true})
	send, _ := r.caller("")
	for _, c := range []struct{ every, queries int }{{50, 4000}, {3, 900}, {10, 4000}} {
		for i := range c.queries {
			send(time.Duration(i)*20*ms, 20, 1+i*(i%c.every/(c.every-1)))
		}
		r.world.RunFor(time.Duration(c.queries)*20*ms + time.Second)
		told := tensor.SignatureOf(&r.dispatchers["a"].ListMachines()[0].Model).Unshared
		if ratio := told * float64(c.every); ratio < 0.85 || ratio > 1.7 {
			t.Errorf("one query in %d takes a call, and the controllers are told of %.3f", c.every, told)
		}
	}
}
