package oip_test

import (
	"net/http"
	"strings"
	"testing"

	"larkspur/internal/serve/oip"
)

func TestLeastScoredIsAShareAndNeverGoesToTheModel(t *testing.T) {
	read := func(value string) (*oip.Request, error) {
		const input = `{"name":"x","datatype":"INT32","shape":[1],"data":[1]}`
		return oip.ReadRequest(http.Header{}, []byte(`{"parameters":{"least_scored":`+value+`},"inputs":[`+input+`]}`))
	}
	for value, want := range map[string]float64{"0.3": 0.3, "3e-1": 0.3, `"0.3"`: 0.3, "1": 1, "null": 0} {
		if r, err := read(value); err != nil || r.LeastScored != want || !r.Parameters.IsZero() {
			t.Errorf("%s: got %+v, %v", value, r, err)
		}
	}
	for _, value := range []string{"0", "-0.5", "1.01", "30", "1e999", "true", `"half"`, `"NaN"`, `""`, "[0.3]"} {
		if _, err := read(value); err == nil || !strings.Contains(err.Error(), `"least_scored" can't be`) {
			t.Errorf("%s: got %v", value, err)
		}
	}
}
