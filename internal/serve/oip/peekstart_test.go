package oip

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/tensor"
)

// wideRequest has tensors after its largest, as a ranking query with request bytes does.
func wideRequest(t testing.TB, rows int64) []byte {
	r := Request{Model: "ranker", ID: "first", Timeout: time.Second, Inputs: []Tensor{
		{Name: "products", Datatype: Uint64, Shape: []int64{rows}},
		{Name: "features", Datatype: tensor.Float32, Shape: []int64{rows, 32}},
		{Name: "empty", Datatype: tensor.Float16, Shape: []int64{rows, 0}},
		{Name: "request_bytes", Datatype: tensor.Uint8, Shape: []int64{20 * rows}},
	}}
	for i := range r.Inputs {
		input := &r.Inputs[i]
		size := int64(input.Datatype.Size())
		for _, dimension := range input.Shape {
			size *= dimension
		}
		input.Raw = make([]byte, size)
	}
	message, err := proto.Marshal(r.Proto())
	if err != nil {
		t.Fatal(err)
	}
	return message
}

func TestAPeekIsSureOfAStartThatEndsInAnyTensor(t *testing.T) {
	message := wideRequest(t, 200)
	for _, length := range []int{1000, 4 << 10, 16 << 10, len(message) - 1} {
		if id, sure := PeekProtoStart(message[:length], int64(len(message))); !sure || id != "first" {
			t.Errorf("%d of %d bytes give %q, %v", length, len(message), id, sure)
		}
	}
}

func TestAPeekIsNotSureOfAStartWithRoomForAnotherID(t *testing.T) {
	message := appendField(wideRequest(t, 200), fieldID, "")
	for length := range message {
		if _, sure := PeekProtoStart(message[:length], int64(len(message))); sure {
			t.Fatalf("it was sure after %d of %d bytes", length, len(message))
		}
	}
}

func FuzzNoValidRequestGainsAnotherIDOrADateAfterAStartThatIsSure(f *testing.F) {
	message := wideRequest(f, 1)
	second := appendField(nil, fieldID, []byte("second"))
	f.Add(message)
	f.Add(slices.Concat(message, second))
	f.Add(slices.Concat(message[:len(message)-len(second)], second))
	f.Fuzz(func(t *testing.T, message []byte) {
		if _, err := WeighProto(message); err != nil {
			return
		}
		whole, err := ReadProto(message)
		if err != nil {
			whole = nil // the peek must still survive it
		}
		for length := range min(len(message), 1<<10) {
			id, sure := PeekProtoStart(message[:length], int64(len(message)))
			if sure && whole != nil && (id != whole.ID || !whole.SentAt.IsZero()) {
				t.Fatalf("%d bytes give %q, and the whole has %q and %v", length, id, whole.ID, whole.SentAt)
			}
		}
	})
}
