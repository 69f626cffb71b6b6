package oipbackend_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/tensor"
	"larkspur/lab/tiny"
)

// BenchmarkExtras times one ranking query after another, from each interface to a model server and back, all in this
// process. "parameters" sends three and gets six, and "history" sends 4 KiB of request bytes.
func BenchmarkExtras(b *testing.B) {
	three := parameters(map[string]any{"content_type": "np", "top": 10, "temperature": 0.5})
	for _, extras := range []string{"none", "parameters", "history"} {
		b.Run(extras, func(b *testing.B) {
			h, random := newHasher(), rand.New(rand.NewPCG(1, 1))
			h.silent = extras != "parameters"
			if extras == "history" {
				h.inputs = append(h.inputs, spec("request_bytes", tensor.Uint8, -1, -1), spec("request_index", tensor.Int32, -1))
			}
			ways := everyWayOf(b, h.serve(b, true)+declared, hasherQuery(random, 1, true, false),
				tiny.Deadline, catalog.Point{Products: 1, Time: 200 * time.Microsecond}, catalog.Point{Products: 10_000, Time: time.Millisecond})
			for _, rows := range []int{10, 10_000} {
				r := hasherQuery(random, rows, true, false)
				r.Parameters = client.Parameters{}
				switch extras {
				case "parameters":
					r.Parameters = three
				case "history":
					r.Inputs = append(r.Inputs, client.NewTensor("request_bytes", make([]byte, 4096), 4096))
				}
				for _, way := range []string{"Go", "JSON", "binary", "gRPC", "stream", "proxy gRPC"} {
					b.Run(fmt.Sprint(way, "/", rows), func(b *testing.B) {
						for b.Loop() {
							if _, err := ways[way](r); err != nil {
								b.Fatal(err)
							}
						}
					})
				}
			}
		})
	}
}
