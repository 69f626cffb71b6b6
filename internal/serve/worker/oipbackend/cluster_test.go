package oipbackend_test

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"larkspur/client"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/calm"
	"larkspur/lab/mockmodel"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

type habits = mockmodel.Habits

// pool is a cluster in front of mock model servers, with a client for each protocol.
type pool struct {
	*testing.T
	cluster *tiny.Cluster
	servers []*mockmodel.Server
	client  *client.Client
	grpc    pb.GRPCInferenceServiceClient
}

func newPool(t *testing.T, servers ...habits) *pool {
	return startPool(t, patience, servers...)
}

func startPool(t *testing.T, deadline time.Duration, servers ...habits) *pool {
	p := &pool{T: t, cluster: tiny.Start(t, tiny.Options{Features: mockmodel.Features, RealModel: true, Deadline: deadline})}
	for _, h := range servers {
		s := mockmodel.Start(t, h)
		p.servers = append(p.servers, s)
		p.cluster.AddServer(s.URL + "?per_row=*")
	}
	d := p.cluster.Dispatchers[0]
	p.grpc = dialGRPC(t, d.GRPC)
	p.client = dial(t, d.Addr, deadline)
	return p
}

func (p *pool) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *pool) ready() bool { return p.cluster.Dispatchers[0].Gateway.Ready() }

// serving waits until each of those versions answers a query that names it.
func (p *pool) serving(versions ...string) *pool {
	tiny.Eventually(p, "the gateway is ready", p.ready)
	for _, v := range versions {
		tiny.Eventually(p, "version "+v+" answers", func() bool { _, err := p.askGRPC(v, 1); return err == nil })
	}
	tiny.Eventually(p, "the Go client is answered", func() bool { _, err := p.ask(1); return err == nil })
	return p
}

// query has one product for each of those first features.
func query(firsts ...float64) client.Query {
	q := client.Query{Products: make([]uint64, len(firsts))}
	for _, v := range firsts {
		q.Features64 = append(q.Features64, v, 0.5)
	}
	return q
}

func (p *pool) ask(firsts ...float64) (client.Result, error) {
	return p.client.Score(p.Context(), query(firsts...))
}

func (p *pool) askGRPC(version string, firsts ...float64) (*pb.ModelInferResponse, error) {
	q, n := query(firsts...), int64(len(firsts))
	request := &pb.ModelInferRequest{ModelName: "ranker", ModelVersion: version, Inputs: []*pb.ModelInferRequest_InferInputTensor{
		{Name: "shopper", Datatype: "UINT64", Shape: []int64{1}, Contents: &pb.InferTensorContents{Uint64Contents: []uint64{7}}},
		{Name: "products", Datatype: "UINT64", Shape: []int64{n}, Contents: &pb.InferTensorContents{Uint64Contents: q.Products}},
		{Name: "features", Datatype: "FP64", Shape: []int64{n, mockmodel.Features}, Contents: &pb.InferTensorContents{Fp64Contents: q.Features64}},
	}}
	return p.grpc.ModelInfer(p.Context(), request)
}

// askREST returns the response, or else the status and the error's text.
func (p *pool) askREST(path string, binary bool, firsts ...float64) (*oip.Response, string) {
	answer, err := p.post(path, binary, firsts)
	if err != nil {
		return nil, err.Error()
	}
	return answer, ""
}

func (p *pool) post(path string, binary bool, firsts []float64) (*oip.Response, error) {
	n, features := int64(len(firsts)), []byte(nil)
	for _, v := range query(firsts...).Features64 {
		features = wire.FP64.Append(features, v)
	}
	header := http.Header{}
	body := (&oip.Request{Binary: binary, Inputs: []oip.Tensor{
		{Name: "shopper", Datatype: oip.Uint32, Shape: []int64{1}, Raw: make([]byte, 4)},
		{Name: "products", Datatype: oip.Uint32, Shape: []int64{n}, Raw: make([]byte, 4*n)},
		{Name: "features", Datatype: oip.Float64, Shape: []int64{n, mockmodel.Features}, Raw: features},
	}}).Write(header)
	url := "http://" + p.cluster.Dispatchers[0].HTTP + "/v2/models/ranker" + path + "/infer"
	request, err := http.NewRequestWithContext(p.Context(), http.MethodPost, url, strings.NewReader(string(body)))
	p.must(err)
	request.Header = header
	response, err := bubble.HTTP(p.T).Do(request)
	p.must(err)
	defer func() { _ = response.Body.Close() }()
	body, err = io.ReadAll(response.Body)
	p.must(err)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%d %s", response.StatusCode, body)
	}
	answer, err := oip.ReadResponse(response.Header, body)
	p.must(err)
	return answer, nil
}

func sameBits(a, b []float64) bool {
	return slices.EqualFunc(a, b, func(x, y float64) bool {
		return math.Float64bits(x) == math.Float64bits(y) || (math.IsNaN(x) && math.IsNaN(y))
	})
}

// The model's score is its first feature, so any rounding on the way there or back would show.
func TestFP64PassesUnchangedByEveryProtocol(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	values := []float64{0.1, math.Copysign(0, -1), math.SmallestNonzeroFloat64, math.MaxFloat64, math.NaN(), math.Inf(1), math.Inf(-1)}
	for len(values) < 768 { // which is split over several batches
		values = append(values, math.Float64frombits(random.Uint64()))
	}
	for _, binary := range []bool{false, true} {
		runInVirtualTime(t, fmt.Sprint("binary=", binary), func(t *testing.T) {
			p := newPool(t, slices.Repeat([]habits{{Precision: wire.FP64, Binary: binary}}, 3)...).serving("1")
			if r, err := p.ask(values...); err != nil || !sameBits(r.Scores64, values) || r.Scores[0] != 0.1 || r.Model != "m" || r.ModelVersion != "1" {
				t.Errorf("the Go client got %.300v, %v", fmt.Sprint(r), err)
			}
			answer, err := p.askGRPC("", values...)
			outputs, _ := oip.OutputsFromProto(answer)
			if scores, _ := client.Values[float64](outputs, "scores"); err != nil || !sameBits(scores, values) {
				t.Errorf("gRPC got %.300v, %v", answer, err)
			}
			for _, raw := range []bool{false, true} {
				if r, why := p.askREST("", raw, values...); r == nil || r.Outputs[0].Datatype != oip.Float64 || !sameBits(wire.Float64s(r.Outputs[0].Raw), values) {
					t.Errorf("REST got %.300v, %s", fmt.Sprint(r), why)
				}
			}
			r, err := p.client.Score(t.Context(), client.Query{Products: []uint64{1}, Features: []float32{0.1, 0}})
			if err != nil || r.Scores64[0] != float64(float32(0.1)) {
				t.Errorf("FP32 features got %v, %v", r, err)
			}
			m, err := p.grpc.ModelMetadata(t.Context(), &pb.ModelMetadataRequest{Name: "ranker"})
			if err != nil || m.GetInputs()[2].GetDatatype() != "FP64" || m.GetOutputs()[0].GetDatatype() != "FP64" {
				t.Errorf("the metadata is %v, %v", m, err)
			}
		})
	}
}

// mixed sends bad queries among good ones, all at once so that they share batches. Only the bad ones may fail.
func (p *pool) mixed(bad client.Query, want error, reason string) {
	var wg sync.WaitGroup
	for i := range 100 {
		q := query(float64(i), 1, 2)
		if i%10 == 5 {
			q = bad
		}
		q.Deadline = 30 * time.Second // finding ten bad queries takes hundreds of calls
		wg.Go(func() {
			r, err := p.client.Score(p.Context(), q)
			if i%10 == 5 && (!errors.Is(err, want) || !strings.Contains(err.Error(), reason)) {
				p.Errorf("a bad query got %v, %v", r, err)
			} else if i%10 != 5 && (err != nil || !slices.Equal(r.Scores, []float32{float32(i), 1, 2})) {
				p.Errorf("a good query got %v, %v", r, err)
			}
		})
	}
	wg.Wait()
}

func TestOnlyTheBadQueriesFailAndGetTheModelsReason(t *testing.T) {
	t.Parallel()
	wideID := query(1)
	wideID.Products[0] = 1 << 31
	for name, c := range map[string]struct {
		habits habits
		bad    client.Query
		want   error
		reason string
	}{
		"status 400":       {habits{OnMissing: http.StatusBadRequest}, query(1, math.NaN()), client.ErrInvalid, mockmodel.Missing},
		"status 500":       {habits{OnMissing: http.StatusInternalServerError}, query(1, math.NaN()), client.ErrModel, mockmodel.Missing},
		"no answer":        {habits{OnMissing: mockmodel.HangUp}, query(1, math.NaN()), client.ErrModel, "EOF"},
		"wide ID":          {habits{IDs: oip.Int32}, wideID, client.ErrInvalid, "2147483648 doesn't fit"},
		"FP64 for FP32":    {habits{}, query(0.1), client.ErrInvalid, "0.1 doesn't fit"},
		"in a split query": {habits{OnMissing: http.StatusBadRequest}, query(append(make([]float64, 700), math.NaN())...), client.ErrInvalid, mockmodel.Missing},
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			c.habits.Delay = 5 * time.Millisecond
			newPool(t, c.habits, c.habits, c.habits).serving("1").mixed(c.bad, c.want, c.reason)
		})
	}
}

func TestBadQueriesInARowEjectNoMachine(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		p := newPool(t, habits{OnMissing: http.StatusBadRequest}).serving("1")
		for range 5 {
			if _, why := p.askREST("", false, math.NaN()); !strings.HasPrefix(why, "400 ") || !strings.Contains(why, mockmodel.Missing) {
				t.Errorf("REST got %s", why)
			}
			if _, err := p.askGRPC("", math.NaN()); status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), mockmodel.Missing) {
				t.Errorf("gRPC got %v", err)
			}
		}
		_, err := p.ask(1)
		p.must(err)
	})
}

func TestAColdServerIsWarmedBeforeItJoins(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		p := newPool(t, habits{Cold: 2500 * time.Millisecond})
		tiny.Eventually(t, "it is ready", p.ready)
		if batches := p.servers[0].Batches(); batches < 3 {
			t.Errorf("it joined after %d batches, without a quick one of each size", batches)
		}
		p.serving("1").mixed(query(0.1), client.ErrInvalid, "doesn't fit")
	})
}

func TestAServerThatFailsItsLargestBatchStaysOut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		p := newPool(t, habits{MaxProducts: 64})
		tiny.Eventually(t, "it has had two trials", func() bool { return p.servers[0].Batches() >= 4 })
		if _, err := p.ask(1); p.ready() || !errors.Is(err, client.ErrOverloaded) {
			t.Errorf("ready: %v; a query got %v", p.ready(), err)
		}
		p.servers[0].Set(habits{})
		p.serving("1")
	})
}

func TestABrokenServerLeavesAndComesBack(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault habits
		idle  bool
	}{
		"status 500": {habits{Broken: http.StatusInternalServerError}, false},
		"status 400": {habits{Broken: http.StatusBadRequest}, false},
		"status 503": {habits{Broken: http.StatusServiceUnavailable}, false},
		"hung":       {habits{Delay: 3 * time.Second}, false},
		"no queries": {habits{Broken: http.StatusInternalServerError}, true},
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			p := startPool(t, tiny.Deadline, habits{}).serving("1")
			p.servers[0].Set(c.fault)
			calm.Within(t, excused, "the pool is empty", func() bool {
				if !c.idle {
					if _, err := p.client.Score(t.Context(), query(1)); errors.Is(err, client.ErrInvalid) {
						t.Fatalf("a good query got %v", err)
					}
				}
				return !p.ready()
			})
			p.servers[0].Set(habits{})
			p.serving("1")
		})
	}
}

func TestAServerThatFailsNowAndThenMakesNoQueryInvalid(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		p := startPool(t, tiny.Deadline, habits{}).serving("1")
		p.servers[0].Set(habits{Broken: http.StatusInternalServerError, FailEvery: 4})
		for range 30 {
			if _, err := p.ask(1); errors.Is(err, client.ErrInvalid) {
				t.Fatal(err)
			}
		}
	})
}

func TestEveryAnswerOfARollingUpgradeHasTheVersionThatItNames(t *testing.T) {
	t.Parallel()
	for name, h := range map[string]habits{"named in answers": {Named: true}, "listed in metadata": {Listed: true}} {
		runInVirtualTime(t, name, func(t *testing.T) {
			h.Version, h.Delay = 1, time.Millisecond
			p := startPool(t, tiny.Deadline, h, h, h).serving("1")
			done, wg := make(chan struct{}), sync.WaitGroup{}
			defer wg.Wait()
			defer close(done)
			wg.Go(func() { p.checkVersionsUntil(done) })
			h.Version = 2
			p.servers[0].Set(h)
			p.serving("1", "2")
			for _, version := range []string{"1", "2", "1", "2"} {
				if r, why := p.askREST("/versions/"+version, false, 0); r == nil || r.Version != version || r.Parameter("scored_by") != "m/"+version {
					t.Errorf("a query for version %s got %+v, %s", version, r, why)
				}
			}
			p.servers[1].Set(h)
			p.servers[2].Set(h)
			tiny.Eventually(t, "version 1 is gone", func() bool { _, err := p.askGRPC("1", 0); return status.Code(err) == codes.NotFound })
			p.serving("2")
		})
	}
}

// checkVersionsUntil sends queries that need several batches each.
func (p *pool) checkVersionsUntil(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-time.After(time.Millisecond):
		}
		r, err := p.ask(make([]float64, 700)...)
		if errors.Is(err, client.ErrInvalid) || slices.ContainsFunc(r.Scores, func(s float32) bool { return fmt.Sprint(s) != r.ModelVersion }) {
			p.Errorf("an answer that names version %q has the scores %v: %v", r.ModelVersion, slices.Compact(r.Scores), err)
		}
	}
}
