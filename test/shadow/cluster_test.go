// Package shadow_test plays changes of a model's versions on whole clusters in virtual time: shadow traffic, the rollout of a new input, and in
// drawn_test.go, any mix of changes. The clusters have a controller, registrars, gateways, and workers of the operator's own.
package shadow_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"larkspur/client"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/input"
	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/settings"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/colocate"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/worker"
	"larkspur/lab/virtual/bubble"
)

const (
	deadline = 100 * time.Millisecond
	products = 20
	head     = `
name: shop
budget_usd_per_hour: 100
demand_qps: 60
classes: [{name: only, share: 1, deadline: 100ms, sizes: [[20, 1]]}]
catalog: {name: test, real: true, types: [{name: box, usd_per_hour: 1, curve: [[1, 2], [401, 22]]}]}
models:
  - `
)

var curve = catalog.Curve{{Products: 1, Time: 2 * time.Millisecond}, {Products: 401, Time: 22 * time.Millisecond}}

// model is what a machine runs. Its score is the sum of its inputs' values for a product, times its factor.
type model struct {
	name, version    string
	inputs, optional []string
	factor           float32
	// fault, if set, says how a batch of queries ends in place of its scores. errHang keeps it open for good.
	fault error
}

var errHang = errors.New("it hangs")

func (m *model) signature() *tensor.Signature {
	s := &tensor.Signature{Outputs: []tensor.Spec{{Name: "scores", Datatype: tensor.Float32, Shape: []int64{-1}}}}
	s.Rowwise = tensor.Rowwise{RowInputs: []string{tensor.Every}, RowOutputs: []string{tensor.Every}}
	for _, name := range slices.Concat(m.inputs, m.optional) {
		s.Inputs = append(s.Inputs, tensor.Spec{Name: name, Datatype: tensor.Float32, Shape: []int64{-1}, Optional: slices.Contains(m.optional, name)})
	}
	return s
}

// call is a direct call. Like a server, it takes no input that it doesn't declare.
func (m *model) call(inputs []tensor.Tensor) ([]float32, error) {
	if err := m.signature().Check(inputs, nil); err != nil {
		return nil, err
	}
	scores := make([]float32, inputs[0].Len())
	for _, in := range inputs {
		for i := range scores {
			scores[i] += m.factor * float32(in.Number(i))
		}
	}
	return scores, nil
}

// backend runs a model on a worker.
type backend struct {
	*model
	env  node.Env
	runs wire.Model
}

func (b *backend) Model() wire.Model     { return b.runs }
func (*backend) Slots() int              { return 1 }
func (*backend) Check(*worker.Job) error { return nil }

func (b *backend) Start(j *worker.Job) {
	var err error
	for i := range j.Parts {
		rows := &j.Parts[i]
		if !rows.Format.IsColumnar() { // a probe
			j.Scores = append(j.Scores, make([]byte, 4*rows.Count)...)
			continue
		}
		part, _ := tensor.ReadPart(rows) // a part without inputs is refused
		scores, refusal := b.call(part.Inputs)
		if refusal != nil {
			err = &worker.Failure{End: wire.Rejected, Unfit: true, Cause: refusal}
		}
		err = cmp.Or(err, b.fault)
		out := client.NewTensor("scores", scores, len(scores))
		j.Scores = append(j.Scores, wire.NewTable(nil).Add(out.Column(rows.HasRowColumns()))...)
	}
	if !errors.Is(err, errHang) {
		b.env.NewTimer(func() { j.Finish(b.env.Now(), err) }).Set(b.env.Now() + curve.Time(j.Products))
	}
}

type cluster struct {
	t           *testing.T
	world       *bubble.World
	first       store.Settings
	leader      *controller.Controller
	leaderNode  *bubble.Node
	dispatchers []config.Dispatcher
	models      map[string]*model // by NAME/VERSION
	workers     int
	callers     []caller
	service     pb.GRPCInferenceServiceClient

	// mu guards the rest.
	mu sync.Mutex
	// hidesMeasures keeps the queries' sizes and the machines' times from the leader, which would spend seconds of CPU on rehearsing each change.
	hidesMeasures bool
	usage         map[string]*config.VersionUsage // by NAME/VERSION
	offered       uint64
	outcomes      [wire.Outcomes]uint64
	sent          int
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) start(role node.Role, name string, build func(*bubble.Node)) *bubble.Node {
	defer c.world.Borrow()()
	n := c.world.Start(node.Peer{Role: role, Name: name})
	build(n)
	c.t.Cleanup(func() { kill(n) })
	return n
}

func kill(n *bubble.Node) {
	n.Stop()
	<-n.Done()
}

func on(n *bubble.Node, do func()) {
	done := make(chan struct{})
	n.Post(func() {
		do()
		close(done)
	})
	<-done
}

func file(models string) input.File { return input.Bytes("shop.yaml", []byte(head+models+"\n")) }

// play founds a cluster in a world of its own. models is the file's list from its first item on.
func play(t *testing.T, models string, test func(*cluster)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := found(t, file(models))
		c.callers = []caller{c.byRouter(), scoresOf(c.byREST()), scoresOf(c.byGRPC())}
		test(c)
	})
}

var controllers = []string{"127.0.0.1:7000"}

// found starts a cluster that has no machines yet.
func found(t *testing.T, f input.File) *cluster {
	c := &cluster{t: t, world: bubble.Of(t), models: map[string]*model{}, usage: map[string]*config.VersionUsage{}}
	var founding settings.Cluster
	c.must(input.ReadYAML(f, founding.ReadValue))
	c.first = founding.FirstVersion("pack", nil)
	for i := range 3 {
		c.start(node.Registrar, fmt.Sprint("r", i), func(n *bubble.Node) {
			r, err := registrar.New(n, registrar.Options{Listen: "127.0.0.1:0", Fresh: true})
			c.must(err)
			c.first.Registrars = append(c.first.Registrars, r.Addr())
		})
	}
	c.startController(new(consensus.MemoryDisk))
	for i := range 2 {
		c.start(node.Dispatcher, fmt.Sprint("d", i), func(n *bubble.Node) {
			g, err := gateway.Listen(gateway.Options{HTTP: "127.0.0.1:0", GRPC: "127.0.0.1:0", Process: n.Process})
			c.must(err)
			t.Cleanup(g.Close)
			d, err := dispatch.New(n, dispatch.Options{Listen: "127.0.0.1:0", Controllers: controllers})
			c.must(err)
			colocate.Serve(n, g, d, nil)
			rest, grpc := g.Addrs()
			c.dispatchers = append(c.dispatchers, config.Dispatcher{Name: n.Self().Name, Addr: d.Addr(), HTTP: rest, GRPC: grpc})
		})
	}
	time.Sleep(5 * time.Second)
	return c
}

func (c *cluster) startController(disk *consensus.MemoryDisk) {
	c.leaderNode = c.start(node.Controller, "c0", func(n *bubble.Node) {
		var err error
		c.leader, err = controller.New(n, controller.Options{
			Consensus: consensus.Options{Peers: controllers, Disk: disk, NewCluster: c.leader == nil}, Initial: c.first, Dispatchers: 2, OnSummary: c.hear,
		})
		c.must(err)
	})
}

func (c *cluster) hear(_ string, s *config.Summary) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, u := range s.Versions {
		c.usage[u.String()] = cmp.Or(c.usage[u.String()], new(config.VersionUsage))
		c.usage[u.String()].Add(&u)
	}
	for _, o := range s.Offered {
		c.offered += o.Queries
	}
	for o, n := range s.Outcomes {
		c.outcomes[o] += n
	}
	if c.hidesMeasures {
		s.Offered = nil
		for i := range s.Machines {
			m := &s.Machines[i].Model
			m.Signature = tensor.Brief(m, false, 0)
		}
		for i := range s.Types {
			s.Types[i].Correction = nil
		}
		for i := range s.Pipelines {
			s.Pipelines[i].Offered = nil
		}
	}
}

// counted returns a version's counts, once the last of them have been reported.
func (c *cluster) counted(id string) config.VersionUsage {
	time.Sleep(time.Second)
	c.mu.Lock()
	defer c.mu.Unlock()
	return *cmp.Or(c.usage[id], new(config.VersionUsage))
}

// run starts so many workers for a model, and returns once they serve.
func (c *cluster) run(m *model, workers int) (nodes []*bubble.Node) {
	m.name, m.factor = cmp.Or(m.name, "search"), cmp.Or(m.factor, 1)
	c.models[m.name+"/"+m.version] = m
	for seat := range workers {
		c.workers++
		nodes = append(nodes, c.start(node.Worker, fmt.Sprint("w", c.workers), func(n *bubble.Node) {
			b := &backend{m, n, wire.Model{Name: m.name, Version: m.version, Real: true, Signature: m.signature().Encode()}}
			worker.New(n, worker.Options{Type: "box", Seat: seat, Own: true, Membership: config.Membership{Dispatchers: c.dispatchers}, Backend: b})
		}))
	}
	time.Sleep(3 * time.Second)
	return nodes
}

func (c *cluster) change(e edits.Edit) {
	c.t.Helper()
	c.must(c.try(e))
}

func (c *cluster) try(e edits.Edit) error {
	done := make(chan error, 1)
	c.leaderNode.Post(func() { c.leader.Change(e, false, func(_ edits.Outcome, err error) { done <- err }) })
	return <-done
}

func (c *cluster) apply(models string) {
	c.t.Helper()
	m, err := settings.ReadManifest(file(models))
	c.must(err)
	c.change(edits.Edit{Apply: &edits.ApplyEdit{File: m}})
}

// search returns the saved model, and what its rollout waits for.
func (c *cluster) search() (m *rollout.Model, detail string) {
	on(c.leaderNode, func() {
		m = c.leader.Config().Settings.Model("search").Clone()
		detail = c.leader.RolloutDetail(m)
	})
	return m, detail
}

// awaitEnd returns the rollout once it has ended.
func (c *cluster) awaitEnd() rollout.Rollout {
	c.t.Helper()
	for range 600 {
		if m, _ := c.search(); !m.Rollout.Active() {
			return m.Rollout
		}
		time.Sleep(100 * time.Millisecond)
	}
	m, detail := c.search()
	c.t.Fatalf("the rollout is still %+v: %s", m.Rollout, detail)
	return m.Rollout
}

// A caller sends a request by one protocol, and returns its scores and the NAME/VERSION that gave them.
type caller func(oip.Request) (scores []float32, by string, err error)

// A sender is a caller that returns the whole response.
type sender func(oip.Request) (*oip.Response, error)

func scoresOf(send sender) caller {
	return func(r oip.Request) ([]float32, string, error) { return readResponse(send(r)) }
}

func parameter(r *oip.Response, name string) string {
	for _, p := range r.Parameters {
		if p.Name == name {
			return p.Value
		}
	}
	return ""
}

func readResponse(r *oip.Response, err error) (scores []float32, by string, _ error) {
	if err != nil {
		return nil, "", err
	}
	scores, err = client.Values[float32](r.Outputs, "scores")
	return scores, cmp.Or(parameter(r, "scored_by"), r.Model+"/"+r.Version), err
}

func (c *cluster) byREST() sender {
	transport := &http.Transport{DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return bubble.Dial(ctx, c.t, addr) }}
	c.t.Cleanup(transport.CloseIdleConnections)
	return func(r oip.Request) (*oip.Response, error) {
		header, path := http.Header{}, r.Model
		if r.Version != "" {
			path += "/versions/" + r.Version
		}
		r.Binary = true
		request, _ := http.NewRequestWithContext(context.Background(), http.MethodPost, "http://"+c.dispatchers[0].HTTP+"/v2/models/"+path+"/infer", bytes.NewReader(r.Write(header)))
		request.Header = header
		response, err := transport.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			return nil, errors.Join(err, errors.New(strings.ReplaceAll(string(body), `\"`, `"`)))
		}
		return oip.ReadResponse(response.Header, body)
	}
}

func (c *cluster) byGRPC() sender {
	conn, err := bubble.NewChannel(c.t, c.dispatchers[1].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	c.must(err)
	c.t.Cleanup(func() { conn.Close() })
	c.service = pb.NewGRPCInferenceServiceClient(conn)
	return func(r oip.Request) (*oip.Response, error) {
		response, err := c.service.ModelInfer(context.Background(), r.Proto())
		if err != nil {
			return nil, err
		}
		return oip.ResponseFromProto(response)
	}
}

// byRouter packs and sends a query as the Go client's loop does.
func (c *cluster) byRouter() caller {
	var router *route.Router
	var served route.Served
	var waiting []func(*route.Result)
	n := c.start(node.Client, "client", func(n *bubble.Node) {
		router = route.New(n, route.Options{Seeds: []string{c.dispatchers[0].Addr}, Done: func(r *route.Result) { waiting[r.Handle](r) }})
	})
	return func(r oip.Request) (scores []float32, by string, err error) {
		done := make(chan struct{})
		n.Post(func() {
			choice := served.Choice(router, r.Model, r.Version)
			var q route.Query
			q, err = choice.Pack(&route.Tensors{ID: r.ID, Inputs: r.Inputs, Deadline: deadline})
			if err != nil {
				close(done)
				return
			}
			q.Handle, q.Due = uint64(len(waiting)), n.Now()
			waiting = append(waiting, func(result *route.Result) {
				defer close(done)
				if result.Outcome != wire.Predicted {
					err = fmt.Errorf("%v: %s", result.Outcome, result.Body)
					return
				}
				answer, joinErr := tensor.Join(result.Body, result.Rows(q.Rows.Count))
				scores, by, err = readResponse(&oip.Response{Model: result.Model.Name, Version: result.Model.Version, Outputs: answer.Outputs}, joinErr)
			})
			router.Send(&q)
		})
		<-done
		return scores, by, err
	}
}

// draw returns a query with those inputs. Equal seeds give equal values, under a new ID.
func (c *cluster) draw(model string, seed uint64, inputs ...string) oip.Request {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sent++
	r := oip.Request{ID: fmt.Sprint("q", c.sent), Model: model}
	for _, name := range inputs {
		random, values := rand.New(rand.NewPCG(seed, wire.Key(name))), make([]float32, products)
		for i := range values {
			values[i] = float32(random.IntN(1 << 16))
		}
		r.Inputs = append(r.Inputs, client.NewTensor(name, values, products))
	}
	return r
}

// ask returns who has answered, and fails the test unless the scores are those of a direct call with the inputs which that version declares.
func (c *cluster) ask(call caller, r oip.Request) (by string, err error) {
	began := time.Now()
	scores, by, err := call(r)
	if err == nil && time.Since(began) > deadline {
		err = errors.New("it was late")
	}
	if m := c.models[by]; err == nil && r.Model == m.name {
		declared := slices.DeleteFunc(slices.Clone(r.Inputs), func(t tensor.Tensor) bool { return tensor.Lookup(m.signature().Inputs, t.Name) == nil })
		if want, _ := m.call(declared); !slices.Equal(scores, want) {
			c.t.Errorf("%s gave %v, and a direct call %v", by, scores, want)
		}
	}
	return by, err
}

// traffic counts how queries have ended.
type traffic struct {
	answered map[string]int // by NAME/VERSION
	failed   int
	cause    error // of the latest failure
}

// load sends 60 queries a second, by each caller in turn, until stop is called. They have only 50 different contents.
func (c *cluster) load(model string, callers []caller, inputs ...string) (stop func() traffic) {
	var all sync.WaitGroup
	var mu sync.Mutex
	seen, stopped := traffic{answered: map[string]int{}}, make(chan struct{})
	all.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-stopped:
				return
			case <-time.After(time.Second / 60):
			}
			r := c.draw(model, uint64(i%50), inputs...)
			all.Go(func() {
				by, err := c.ask(callers[i%len(callers)], r)
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					seen.failed, seen.cause = seen.failed+1, err
				} else {
					seen.answered[by]++
				}
			})
		}
	})
	stop = sync.OnceValue(func() traffic {
		close(stopped)
		all.Wait()
		return seen
	})
	c.t.Cleanup(func() { stop() })
	return stop
}

// loadFor is load by every protocol, for a time.
func (c *cluster) loadFor(span time.Duration, inputs ...string) traffic {
	stop := c.load("search", c.callers, inputs...)
	time.Sleep(span)
	return stop()
}

// expectAnswers fails unless every query was answered in time, and by just those versions.
func (c *cluster) expectAnswers(seen traffic, by ...string) {
	c.t.Helper()
	if seen.failed > 0 || len(seen.answered) != len(by) || slices.ContainsFunc(by, func(id string) bool { return seen.answered[id] == 0 }) {
		c.t.Fatalf("the callers had %+v, want only answers of %v", seen, by)
	}
}
