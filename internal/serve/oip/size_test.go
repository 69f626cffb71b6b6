package oip_test

import (
	"bytes"
	"runtime"
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
)

func TestATypedAnswerTakesNoMemoryBeyondItsMeasuredSize(t *testing.T) {
	const bytesEach = 1 << 20
	for _, d := range []oip.Datatype{tensor.Int8, tensor.Uint8, tensor.Int16, oip.Int64, oip.Float32, tensor.Float16, tensor.Bytes} {
		raw := bytes.Repeat([]byte{0xff}, bytesEach)
		if d == tensor.Bytes {
			raw = bytes.Repeat(tensor.AppendString(nil, []byte("text")), bytesEach/8)
		}
		out := oip.Tensor{Name: "y", Datatype: d, Raw: raw}
		out.Shape = []int64{int64(out.Len())}
		r := &oip.Response{Model: "m", ID: "a", Outputs: []oip.Tensor{out, out}}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		size := r.ProtoSize(false)
		message := r.AppendStreamed(make([]byte, 0, size), false, "")
		runtime.ReadMemStats(&after)
		if took := int(after.TotalAlloc - before.TotalAlloc); len(message) > size || len(message) < size-1000 || took > size+bytesEach/2 {
			t.Errorf("%s: measured as %d bytes, it has %d and took %d", d, size, len(message), took)
		}
	}
}
