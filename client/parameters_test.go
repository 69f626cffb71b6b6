package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"larkspur/client"
	"larkspur/lab/tiny"
)

func parameters(t *testing.T, values map[string]any) client.Parameters {
	set, err := client.NewParameters(values)
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func TestASimulatedMachineIgnoresParameters(t *testing.T) {
	conn := dial(t, tiny.Start(t, tiny.Options{}), client.Config{Deadline: tiny.Deadline})
	q := client.Query{Shopper: 7, Products: make([]uint64, client.MaxProducts)}
	for i := range q.Products {
		q.Products[i] = uint64(i)
	}
	want, err := conn.Score(t.Context(), q)
	if err != nil {
		t.Fatal(err)
	}
	q.Parameters = parameters(t, map[string]any{"top": 10})
	if got, err := conn.Score(t.Context(), q); err != nil || !slices.Equal(got.Scores, want.Scores) || !got.Parameters.IsZero() {
		t.Errorf("got %d scores and %v: %v", len(got.Scores), got.Parameters, err)
	}
}

func TestMisplacedExtrasNameTheirCause(t *testing.T) {
	conn := dial(t, tiny.Start(t, tiny.Options{}), client.Config{})
	inputs, set := []client.Tensor{client.NewTensor("x", []int8{1}, 1)}, parameters(t, map[string]any{"timeout": 1})
	for cause, q := range map[string]client.Query{
		`"timeout" is the cluster's own`:        {Products: []uint64{1}, Parameters: set},
		"only a ranking query has RequestBytes": {Inputs: inputs, RequestBytes: []byte{1}},
		`OutputParameters names "y"`:            {Inputs: inputs, OutputParameters: map[string]client.Parameters{"y": set}},
		"inputs may take 16777216 bytes":        {Products: []uint64{1}, RequestBytes: make([]byte, 16<<20)},
	} {
		if _, err := conn.Score(t.Context(), q); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %s", err, cause)
		}
	}
}
