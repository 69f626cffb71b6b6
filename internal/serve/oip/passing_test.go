package oip

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"larkspur/internal/base/tensor"
	pb "larkspur/internal/serve/oip/inference"
)

// passed returns the JSON in which a REST server gets a parameter that a caller has written like this.
func passed(value string) (string, error) {
	r, err := ReadRequest(nil, []byte(`{"parameters":{"p":`+value+`}}`))
	if err != nil {
		return "", err
	}
	return strings.TrimSuffix(strings.TrimPrefix(string(r.Write(http.Header{})), `{"parameters":{"p":`), `},"inputs":[]}`), nil
}

func TestAJSONValueKeepsItsType(t *testing.T) {
	for sent, want := range map[string]string{
		"0": "0", "-0": "-0.0", "1": "1", "1.0": "1.0", "1e2": "100.0", "1E+30": "1e+30", "0.1": "0.1", "1e999": "2e308", "-1e999": "-2e308",
		"9007199254740993": "9007199254740993", "18446744073709551615": "18446744073709551615", "-9223372036854775808": "-9223372036854775808",
		"123456789012345678901234567890": "123456789012345678901234567890", "true": "true", "false": "false", "null": "null",
		`"1"`: `"1"`, `""`: `""`, `"\u00e9"`: `"é"`, `[1, 2.0]`: `[1, 2.0]`, `{"a": {"b": null}}`: `{"a": {"b": null}}`,
	} {
		if got, err := passed(sent); got != want || err != nil {
			t.Errorf("%s was passed as %s, %v; want %s", sent, got, err, want)
		}
	}
}

func TestAParameterThatIsNotTextIsRefused(t *testing.T) {
	for _, members := range []string{`"p":"\ud83d"`, "\"p\":\"\xff\"", `"\ud83d":1`, "\"\xff\":1", "\"p\":[\"\xff\"]"} {
		if r, err := ReadRequest(nil, []byte(`{"parameters":{`+members+`}}`)); err == nil {
			t.Errorf("%q was read as %v", members, r.Parameters)
		}
	}
}

func TestOnlyTheModelsParametersArePassedOn(t *testing.T) {
	const hop = `"trace_id":"t","traceparent":"t","sequence_id":0,"sequence_start":false,"shared_memory_region":"","classification":0,"sequence_length":9`
	r, err := ReadRequest(nil, []byte(`{"parameters":{"timeout":5,"priority":2,"shopper":7,"sent_at":9,"binary_data_output":false,`+hop+`},
		"inputs":[{"name":"x","datatype":"INT8","shape":[],"data":[1],"parameters":{`+hop+`}}],
		"outputs":[{"name":"y","parameters":{"binary_data":false,`+hop+`}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	for _, set := range []tensor.Parameters{r.Parameters, r.Inputs[0].Parameters, r.OutputParameters["y"]} {
		if set.String() != "{sequence_length=9}" {
			t.Errorf("got %v", set)
		}
	}
}

func TestTheClusterReadsExactlyTheParametersThatAreNamedAsItsOwn(t *testing.T) {
	for _, name := range []string{"timeout", "priority", "shopper", "sent_at", "deadline"} {
		r, err := ReadRequest(nil, fmt.Appendf(nil, `{"parameters":{%q:1}}`, name))
		if err != nil || r.Parameters.IsZero() != tensor.ForCluster(name) {
			t.Errorf("%s: got %+v, %v", name, r, err)
		}
	}
}

func TestAParameterThatTheServersProtocolLacksIsRefused(t *testing.T) {
	list, _ := ReadRequest(nil, []byte(`{"outputs":[{"name":"y","parameters":{"p":[1]}}]}`))
	notANumber := new(Request)
	notANumber.Parameters, _ = tensor.NewParameters(tensor.DoubleParameter("p", math.NaN()))
	if !errors.Is(list.CheckProto(), ErrNoForm) || list.CheckJSON() != nil || !errors.Is(notANumber.CheckJSON(), ErrNoForm) || notANumber.CheckProto() != nil {
		t.Error(list.CheckProto(), list.CheckJSON(), notANumber.CheckJSON(), notANumber.CheckProto())
	}
}

func anyProtoParameters(t *rapid.T) map[string]*pb.InferParameter {
	value := rapid.Custom(func(t *rapid.T) *pb.InferParameter {
		p := new(pb.InferParameter)
		switch rapid.IntRange(0, 5).Draw(t, "kind") {
		case 0:
			p.ParameterChoice = &pb.InferParameter_BoolParam{BoolParam: rapid.Bool().Draw(t, "bool")}
		case 1:
			p.ParameterChoice = &pb.InferParameter_Int64Param{Int64Param: rapid.Int64().Draw(t, "int")}
		case 2:
			p.ParameterChoice = &pb.InferParameter_Uint64Param{Uint64Param: rapid.Uint64().Draw(t, "uint")}
		case 3:
			p.ParameterChoice = &pb.InferParameter_DoubleParam{DoubleParam: rapid.Float64Range(math.Inf(-1), math.Inf(1)).Draw(t, "double")}
		case 4:
			p.ParameterChoice = &pb.InferParameter_StringParam{StringParam: rapid.String().Draw(t, "string")}
		}
		return p
	})
	return rapid.MapOfN(rapid.StringN(0, 4, -1), value, 0, 4).Draw(t, "parameters")
}

func TestGRPCParametersPassAsTheGeneratedCodeHasThem(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := &pb.ModelInferRequest{
			Parameters: anyProtoParameters(t), RawInputContents: [][]byte{{1}},
			Inputs:  []*pb.ModelInferRequest_InferInputTensor{{Name: "x", Datatype: "INT8", Parameters: anyProtoParameters(t)}},
			Outputs: []*pb.ModelInferRequest_InferRequestedOutputTensor{{Name: "y", Parameters: anyProtoParameters(t)}},
		}
		if r, err := fromProto(request); err != nil || !proto.Equal(r.Proto(), request) {
			t.Fatalf("%v was read as %+v, %v", request, r, err)
		}
		response, got := &pb.ModelInferResponse{
			Parameters: anyProtoParameters(t), RawOutputContents: [][]byte{{1}},
			Outputs: []*pb.ModelInferResponse_InferOutputTensor{{Name: "y", Datatype: "INT8", Parameters: anyProtoParameters(t)}},
		}, new(pb.ModelInferResponse)
		r, err := ResponseFromProto(response)
		if err != nil {
			t.Fatal(err)
		}
		encoded := r.AppendProto(nil, true)
		if err := proto.Unmarshal(encoded, got); err != nil || !proto.Equal(got, response) || len(encoded) > r.ProtoSize(true) {
			t.Fatalf("%v was written as %v, %v", response, got, err)
		}
	})
}

func TestAParameterThatLooksLikeDataIsNoPlaceToCutALargeAnswer(t *testing.T) {
	r, err := ReadResponse(nil, []byte(`{"parameters":{"data":[1],"p":{"data":[]}},"outputs":[{"name":"y","datatype":"INT8","shape":[2],"parameters":{"data":[2]},"data":[7,8]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	text, _ := r.Pieces(http.Header{}, false, 1)
	var got []byte
	for piece := range text {
		got = append(got, piece...)
	}
	if want := r.Write(http.Header{}, false); !bytes.Equal(got, want) {
		t.Errorf("got %s, want %s", got, want)
	}
}

// FuzzParameters holds whatever is accepted to encoding/json's reading of it, on the way to the model and on the way back.
func FuzzParameters(f *testing.F) {
	for _, members := range []string{`"a":1,"a":"b"`, `"":-0,"x":1e400`, `"a":{"b":[null]},"\u00e9":"\ud83d\udc5f"`, `"a":18446744073709551616`} {
		f.Add(members)
	}
	decode := func(body []byte) map[string]any {
		var message struct{ Parameters map[string]any }
		_ = json.Unmarshal(body, &message) // it skips a number that is too large, in both texts alike
		return message.Parameters
	}
	f.Fuzz(func(t *testing.T, members string) {
		body := []byte(`{"parameters":{` + members + `}}`)
		r, err := ReadRequest(nil, body)
		if err != nil || !json.Valid([]byte("{"+members+"}")) {
			return
		}
		response := Response{Parameters: slices.Collect(r.Parameters.All())}
		if err := proto.Unmarshal(response.AppendProto(nil, true), new(pb.ModelInferResponse)); err != nil {
			t.Fatal(err)
		}
		for _, written := range [][]byte{r.Write(http.Header{}), response.Write(http.Header{}, false)} {
			if again, err := ReadRequest(nil, written); err != nil || again.Parameters != r.Parameters {
				t.Fatalf("%s was written as %s, and read as %+v, %v", body, written, again, err)
			}
			sent, got := decode(body), decode(written)
			for p := range r.Parameters.All() {
				if !reflect.DeepEqual(sent[p.Name], got[p.Name]) {
					t.Fatalf("%s was written as %s", body, written)
				}
			}
		}
	})
}
