// Command batcher stands in for an accelerator behind a model server with a dynamic batcher, and prints the model's URL.
//
// It runs no model. Each of its two instances takes all the calls that wait, as Triton's do, and sleeps for the invented curve of
// catalogs/fast.yaml. The bytes are real: a score depends on every byte of its row.
//
//	go run ./tools/batcher --features 128
package main

import (
	"fmt"
	"net"
	"runtime/debug"

	"github.com/alecthomas/kong"
)

type options struct {
	Features uint16 `help:"The FP32 features of each product, beside its ID."`
	GRPC     bool   `name:"grpc" help:"Serve gRPC in place of REST."`
}

func main() {
	var o options
	kong.Parse(&o).FatalIfErrorf(o.run())
}

func (o *options) run() error {
	// Its heap is tiny, so it collects only when that has grown to garbageBytes.
	const garbageBytes = 1 << 30
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(garbageBytes)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	scheme, serve := "http", serveREST
	if o.GRPC {
		scheme, serve = "grpc", serveGRPC
	}
	fmt.Printf("%s://%s%s?per_row=*&max_batch_size=%d\n", scheme, l.Addr(), path, largestBatch)
	return serve(newModel(int(o.Features)), l)
}
