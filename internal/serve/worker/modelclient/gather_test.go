package modelclient

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

func TestATensorInAPooledBufferArrivesWholeAndTheBufferComesBack(t *testing.T) {
	everyScheme(t, func(t *testing.T, scheme string) {
		c, watch := open(t, new(echo).serve(t, scheme)), payload.Watch()
		defer watch.Stop()
		_, err := c.Negotiate(t.Context())
		must(t, err)
		for _, size := range []int{8, 20_000, 600_000} {
			buffer := payload.New(1 << 20)
			raw := buffer.Bytes()[100:][:size]
			_, _ = rand.Read(raw)
			in := oip.Tensor{Name: "x", Datatype: oip.Float32, Shape: []int64{int64(size / 4)}, Raw: raw}
			r, err := c.Infer(t.Context(), &oip.Request{Inputs: []oip.Tensor{in}, Buffer: buffer}, wire.Trace{})
			if err != nil || !bytes.Equal(r.Outputs[0].Raw, raw) {
				t.Fatalf("%d bytes came back changed, or not at all: %v", size, err)
			}
			buffer.Release()
		}
		for giveUp := time.Now().Add(5 * time.Second); len(watch.Held()) > 0; time.Sleep(time.Millisecond) {
			if time.Now().After(giveUp) {
				t.Fatal(watch.Held())
			}
		}
	})
}
