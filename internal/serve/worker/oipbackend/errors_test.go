package oipbackend_test

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"larkspur/client"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/mockmodel"
)

func TestAModelsOwnErrorReachesEveryKindOfCallerAndSpendsTheID(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := habits{OnMissing: http.StatusInternalServerError}
		p := newPool(t, h, h).serving("1")
		const words = "500 Internal Server Error: " + mockmodel.Missing
		if _, why := p.askREST("", false, math.NaN()); !strings.HasPrefix(why, `502 {"error":"model error: `) || !strings.Contains(why, words) {
			t.Errorf("REST got %s", why)
		}
		if _, err := p.askGRPC("", math.NaN()); status.Code(err) != codes.Internal || !strings.Contains(err.Error(), words) {
			t.Errorf("gRPC got %v", err)
		}
		q := query(math.NaN())
		q.ID = t.Name()
		_, first := p.client.Score(t.Context(), q)
		_, second := p.client.Score(t.Context(), q)
		if !errors.Is(first, client.ErrModel) || !strings.Contains(first.Error(), words) {
			t.Errorf("the Go client got %v", first)
		}
		if !errors.Is(second, client.ErrDuplicate) {
			t.Errorf("its repeat got %v", second)
		}
	})
}

func TestAnErrorThatQuotesALongInputIsCut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		p := newPool(t, habits{}).serving("1")
		for _, unit := range []string{"x", "é", "😀", "%", "\x01"} {
			long := strings.Repeat(unit, 4000)
			for _, r := range []*pb.ModelInferRequest{
				{ModelName: long},
				{ModelName: "ranker", ModelVersion: long},
				{ModelName: "ranker", Id: long},
				{ModelName: "m", Inputs: []*pb.ModelInferRequest_InferInputTensor{{Name: long, Datatype: long}}},
				{ModelName: "m", Inputs: manyInputs(unit)},
			} {
				_, err := p.grpc.ModelInfer(t.Context(), r)
				if text := status.Convert(err).Message(); err == nil || len(text) > wire.MaxErrorBytes || !utf8.ValidString(text) {
					t.Errorf("gRPC got an error of %d bytes: %.100q", len(text), text)
				}
			}
			_, err := p.client.Score(t.Context(), client.Query{Model: long, Inputs: []oip.Tensor{client.NewTensor(long, []float32{1}, 1)}})
			if text := fmt.Sprint(err); err == nil || len(text) > wire.MaxErrorBytes {
				t.Errorf("the Go client got an error of %d bytes: %.100q", len(text), text)
			}
		}
	})
}

func manyInputs(unit string) (inputs []*pb.ModelInferRequest_InferInputTensor) {
	for i := range 100 {
		inputs = append(inputs, &pb.ModelInferRequest_InferInputTensor{
			Name: fmt.Sprint(strings.Repeat(unit, 20), i), Datatype: "FP32", Shape: []int64{1}, Contents: &pb.InferTensorContents{Fp32Contents: []float32{1}},
		})
	}
	return inputs
}

func TestAnErrorThatListsAModelsManyInputsIsCut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := scaled(1)
		inputs := []oip.Tensor{features(1, 1)}
		for i := range 250 {
			name := fmt.Sprintf("purchases_by_category_in_the_last_30_days_%03d", i)
			s.inputs, inputs = append(s.inputs, declare(name, oip.Float32, -1)), append(inputs, client.NewTensor(name, []float32{1}, 1))
		}
		_, err := newFront(t, serve(t, s).url).await(inputs...).own(inputs[:250]...)
		if text := fmt.Sprint(err); !errors.Is(err, client.ErrInvalid) || len(text) > wire.MaxErrorBytes || !strings.Contains(text, "days_249") {
			t.Errorf("the error has %d bytes: %.300q", len(text), text)
		}
	})
}

func TestNoCallerIsToldWhatAServerSaidOfAnothersQuery(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var dead atomic.Bool
		var shared atomic.Int64
		s := scaled(1)
		s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
			if r.Method == http.MethodPost && len(firsts(inputs)) > 1 && firsts(inputs)[0] >= 7000 && !dead.Swap(true) {
				shared.Store(int64(len(firsts(inputs))))
				http.Error(w, "it died of a secret", http.StatusInternalServerError)
				return true
			}
			if dead.Load() {
				http.Error(w, "it is dead", http.StatusInternalServerError)
			}
			return dead.Load()
		}
		f := newFront(t, serve(t, s).url+"?per_row=*").await(features(1, 1))
		together(40, func(i int) {
			_, err := f.client.Score(t.Context(), client.Query{Inputs: []oip.Tensor{features(float32(7000+i), 1)}, Deadline: 5 * time.Second})
			if strings.Contains(fmt.Sprint(err), "secret") {
				t.Errorf("a caller got %v", err)
			}
		})
		if shared.Load() == 0 {
			t.Error("no queries shared a batch")
		}
	})
}
