// Command bare-grpc is the least that a model server can be: it gives the simulated model's scores by gRPC, on grpc-go.
//
// In tools/haproxy-compare it stands behind HAProxy, behind the bare relay, and behind larkspur's workers.
package main

import (
	"context"
	"flag"
	"log"

	"larkspur/internal/base/burst"
	"larkspur/tools/internal/bare"
)

const usualCalls = 64

func main() {
	var m bare.Model
	addr := flag.String("listen", "127.0.0.1:8001", "where to listen")
	pem := flag.String("pem", "", "serve TLS, with the certificate and key in this file")
	flag.IntVar(&m.Features, "features", 0, "the features of each product, as its metadata declares them")
	flag.DurationVar(&m.Delay, "delay", 0, "how long each call takes at least")
	flag.Parse()
	l, err := burst.ListenConfig().Listen(context.Background(), "tcp", *addr)
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(m.Serve(l, *pem, usualCalls))
}
