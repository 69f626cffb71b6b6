package oipbackend_test

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
	"larkspur/lab/long"
	"larkspur/lab/mockmodel"
	"larkspur/lab/tiny"
)

// A slow hasher needs a second for the longest list, so with shortDeadline there is room for under half of that.
const (
	perRow        = 100 * time.Microsecond
	longestList   = 10_000
	shortDeadline = 400 * time.Millisecond
)

// slowWays returns every interface to a hasher that takes a little less than perRow.
func slowWays(t *testing.T, h *hasher, options string) map[string]way {
	server := mockmodel.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if request, err := oip.ReadRequest(r.Header, body); err == nil && len(request.Inputs) > 0 {
			time.Sleep(time.Duration(request.Inputs[0].Rows()) * perRow * 9 / 10)
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		h.ServeHTTP(w, r)
	}))
	first := hasherQuery(rand.New(rand.NewPCG(1, 1)), 3, false, false)
	return everyWayOf(t, server.URL+"/v2/models/hasher"+options, first, tiny.Deadline,
		catalog.Point{Products: 1, Time: 2 * time.Millisecond}, catalog.Point{Products: 1000, Time: 1000 * perRow})
}

func TestAShortAnswerHasTheFirstRowsAndTheirCountByEveryWay(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		h, random := newHasher(), rand.New(rand.NewPCG(1, 2))
		for name, ask := range slowWays(t, h, declared) {
			for _, ranking := range []bool{false, true} {
				r := hasherQuery(random, longestList, ranking, false)
				r.Parameters, r.Timeout, r.LeastScored = tensor.Parameters{}, shortDeadline, 0.05
				var got tensor.Answer
				tiny.Eventually(t, name+" is answered", func() bool {
					var err error
					got, err = ask(r)
					return err == nil
				})
				count, _ := got.Parameters.Get("scored_products")
				scored, _ := count.(int64)
				if scored < longestList/20 || scored >= longestList {
					t.Fatalf("%s: the count is %+v", name, count)
				}
				scores, want := got.Outputs[0], h.answer(r).Outputs[0].Raw[:4*scored]
				if len(scores.Shape) != 1 || scores.Shape[0] != scored || !bytes.Equal(scores.Raw, want) {
					t.Errorf("%s: the scores have the shape %v, and are not the first %d of a direct call", name, scores.Shape, scored)
				}
			}
		}
	})
}

func TestAModelThatTakesQueriesWholeGivesNoShortAnswer(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		ask := slowWays(t, newHasher(), "")["gRPC"]
		for _, ranking := range []bool{false, true} {
			r := hasherQuery(rand.New(rand.NewPCG(1, 3)), longestList, ranking, false)
			r.Timeout, r.LeastScored = shortDeadline, 0.05
			if got, err := ask(r); err == nil {
				t.Errorf("it scored %v rows", got.Outputs[0].Shape)
			}
		}
	})
}

func TestLeastScoredIsCheckedAndAFullAnswerHasItsCountToo(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		for name, ask := range slowWays(t, newHasher(), declared) {
			r := hasherQuery(rand.New(rand.NewPCG(1, 4)), 7, true, false)
			for _, r.LeastScored = range []float64{math.SmallestNonzeroFloat64, 0.5, 1} {
				got, err := ask(r)
				if count, _ := got.Parameters.Get("scored_products"); err != nil || count != int64(7) {
					t.Errorf("%s with %v: got the count %+v, and %v", name, r.LeastScored, count, err)
				}
			}
			r.LeastScored = 30
			if _, err := ask(r); err == nil || !strings.Contains(err.Error(), "above 0 and at most 1") {
				t.Errorf("%s with 30: got %v", name, err)
			}
		}
	})
}
