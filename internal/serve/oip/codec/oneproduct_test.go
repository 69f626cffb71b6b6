package codec

import (
	"fmt"
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

func TestQueriesOfOneProductAreNotMergedUnderOneShopper(t *testing.T) {
	var m oip.Metadata
	query := new(oip.Request)
	for _, name := range []string{"shopper", "products", "position"} {
		m.Inputs = append(m.Inputs, spec(name, tensor.Int64, -1))
		query.Inputs = append(query.Inputs, oip.Tensor{Name: name, Datatype: tensor.Int64, Shape: []int64{1}, Raw: make([]byte, 8)})
	}
	infer := func(r *oip.Request) (*oip.Response, error) {
		rows := r.Inputs[1].Rows()
		if r.Inputs[0].Rows() != rows {
			return nil, fmt.Errorf("it was sent %d shoppers for %d products", r.Inputs[0].Rows(), rows)
		}
		return &oip.Response{Outputs: []oip.Tensor{{Name: "y", Datatype: oip.Float32, Shape: []int64{int64(rows)}, Raw: make([]byte, 4*rows)}}}, nil
	}
	for _, sample := range []*oip.Request{nil, query} {
		c, err := New(m, Options{PerRow: []string{tensor.Every}, Sample: sample})
		if err == nil {
			c, err = c.Probe(20, c.anyTrial(), infer)
		}
		if err != nil {
			t.Fatal(err)
		}
		p, _ := c.signature.Query(query.Inputs, nil)
		for _, parts := range [][]wire.Rows{{p.Pack(), p.Pack(), p.Pack()}, c.Sample(10, 5)} {
			if _, err := c.Run(parts, infer); err != nil {
				t.Errorf("with a sample %t: %v", sample != nil, err)
			}
		}
	}
}
