package oip

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"unicode/utf16"

	"larkspur/internal/base/tensor"
	pb "larkspur/internal/serve/oip/inference"
)

func escaped(units []uint16) string {
	var b strings.Builder
	for _, u := range units {
		fmt.Fprintf(&b, `\u%04x`, u)
	}
	return `"` + b.String() + `"`
}

// anyValue returns one value in gRPC's form, and the ways in which JSON libraries write it.
func anyValue(r *rand.Rand) (*pb.InferParameter, []string) {
	p, n := new(pb.InferParameter), int64(r.Uint64())>>r.IntN(64)
	switch r.IntN(7) {
	case 0:
		return p, []string{"null"}
	case 1:
		p.ParameterChoice = &pb.InferParameter_BoolParam{BoolParam: n > 0}
		return p, []string{fmt.Sprint(n > 0)}
	case 2:
		p.ParameterChoice = &pb.InferParameter_Uint64Param{Uint64Param: uint64(n)}
		return p, []string{fmt.Sprint(uint64(n))}
	case 3:
		n >>= 11
		p.ParameterChoice = &pb.InferParameter_Int64Param{Int64Param: n}
		return p, []string{fmt.Sprint(n), fmt.Sprint(n, ".0"), fmt.Sprint(n, "e0")}
	case 4:
		x := float64(n) / float64(int(1)<<r.IntN(3))
		p.ParameterChoice = &pb.InferParameter_DoubleParam{DoubleParam: x}
		spellings := []string{strconv.FormatFloat(x, 'e', -1, 64), strconv.FormatFloat(x, 'f', 3, 64)}
		if x == math.Trunc(x) {
			spellings = append(spellings, strconv.FormatFloat(x, 'f', 0, 64))
		}
		return p, spellings
	}
	letters, name := []rune("a7 \"\\/<\né\ufffd👟"), make([]rune, r.IntN(5))
	for i := range name {
		name[i] = letters[r.IntN(len(letters))]
	}
	p.ParameterChoice = &pb.InferParameter_StringParam{StringParam: string(name)}
	return p, []string{string(AppendString(nil, string(name))), escaped(utf16.Encode(name))}
}

func TestAParameterMeansTheSameByRESTAndGRPC(t *testing.T) {
	meaning := func(r *Request, err error) string {
		if err != nil {
			return "invalid"
		}
		return fmt.Sprintf("%q %v %v", r.Shopper, r.Timeout, r.Priority)
	}
	r := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		value, spellings := anyValue(r)
		for _, name := range []string{"shopper", "timeout", "priority", "classification", "label"} {
			want := meaning(fromProto(&pb.ModelInferRequest{Parameters: map[string]*pb.InferParameter{name: value}}))
			for _, s := range spellings {
				if got := meaning(ReadRequest(nil, fmt.Appendf(nil, `{"parameters":{%q: %s}}`, name, s))); got != want {
					t.Fatalf("%s %s is %s by REST, and %s by gRPC", name, s, got, want)
				}
			}
		}
	}
}

func TestAStringIsKeptOrRefused(t *testing.T) {
	places := map[string]func(*Request) string{
		`{"id":%s}`:                                         func(r *Request) string { return r.ID },
		`{"parameters":{"shopper":%s}}`:                     func(r *Request) string { return r.Shopper },
		`{"outputs":[{"name":%s}]}`:                         func(r *Request) string { return r.Outputs[0] },
		input(`"datatype":"BYTES","shape":[1],"data":[%s]`): func(r *Request) string { return string(r.Inputs[0].Raw[4:]) },
	}
	const refused = "refused"
	for form, get := range places {
		for text, want := range map[string]string{
			`"a\ud83d\udc5f"`: "a👟", `"\\ud83d"`: `\ud83d`, `"\ufffd"`: "\ufffd", `"café"`: "café", `"NaN"`: "NaN",
			`"a\ud83d"`: refused, `"\udc5f\ud83d"`: refused, `"\ud83d\u0061"`: refused, `"\ud83d\\udc5f"`: refused, "\"caf\xe9\"": refused,
		} {
			got := refused
			if r, err := ReadRequest(nil, fmt.Appendf(nil, form, text)); err == nil {
				got = get(r)
			}
			if got != want {
				t.Errorf("%s in %s: got %q, want %q", text, form, got, want)
			}
		}
	}
}

func TestANumberBesideATieGoesToTheNearerHalf(t *testing.T) {
	hair, _ := new(big.Rat).SetString("1e-150")
	for d, h := range halves {
		for below := uint64(0); below+1 < h.infinity(); below += 13 {
			tie := new(big.Rat).SetFloat64((h.value(below) + h.value(below+1)) / 2)
			for x, want := range map[*big.Rat]uint64{
				tie: below + below%2, new(big.Rat).Add(tie, hair): below + 1, new(big.Rat).Sub(hair, tie): below | halfSign,
			} {
				if got, err := h.parse(x.FloatString(150)); got != want || err != nil {
					t.Fatalf("%s as %s: got %#x, %v, want %#x", x.FloatString(150), d, got, err, want)
				}
			}
		}
	}
}

func TestPythonsWordsAreReadInEveryKindOfBody(t *testing.T) {
	const tail = "NaN\x00"
	var want []byte
	for _, v := range []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.Inf(1), math.Inf(-1)} {
		want = tensor.AppendBits(want, math.Float64bits(v), 8)
	}
	for _, list := range []string{"inputs", "outputs"} {
		head := `{"` + list + `":[{"name":"x","datatype":"FP64","shape":[5],"data":[NaN, Infinity,-Infinity,1e999,-2e308]},
			{"name":"y","datatype":"INT32","shape":[1],"parameters":{"binary_data_size":4}}]}`
		h := http.Header{LengthHeader: {strconv.Itoa(len(head))}}
		var got []Tensor
		if r, err := ReadRequest(h, []byte(head+tail)); err == nil {
			got = r.Inputs
		} else if r, err := ReadResponse(h, []byte(head+tail)); err == nil {
			got = r.Outputs
		}
		if len(got) != 2 || !bytes.Equal(got[0].Raw, want) || string(got[1].Raw) != tail {
			t.Errorf("%s: got %v", list, got)
		}
	}
	for _, body := range []string{
		`{"id":NaN}`, `{"parameters":{"timeout": NaN}}`,
		input(`"datatype":"FP64","shape":[1],"data":[0.Infinity]`), input(`"datatype":"INT64","shape":[1],"data":[NaN]`),
	} {
		if _, err := ReadRequest(nil, []byte(body)); err == nil {
			t.Errorf("%s was accepted", body)
		}
	}
}
