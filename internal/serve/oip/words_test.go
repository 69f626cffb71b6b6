package oip

import (
	"math"
	"net/http"
	"strings"
	"testing"
)

func TestPythonsWordsInAParameterKeepTheirValueOrAreRefused(t *testing.T) {
	const input = `"name":"x","datatype":"FP32","shape":[1],"data":[NaN]`
	for _, body := range []string{
		`{"parameters":{"p":VALUE},"inputs":[{` + input + `}]}`,
		`{"inputs":[{"parameters":{"p":VALUE},` + input + `}]}`,
		`{"outputs":[{"name":"y","parameters":{"p":VALUE}}],"inputs":[{` + input + `}]}`,
	} {
		for value, want := range map[string]string{
			"-Infinity": "-2e308", "[1,Infinity]": "[1,2e308]", `{"a":{},"b":Infinity}`: `{"a":{},"b":2e308}`, `"NaN"`: `"NaN"`,
			"NaN": "", "[0.5,NaN]": "", `[{"a":1},[NaN]]`: "",
		} {
			text := strings.Replace(body, "VALUE", value, 1)
			r, err := ReadRequest(nil, []byte(text))
			if (err != nil) != (want == "") {
				t.Errorf("%s: the error is %v", text, err)
			}
			if err != nil {
				continue
			}
			if sent := strings.ReplaceAll(string(r.Write(http.Header{})), " ", ""); !strings.Contains(sent, `"p":`+want) || !math.IsNaN(FloatAt(&r.Inputs[0], 0)) {
				t.Errorf("%s reaches the model as %s", text, sent)
			}
		}
	}
}

func TestEachNamedOutputIsAskedForAsRawBytes(t *testing.T) {
	r := Request{Binary: true, Outputs: []string{"half"}}
	if sent := string(r.Write(http.Header{})); !strings.Contains(sent, `{"name":"half","parameters":{"binary_data":true}}`) {
		t.Errorf("the request is %s", sent)
	}
}
