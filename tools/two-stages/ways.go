package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/route"
)

const pipeline = "search"

// waysInto connects to a cluster by each protocol. The stock callers use each dispatcher in turn, and every query has an ID to win.
func waysInto(ctx context.Context, file string, deadline time.Duration) ([]*way, error) {
	var cluster struct {
		Dispatchers []struct{ Addr, HTTP, GRPC string }
	}
	text, err := os.ReadFile(file)
	if err := errors.Join(err, json.Unmarshal(text, &cluster)); err != nil {
		return nil, err
	}
	var services []pb.GRPCInferenceServiceClient
	for _, d := range cluster.Dispatchers {
		channel, err := grpc.NewClient(d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			return nil, err
		}
		services = append(services, pb.NewGRPCInferenceServiceClient(channel))
	}
	native, err := client.Dial(ctx, client.Config{Addrs: []string{cluster.Dispatchers[0].Addr}, Deadline: deadline})
	newID := func() string { return route.FreshID()[:20] }
	request := func(inputs []oip.Tensor) *oip.Request {
		return &oip.Request{ID: newID(), Model: pipeline, Inputs: inputs, Timeout: deadline}
	}
	var byGRPC, byREST int
	models := "http://" + cluster.Dispatchers[0].HTTP + "/v2/models/"
	return []*way{
		{name: "the Go client", rank: func(ctx context.Context, inputs []oip.Tensor) (products []ranked, _ time.Duration, _ error) {
			began := time.Now()
			r, err := native.Score(ctx, client.Query{ID: newID(), Model: pipeline, Inputs: inputs})
			took := time.Since(began)
			for i, position := range r.Positions {
				products = append(products, ranked{position, tensor.Find(r.Outputs, tensor.Scores).Number(i)})
			}
			return products, took, err
		}},
		{name: "gRPC", rank: func(ctx context.Context, inputs []oip.Tensor) ([]ranked, time.Duration, error) {
			byGRPC++
			began := time.Now()
			message, err := services[byGRPC%len(services)].ModelInfer(ctx, request(inputs).Proto())
			if err != nil {
				return nil, 0, err
			}
			r, err := oip.ResponseFromProto(message)
			return read(r), time.Since(began), err
		}},
		{name: "REST", rank: func(ctx context.Context, inputs []oip.Tensor) ([]ranked, time.Duration, error) {
			byREST++
			r, took, err := post(ctx, "http://"+cluster.Dispatchers[byREST%len(services)].HTTP+"/v2/models/"+pipeline, request(inputs))
			return read(r), took, err
		}},
		inTwoCalls("two calls through it by REST", models+"light", models+"dlrm", deadline),
	}, err
}

// post calls the model at a URL, with binary tensors.
func post(ctx context.Context, url string, r *oip.Request) (*oip.Response, time.Duration, error) {
	began, header := time.Now(), http.Header{}
	url, _, _ = strings.Cut(url, "?")
	r.Binary = true
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/infer", bytes.NewReader(r.Write(header)))
	if err != nil {
		return nil, 0, err
	}
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil, 0, errors.Join(err, fmt.Errorf("%s: %s", response.Status, body))
	}
	answer, err := oip.ReadResponse(response.Header, body)
	return answer, time.Since(began), err
}

// read returns the products in a response, which may be nil.
func read(r *oip.Response) (products []ranked) {
	if r == nil {
		return nil
	}
	positions, _ := client.Values[int32](r.Outputs, tensor.Positions) // without them, the answer is found to differ
	for i, position := range positions {
		products = append(products, ranked{int(position), tensor.Find(r.Outputs, tensor.Scores).Number(i)})
	}
	return products
}
