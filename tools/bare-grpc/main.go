// Command bare-grpc is the least that a model server can be: it gives the simulated model's scores by gRPC, on grpc-go.
//
// In tools/haproxy-compare it stands behind HAProxy, behind the bare relay, and behind larkspur's workers.
package main

import (
	"context"
	"flag"
	"log"
	"runtime/debug"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	pb "larkspur/internal/serve/oip/inference"

	"larkspur/internal/base/burst"
)

const (
	windowBytes     = 16 << 20
	bufferBytes     = 256 << 10
	maxMessageBytes = 1 << 30
	// Its heap is tiny, so it collects only when that has grown to garbageBytes.
	garbageBytes  = 256 << 20
	streamWorkers = 64
)

func main() {
	var m model
	addr := flag.String("listen", "127.0.0.1:8001", "where to listen")
	pem := flag.String("pem", "", "serve TLS, with the certificate and key in this file")
	flag.IntVar(&m.features, "features", 0, "the features of each product, as its metadata declares them")
	flag.DurationVar(&m.delay, "delay", 0, "how long each call takes at least")
	flag.Parse()
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(garbageBytes)
	options := []grpc.ServerOption{
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes), grpc.ReadBufferSize(bufferBytes),
		grpc.MaxRecvMsgSize(maxMessageBytes), grpc.NumStreamWorkers(streamWorkers),
	}
	if *pem != "" {
		security, err := credentials.NewServerTLSFromFile(*pem, *pem)
		if err != nil {
			log.Fatal(err)
		}
		options = append(options, grpc.Creds(security))
	}
	l, err := burst.ListenConfig().Listen(context.Background(), "tcp", *addr)
	if err != nil {
		log.Fatal(err)
	}
	server := grpc.NewServer(options...)
	pb.RegisterGRPCInferenceServiceServer(server, &m)
	log.Fatal(server.Serve(l))
}
