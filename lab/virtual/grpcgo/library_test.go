package grpcgo_test

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/node"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/cut"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
	"larkspur/lab/virtual/grpcgo"
)

const (
	window, timeout = 1 << 20, 120 * time.Millisecond
	callEvery, step = time.Millisecond, 200 * time.Millisecond
	faultAt, lasts  = time.Second, 4 * time.Second
)

var params = grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: 5 * time.Second}

// caller starts a call, and later says where it went and how it ended.
type caller func(r *pb.ModelInferRequest, ended func(addr string, code codes.Code))

func library(t *testing.T, server string) caller {
	conn, err := bubble.NewChannel(t, "xds:///shop", bubble.XDS(t, "", server), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDisableRetry(), grpc.WithConnectParams(params), grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	conn.Connect()
	return func(r *pb.ModelInferRequest, ended func(string, codes.Code)) {
		go func() {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			var picked peer.Peer
			_, err := pb.NewGRPCInferenceServiceClient(conn).ModelInfer(ctx, r, grpc.Peer(&picked))
			ended(fmt.Sprint(picked.Addr), status.Code(err))
		}()
	}
}

type modelCall struct {
	grpcgo.Call
	ended func(string, codes.Code)
}

func (*modelCall) Message([]byte)                    {}
func (c *modelCall) Ended(code codes.Code, _ string) { c.ended(c.Peer().String(), code) }

func model(t *testing.T, server string) caller {
	var ch *grpcgo.Channel
	n := tiny.StartNode(t, node.Client, func(loop node.Env) {
		servers := []netip.AddrPort{netip.MustParseAddrPort(server)}
		ch = grpcgo.NewChannel(loop.(*bubble.Node).Process, grpcgo.Options{Target: "shop", Servers: servers, Connect: params, Window: window})
	})
	return func(r *pb.ModelInferRequest, ended func(string, codes.Code)) {
		message, _ := proto.Marshal(r)
		n.Post(func() {
			c := &modelCall{ended: ended}
			c.Method, c.Handler, c.Deadline = pb.GRPCInferenceService_ModelInfer_FullMethodName, c, n.Now()+timeout
			c.Send(message)
			c.CloseSend()
			ch.Start(&c.Call)
		})
	}
}

func query(bytes int) *pb.ModelInferRequest {
	r := &pb.ModelInferRequest{ModelName: "ranker", RawInputContents: [][]byte{make([]byte, 8), make([]byte, 8), make([]byte, bytes)}}
	r.Inputs = []*pb.ModelInferRequest_InferInputTensor{
		{Name: "shopper", Datatype: "UINT64", Shape: []int64{1}}, {Name: "products", Datatype: "UINT64", Shape: []int64{1}},
		{Name: "request_bytes", Datatype: "UINT8", Shape: []int64{int64(bytes)}},
	}
	return r
}

// fate is the dispatcher that has answered a call, or else its code.
type fate string

// history counts the fates of the calls that began in each step.
type history [lasts / step]map[fate]int

// play makes calls through a fault. The first dispatcher is the xDS server.
func play(t *testing.T, connect func(*testing.T, string) caller, fault func(t *testing.T, d []tiny.Dispatcher)) (h history) {
	bubble.Test(t, func(t *testing.T) {
		d := tiny.Start(t, tiny.Options{Deadline: timeout / 2}).Dispatchers
		call, names := connect(t, d[0].GRPC), map[string]fate{d[0].GRPC: "server", d[1].GRPC: "other"}
		time.Sleep(time.Second)
		var open sync.WaitGroup
		var mu sync.Mutex
		for at := time.Duration(0); at < lasts; at += callEvery {
			if at%step == 0 {
				h[at/step] = map[fate]int{}
			}
			if at == faultAt {
				fault(t, d)
			}
			size := 100
			if at%step == step/2 {
				size = 300 << 10 // more than a stream's first window
			}
			open.Add(1)
			call(query(size), func(addr string, code codes.Code) {
				defer open.Done()
				mu.Lock()
				defer mu.Unlock()
				if code == codes.OK {
					h[at/step][names[addr]]++
				} else {
					h[at/step][fate(code.String())]++
				}
			})
			time.Sleep(callEvery)
		}
		open.Wait()
	})
	return h
}

func cutFromCallers(t *testing.T, d tiny.Dispatcher) {
	bubble.Of(t).Do(func() { d.Loop.(*bubble.Node).Cut(cut.Rule{Roles: []node.Role{node.Client}}) })
}

// Both pick gateways at random, so a step's counts can agree only roughly. But a step in which one has left a gateway, or has calls
// fail, and the other doesn't, is off by half of its calls.
func TestTheModelMeetsEachFaultAsTheLibraryDoes(t *testing.T) {
	long.Test(t)
	const tolerance = int(step/callEvery) * 35 / 100 // seven standard deviations
	for name, fault := range map[string]func(*testing.T, []tiny.Dispatcher){
		"none":                  func(*testing.T, []tiny.Dispatcher) {},
		"the server freezes":    func(t *testing.T, d []tiny.Dispatcher) { time.AfterFunc(2*time.Second, d[0].Freeze(t)) },
		"the other freezes":     func(t *testing.T, d []tiny.Dispatcher) { time.AfterFunc(2*time.Second, d[1].Freeze(t)) },
		"the server is killed":  func(_ *testing.T, d []tiny.Dispatcher) { d[0].Kill() },
		"the other is killed":   func(_ *testing.T, d []tiny.Dispatcher) { d[1].Kill() },
		"both are killed":       func(_ *testing.T, d []tiny.Dispatcher) { d[0].Kill(); d[1].Kill() },
		"the server stops":      func(_ *testing.T, d []tiny.Dispatcher) { d[0].Post(func() { d[0].Gateway.Stop(func() {}) }) },
		"the server is cut off": func(t *testing.T, d []tiny.Dispatcher) { cutFromCallers(t, d[0]) },
		"the other is cut off":  func(t *testing.T, d []tiny.Dispatcher) { cutFromCallers(t, d[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			want, got := play(t, library, fault), play(t, model, fault)
			for i := range want {
				differs := func(f fate) bool { return max(got[i][f]-want[i][f], want[i][f]-got[i][f]) > tolerance }
				if slices.ContainsFunc(slices.AppendSeq(slices.Collect(maps.Keys(want[i])), maps.Keys(got[i])), differs) {
					t.Errorf("at %v the library has %v, and the model %v", time.Duration(i)*step, want[i], got[i])
				}
			}
		})
	}
}
