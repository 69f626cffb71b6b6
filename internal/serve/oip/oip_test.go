package oip

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"larkspur/internal/base/tensor"
	pb "larkspur/internal/serve/oip/inference"
)

func anyTensor(t *rapid.T) Tensor {
	d := rapid.SampledFrom(tensor.Datatypes).Draw(t, "datatype")
	rows, columns := rapid.Int64Range(1, 4).Draw(t, "rows"), rapid.Int64Range(1, 3).Draw(t, "columns")
	n := int(rows*columns) * d.Size()
	raw := rapid.SliceOfN(rapid.Byte(), n, n).Draw(t, "raw")
	for i := range rows * columns {
		switch size := int64(d.Size()); {
		case d == tensor.Bytes:
			raw = tensor.AppendString(raw, rapid.String().Draw(t, "element"))
		case d == tensor.Bool:
			raw[i] &= 1
		case d.Float():
			raw[(i+1)*size-1] &^= 4 // JSON keeps no NaN's payload
		}
	}
	return Tensor{Name: rapid.String().Draw(t, "name"), Datatype: d, Shape: []int64{rows, columns}, Raw: raw}
}

func TestRESTRoundTrip(t *testing.T) {
	tensors := rapid.SliceOfN(rapid.Custom(anyTensor), 1, 3)
	rapid.Check(t, func(t *rapid.T) {
		request := &Request{
			ID: rapid.String().Draw(t, "id"), Timeout: time.Duration(rapid.IntRange(0, 60e6).Draw(t, "timeout")) * time.Microsecond,
			Inputs: tensors.Draw(t, "inputs"), Outputs: []string{"scores"}, Binary: rapid.Bool().Draw(t, "binary"),
		}
		h := http.Header{}
		if got, err := ReadRequest(h, request.Write(h)); err != nil || !reflect.DeepEqual(got, request) {
			t.Fatalf("got %+v, %v", got, err)
		}
		response := &Response{"m", "1", request.ID, []Parameter{{Name: "a", Value: "b"}}, request.Inputs, nil}
		if got, err := ReadResponse(h, response.Write(h, request.Binary)); err != nil || !reflect.DeepEqual(got, response) {
			t.Fatalf("got %+v, %v", got, err)
		}
	})
}

func input(fields string) string { return `{"inputs":[{"name":"x",` + fields + `}]}` }

var badBodies = map[string]string{
	`{"inputs":`:                       "isn't JSON",
	`{"id":7}`:                         `number at ".id"`,
	`{"parameters":{"timeout":-1}}`:    "out of range",
	`{"parameters":{"timeout":"1"}}`:   `"timeout" can't be "1"`,
	`{"parameters":{"sequence_id":7}}`: `"sequence_id" is not supported`,
	`{"outputs":[{"name":"scores","parameters":{"shared_memory_offset":2}}]}`:                    `tensor "scores": the parameter "shared_memory_offset" is not supported`,
	input(`"datatype":"INT64","shape":[1],"data":[1],"parameters":{"shared_memory_region":"r"}`): `"shared_memory_region" is not supported`,
	input(`"datatype":"FP32","shape":[1],"data":[1e39]`):                                         "not a FP32",
	`{"inputs":[` + strings.Repeat("{},", 2000) + `{}]}`:                                         "JSON objects",
	input(`"datatype":"STRING","shape":[1],"data":["a"]`):                                        `"STRING"`,
	input(`"datatype":"BYTES","shape":[2],"data":["a",7]`):                                       "value 1, at",
	input(`"datatype":"BYTES","shape":[2],"data":["a"]`):                                         "needs 2 BYTES values, and holds 1",
	input(`"datatype":"BYTES","shape":[1],"data":["` + "\xff" + `"]`):                            "UTF-8",
	input(`"datatype":"FP16","shape":[1],"data":[65520]`):                                        "not a FP16",
	input(`"datatype":"INT8","shape":[1],"data":[128]`):                                          "not a INT8",
	input(`"datatype":"BOOL","shape":[1],"data":[2]`):                                            "not a BOOL",
	input(`"datatype":"INT64","shape":[0,2147483647,2147483647],"data":[]`):                      "impossible shape",
	input(`"datatype":"INT64","shape":[1]`):                                                      "must be an array",
	input(`"datatype":"INT64","shape":[2],"data":[1]`):                                           "needs 2 INT64 values, and holds 1",
	input(`"datatype":"INT64","shape":[2],"data":[1,2.5]`):                                       `value 1, "2.5"`,
	input(`"datatype":"INT64","shape":[1],"data":["1"]`):                                         "value 0",
	input(`"datatype":"FP32","shape":[1],"data":["a NaN b"]`):                                    "value 0",
	input(`"datatype":"UINT32","shape":[1],"data":[4294967296]`):                                 "value 0",
	input(`"datatype":"INT64","shape":[4294967296,4294967296],"data":[]`):                        "impossible shape",
	input(`"datatype":"INT64","shape":[-1,-1],"data":[1]`):                                       "impossible shape",
	input(`"datatype":"INT64","shape":[1],"parameters":{"binary_data_size":8}`):                  "0 bytes are left",
	input(`"datatype":"INT64","shape":[1],"parameters":{"binary_data_size":-8}`):                 "is -8",
}

func TestBadBodiesNameTheCause(t *testing.T) {
	for body, want := range badBodies {
		if _, err := ReadRequest(nil, []byte(body)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.100s: got %v, want %s", body, err, want)
		}
	}
}

func TestOptionsThatAskForNothingAreAccepted(t *testing.T) {
	body := `{"parameters":{"priority":0,"sequence_start":false},"outputs":[{"name":"s","parameters":{"classification":0,"binary_data":true}}]}`
	if r, err := ReadRequest(nil, []byte(body)); err != nil || !r.Binary {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestGRPCRefusesWhatItWouldIgnore(t *testing.T) {
	option := map[string]*pb.InferParameter{"sequence_id": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: 2}}}
	both := &pb.ModelInferRequest_InferInputTensor{Contents: &pb.InferTensorContents{IntContents: []int32{7}}}
	for _, c := range []struct {
		request *pb.ModelInferRequest
		want    string
	}{
		{&pb.ModelInferRequest{Parameters: option}, "sequence_id"},
		{&pb.ModelInferRequest{Inputs: []*pb.ModelInferRequest_InferInputTensor{{Parameters: option}}}, "sequence_id"},
		{&pb.ModelInferRequest{Outputs: []*pb.ModelInferRequest_InferRequestedOutputTensor{{Parameters: option}}}, "sequence_id"},
		{&pb.ModelInferRequest{Inputs: []*pb.ModelInferRequest_InferInputTensor{both}, RawInputContents: [][]byte{{}}}, "both"},
	} {
		if _, err := fromProto(c.request); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%v: got %v", c.request, err)
		}
	}
}

func TestValuesThatJSONLacksPassThrough(t *testing.T) {
	body := `{"id":"NaN \" Infinity","outputs":[{"name":"s","datatype":"FP64","shape":[4],"data":[NaN,Infinity,-Infinity,-0.0]}]}`
	r, err := ReadResponse(nil, []byte(body))
	if err != nil || r.ID != `NaN " Infinity` {
		t.Fatalf("got %+v, %v", r, err)
	}
	written := r.Write(http.Header{}, false)
	again, err := ReadResponse(nil, written)
	if !bytes.Contains(written, []byte("[null,2e308,-2e308,-0.0]")) || err != nil || !reflect.DeepEqual(again, r) {
		t.Errorf("wrote %s, and read %+v, %v", written, again, err)
	}
}

// checkAccepted verifies that whatever a parser accepts can be used, and survives another trip.
func checkAccepted(t *testing.T, r *Request) {
	for _, in := range r.Inputs {
		n := int64(1)
		for _, d := range in.Shape {
			n *= d
		}
		if ids, err := in.AppendUint64s(nil); int(n) != in.Len() || (err == nil && len(ids) != in.Len()) {
			t.Fatalf("%+v gave %d values", in, in.Len())
		}
		if CheckJSON([]Tensor{in}, false, nil) == nil && !json.Valid(appendData(nil, &in)) {
			t.Fatalf("%+v is written as %s", in, appendData(nil, &in))
		}
	}
	r.Binary = true
	h := http.Header{}
	again, err := ReadRequest(h, r.Write(h))
	if err != nil && !strings.Contains(err.Error(), "JSON objects") {
		t.Fatal(err)
	}
	for i := 0; err == nil && i < len(r.Inputs); i++ {
		if !bytes.Equal(again.Inputs[i].Raw, r.Inputs[i].Raw) {
			t.Fatalf("%+v came back as %+v", r, again)
		}
	}
}

func FuzzReadRequest(f *testing.F) {
	for body := range badBodies {
		f.Add(body, "")
	}
	f.Add(input(`"datatype":"FP32","shape":[2,1],"data":[[1e3],[null]]`), "")
	f.Add(input(`"datatype":"BYTES","shape":[2,1],"data":[["a\"{"],["\u00e9"]]`), "")
	f.Add(input(`"datatype":"BYTES","shape":[1],"parameters":{"binary_data_size":5}`), "\x01\x00\x00\x00a")
	f.Add(input(`"datatype":"BF16","shape":[2],"data":[0.1,-1e999]`), "")
	f.Add(input(`"datatype":"INT32","shape":[1],"parameters":{"binary_data_size":4}`), "abcd")
	f.Fuzz(func(t *testing.T, head, tail string) {
		h := http.Header{LengthHeader: {strconv.Itoa(len(head))}}
		id, sure := PeekJSONID(h.Get(LengthHeader), []byte(head+tail))
		if r, err := ReadRequest(h, []byte(head+tail)); err == nil {
			if sure && id != r.ID {
				t.Fatalf("the ID is %q, and was peeked as %q", r.ID, id)
			}
			checkAccepted(t, r)
		}
	})
}

func FuzzReadProto(f *testing.F) {
	in := &pb.ModelInferRequest_InferInputTensor{Datatype: "INT32", Shape: []int64{1}, Contents: &pb.InferTensorContents{IntContents: []int32{7}}}
	for _, raw := range [][][]byte{nil, {[]byte("abcd")}} {
		b, _ := proto.Marshal(&pb.ModelInferRequest{Inputs: []*pb.ModelInferRequest_InferInputTensor{in}, RawInputContents: raw})
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, err := WeighProto(b); err != nil {
			return
		}
		r, err := ReadProto(b)
		if err != nil {
			return
		}
		checkAccepted(t, new(*r))
		if id, sure := PeekProtoID(b); sure && id != r.ID {
			t.Fatalf("the ID is %q, and was peeked as %q", r.ID, id)
		}
		var p pb.ModelInferRequest
		if proto.Unmarshal(b, &p) != nil {
			return // for a string that ReadProto has no use for
		}
		if r.ID != p.GetId() || r.Model != p.GetModelName() || r.Version != p.GetModelVersion() || len(r.Inputs) != len(p.GetInputs()) {
			t.Fatalf("read %+v, and the generated code %v", r, &p)
		}
		for i, in := range p.GetInputs() {
			want := Tensor{Name: in.GetName(), Datatype: Datatype(in.GetDatatype()), Shape: in.GetShape()}
			want.Raw, _ = rawContents(in.GetContents(), want.Datatype)
			if r.Binary {
				want.Raw = p.GetRawInputContents()[i]
			}
			want.Parameters, _ = passingFromProto(in.GetParameters()).forModel()
			if fmt.Sprint(want) != fmt.Sprint(r.Inputs[i]) {
				t.Fatalf("read %v, and the generated code %v", r.Inputs[i], want)
			}
		}
	})
}

func fromProto(p *pb.ModelInferRequest) (*Request, error) {
	b, _ := proto.Marshal(p)
	return ReadProto(b)
}

func TestEveryKindOfNumberIsATimeout(t *testing.T) {
	for _, c := range []struct {
		value *pb.InferParameter
		ok    bool
	}{
		{&pb.InferParameter{ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: 5000}}, true},
		{&pb.InferParameter{ParameterChoice: &pb.InferParameter_Uint64Param{Uint64Param: 5000}}, true},
		{&pb.InferParameter{ParameterChoice: &pb.InferParameter_DoubleParam{DoubleParam: 5000}}, true},
		{&pb.InferParameter{ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: -1}}, false},
		{&pb.InferParameter{ParameterChoice: &pb.InferParameter_StringParam{StringParam: "5000"}}, false},
		{&pb.InferParameter{ParameterChoice: &pb.InferParameter_BoolParam{}}, false},
	} {
		r, err := fromProto(&pb.ModelInferRequest{Parameters: map[string]*pb.InferParameter{"timeout": c.value}})
		if c.ok != (err == nil) || (c.ok && r.Timeout != 5*time.Millisecond) {
			t.Errorf("%v: got %+v, %v", c.value, r, err)
		}
	}
}

func TestTheGeneratedCodeReadsOurResponses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		output, raw, text := anyTensor(t), rapid.Bool().Draw(t, "raw"), rapid.StringN(0, 200, -1)
		r := &Response{"m", text.Draw(t, "version"), text.Draw(t, "id"), []Parameter{{Name: "a", Value: text.Draw(t, "value")}}, []Tensor{output}, nil}
		failure, got := text.Draw(t, "failure"), new(pb.ModelStreamInferResponse)
		out := &pb.ModelInferResponse_InferOutputTensor{Name: output.Name, Datatype: string(output.Datatype), Shape: output.Shape}
		want := &pb.ModelInferResponse{
			ModelName: "m", ModelVersion: r.Version, Id: r.ID, Outputs: []*pb.ModelInferResponse_InferOutputTensor{out},
			Parameters: map[string]*pb.InferParameter{"a": {ParameterChoice: &pb.InferParameter_StringParam{StringParam: r.Parameters[0].Value}}},
		}
		out.Contents = typed(&output)
		if raw || out.GetContents() == nil {
			out.Contents, want.RawOutputContents = nil, [][]byte{output.Raw}
		} else if again, err := rawContents(out.GetContents(), output.Datatype); err != nil || !bytes.Equal(again, output.Raw) {
			t.Fatalf("%v was read as %x, %v", out, again, err)
		}
		if err := proto.Unmarshal(r.AppendStreamed(nil, raw, failure), got); err != nil || got.GetErrorMessage() != failure || !proto.Equal(got.GetInferResponse(), want) {
			t.Fatalf("got %v, %v; want %v", got, err, want)
		}
	})
}

func TestPeekingFindsTheIDThatDecodingWould(t *testing.T) {
	for body, want := range map[string]string{
		`{"inputs":[{"id":"no","data":[1]}], "ID" : "a"}`: "a",
		`{"id":"first","id":"last"}`:                      "last",
		`{"id":"id","parameters":{"id":"{"}}`:             "id",
		`{"inputs":[]}`:                                   "",
		`{"id":"a\"b"}`:                                   "unsure",
		`{"id":"a","id":null}`:                            "unsure",
		`{"id":"a"`:                                       "unsure",
	} {
		if id, sure := PeekJSONID("", []byte(body)); sure == (want == "unsure") || (sure && id != want) {
			t.Errorf("%s: got %q, %v", body, id, sure)
		}
	}
}

func TestParametersOfOtherServersAreAccepted(t *testing.T) {
	const extra = `"parameters":{"trace_id":"4bf9","priority":2,"content_type":"np","headers":{"a":"b"}}`
	body := `{` + extra + `,"inputs":[{"name":"x","datatype":"INT64","shape":[1],"data":[1],` + extra + `}],"outputs":[{"name":"s",` + extra + `}]}`
	if _, err := ReadRequest(http.Header{}, []byte(body)); err != nil {
		t.Errorf("REST: %v", err)
	}
	trace := map[string]*pb.InferParameter{"trace_id": {ParameterChoice: &pb.InferParameter_StringParam{StringParam: "4bf9"}}}
	if _, err := fromProto(&pb.ModelInferRequest{
		Parameters: trace,
		Inputs: []*pb.ModelInferRequest_InferInputTensor{
			{Name: "x", Datatype: "INT64", Shape: []int64{1}, Contents: &pb.InferTensorContents{Int64Contents: []int64{1}}, Parameters: trace},
		},
		Outputs: []*pb.ModelInferRequest_InferRequestedOutputTensor{{Name: "s", Parameters: trace}},
	}); err != nil {
		t.Errorf("gRPC: %v", err)
	}
}

// typed returns a tensor's typed contents, or nil if the protocol has none for its datatype.
func typed(t *Tensor) *pb.InferTensorContents {
	c := new(pb.InferTensorContents)
	if t.Datatype == tensor.Bytes {
		c.BytesContents = slices.Collect(t.Strings())
		return c
	}
	for i := range t.Len() {
		switch bits := t.Bits(i, t.Datatype.Size()); t.Datatype {
		case tensor.Bool:
			c.BoolContents = append(c.BoolContents, bits != 0)
		case tensor.Int8:
			c.IntContents = append(c.IntContents, int32(int8(bits)))
		case tensor.Int16:
			c.IntContents = append(c.IntContents, int32(int16(bits)))
		case Int32:
			c.IntContents = append(c.IntContents, int32(bits))
		case Int64:
			c.Int64Contents = append(c.Int64Contents, int64(bits))
		case tensor.Uint8, tensor.Uint16, Uint32:
			c.UintContents = append(c.UintContents, uint32(bits))
		case Uint64:
			c.Uint64Contents = append(c.Uint64Contents, bits)
		case Float32:
			c.Fp32Contents = append(c.Fp32Contents, math.Float32frombits(uint32(bits)))
		case Float64:
			c.Fp64Contents = append(c.Fp64Contents, math.Float64frombits(bits))
		default:
			return nil
		}
	}
	return c
}

func TestEvery16BitNumberSurvivesJSON(t *testing.T) {
	for d, h := range halves {
		for bits := range uint64(1 << 16) {
			v := h.value(bits)
			if d == tensor.BFloat16 && !math.IsNaN(v) && v != float64(math.Float32frombits(uint32(bits<<16))) {
				t.Fatalf("BF16 %#x is %v", bits, v)
			}
			if got, err := h.parse(string(AppendFloat(nil, v))); err != nil || (got != bits && !(math.IsNaN(v) && math.IsNaN(h.value(got)))) {
				t.Fatalf("%s %#x is %v, which was read as %#x, %v", d, bits, v, got, err)
			}
		}
	}
	for word, want := range map[string]uint64{"1": 0x3c00, "0.1": 0x2e66, "65519": 0x7bff, "-6e-8": 0x8001, "1e-9": 0, "2049": 0x6800, "2051": 0x6802} {
		if got, err := halves[tensor.Float16].parse(word); got != want || err != nil {
			t.Errorf("FP16 %s: got %#x, %v; want %#x", word, got, err, want)
		}
	}
}

func TestEachOutputComesInTheFormAskedFor(t *testing.T) {
	r, err := ReadRequest(nil, []byte(`{"parameters":{"binary_data_output":true},"outputs":[{"name":"a"},{"name":"b","parameters":{"binary_data":false}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	one := func(name string) Tensor {
		return Tensor{Name: name, Datatype: tensor.Uint8, Shape: []int64{1}, Raw: []byte("A")}
	}
	got := (&Response{Outputs: []Tensor{one("a"), one("b")}, Plain: r.Plain}).Write(http.Header{}, r.Binary)
	if !bytes.HasSuffix(got, []byte(`"data":[65]}]}A`)) {
		t.Errorf("got %s", got)
	}
}

func TestManyStringsAreNotTooManyFields(t *testing.T) {
	in := Tensor{Name: "s", Datatype: tensor.Bytes, Shape: []int64{10_000}, Raw: bytes.Repeat(tensor.AppendString(nil, `{"a":{}}`), 10_000)}
	body := (&Request{Inputs: []Tensor{in}}).Write(http.Header{})
	_, tooHeavy := WeighJSON("", body)
	if r, err := ReadRequest(nil, body); tooHeavy != nil || err != nil || !bytes.Equal(r.Inputs[0].Raw, in.Raw) {
		t.Errorf("REST: %v, %v", tooHeavy, err)
	}
	message, _ := proto.Marshal(&pb.ModelInferRequest{Inputs: []*pb.ModelInferRequest_InferInputTensor{{Name: "s", Datatype: "BYTES", Shape: in.Shape, Contents: typed(&in)}}})
	_, tooHeavy = WeighProto(message)
	if r, err := ReadProto(message); tooHeavy != nil || err != nil || !bytes.Equal(r.Inputs[0].Raw, in.Raw) {
		t.Errorf("gRPC: %v, %v", tooHeavy, err)
	}
}
