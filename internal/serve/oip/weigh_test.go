package oip

import (
	"bytes"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/wire"
	pb "larkspur/internal/serve/oip/inference"
)

// nested wraps a value in fields with those numbers, the outermost first.
func nested(value []byte, numbers ...protowire.Number) []byte {
	if len(numbers) == 0 {
		return value
	}
	return protowire.AppendBytes(protowire.AppendTag(nil, numbers[0], protowire.BytesType), nested(value, numbers[1:]...))
}

func TestProtoWithTooManyPartsIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		message []byte
		want    string
	}{
		"empty tensors":    {bytes.Repeat(nested(nil, 5), maxFields+1), "fields"},
		"map entries":      {nested(bytes.Repeat(nested(nil, 4), maxFields), 5), "fields"},
		"empty strings":    {nested(bytes.Repeat(nested(nil, 8), maxStrings+1), 5, 5), "strings"},
		"unknown fields":   {bytes.Repeat(nested(nil, 99), maxFields+1), "fields"},
		"packed varints":   {nested(make([]byte, maxNumbers+1), 5, 5, 3), "numbers"},
		"unpacked varints": {nested(bytes.Repeat([]byte{3 << 3, 0}, maxNumbers+1), 5), "numbers"},
		"many packed runs": {nested(bytes.Repeat(nested(make([]byte, 1000), 3), 1000), 5, 5), "pieces"},
		"groups":           {bytes.Repeat([]byte{15<<3 | 3}, 1000), "not a valid"},
		"cut short":        {nested([]byte("abc"), 3)[:3], "not a valid"},
	} {
		if _, err := WeighProto(c.message); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %s", name, err, c.want)
		}
	}
}

func TestJSONWithTooManyPartsIsRefused(t *testing.T) {
	many := strings.Repeat("0,", maxFields) + "0"
	for body, want := range map[string]string{
		`{"inputs":[` + many + `]}`:                                         "fields",
		`{"inputs":[{"name":"data","shape":[` + many + `]}]}`:               "fields",
		`{"inputs":[{"data":[1],"shape":[` + many + `]}]}`:                  "fields",
		`{"id":"\\","parameters":{"a":{"data":[` + many + `]}}}`:            "fields",
		`{"inputs":[{"data":[` + strings.Repeat("0,", maxNumbers) + `0]}]}`: "numbers",
		strings.Repeat("[", 100):                                            "nested",
	} {
		if _, err := WeighJSON("", []byte(body)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.50s: got %v, want %s", body, err, want)
		}
	}
}

func TestLargestQueryIsNotRefused(t *testing.T) {
	const products, features = wire.MaxProducts, wire.MaxRowBytes/4/wire.MaxProducts - 1
	r := &Request{ID: "a", Inputs: []Tensor{
		{Name: "products", Datatype: Uint32, Shape: []int64{products}, Raw: make([]byte, 4*products)},
		{Name: "features", Datatype: Float32, Shape: []int64{products, features}, Raw: bytes.Repeat([]byte(",[,["), products*features)},
	}}
	h := http.Header{}
	r.Binary = true
	body := r.Write(h)
	if _, err := WeighJSON(h.Get(LengthHeader), body); err != nil {
		t.Error(err)
	}
	row := "[" + strings.Repeat("0,", features-1) + "0]"
	if _, err := WeighJSON("", []byte(`{"inputs":[{"data":[`+strings.Repeat(row+",", products-1)+row+`]}]}`)); err != nil {
		t.Error(err)
	}
	message, _ := proto.Marshal(&pb.ModelInferRequest{Id: "a", Inputs: []*pb.ModelInferRequest_InferInputTensor{
		{Shape: []int64{products}, Contents: &pb.InferTensorContents{UintContents: make([]uint32, products)}},
		{Shape: []int64{products, features}, Contents: &pb.InferTensorContents{Fp32Contents: make([]float32, products*features)}},
	}})
	id, _ := PeekProtoID(message[:100])
	if _, err := WeighProto(message); err != nil || id != "a" {
		t.Errorf("got %v, and the ID %q", err, id)
	}
}

// FuzzWeightCoversWhatIsDecoded repeats a piece, since it takes many of one to show what each costs.
func FuzzWeightCoversWhatIsDecoded(f *testing.F) {
	f.Add([]byte{}, nested(nil, 5), []byte{})
	f.Add([]byte{}, nested(nested(nil, 4), 6), []byte{})
	f.Add([]byte{}, nested(make([]byte, 500), 5, 5, 3), []byte{})
	f.Add([]byte(`{"inputs":[`), []byte(`null,`), []byte(`null]}`))
	f.Add([]byte(`{"inputs":[{"name":"a","datatype":"INT64","shape":[20001],"data":[`), bytes.Repeat([]byte(`0,`), 100), []byte(`0]}]}`))
	f.Fuzz(func(t *testing.T, head, piece, tail []byte) {
		const slack = 64 << 10 // for the decoders' own tables
		body := bytes.Join([][]byte{head, bytes.Repeat(piece, 200), tail}, nil)
		covers := func(weight int64, decode func() any) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			decode() // so that the tables are built
			runtime.ReadMemStats(&after)
			if int64(after.TotalAlloc-before.TotalAlloc) <= weight+slack {
				return // it can't keep more than it allocates, and collections are slow
			}
			runtime.GC()
			runtime.ReadMemStats(&before)
			decoded := decode()
			runtime.GC()
			runtime.ReadMemStats(&after)
			runtime.KeepAlive(decoded)
			if int64(after.HeapAlloc)-int64(before.HeapAlloc) > weight+slack {
				t.Errorf("it weighs %d bytes, and takes %d", weight, after.HeapAlloc-before.HeapAlloc)
			}
		}
		PeekProtoID(body)
		if weight, err := WeighProto(body); err == nil {
			covers(weight, func() any { r, _ := ReadProto(body); return r })
		}
		if weight, err := WeighJSON("", body); err == nil {
			covers(weight, func() any { r, _ := ReadRequest(nil, body); return r })
		}
	})
}
