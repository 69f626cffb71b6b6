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
	for _, sample := range []*oip.Request{nil, query} {
		for _, refusesOne := range []bool{true, false} {
			calls, probing := 0, true
			infer := func(r *oip.Request) (*oip.Response, error) {
				rows := r.Inputs[1].Rows()
				calls++
				if r.Inputs[0].Rows() != rows && (refusesOne || !probing) {
					return nil, fmt.Errorf("it was sent %d shoppers for %d products", r.Inputs[0].Rows(), rows)
				}
				return &oip.Response{Outputs: []oip.Tensor{{Name: "y", Datatype: oip.Float32, Shape: []int64{int64(rows)}, Raw: make([]byte, 4*rows)}}}, nil
			}
			c, err := New(m, Options{PerRow: []string{tensor.Every}, Sample: sample})
			if err == nil {
				c, err = c.Probe(20, c.anyTrial(), infer)
			}
			if err == nil {
				_, err = c.Run(c.Sample(10, 5), infer)
			}
			if err != nil {
				t.Fatal(err)
			}
			p, _ := c.signature.Query(query.Inputs, nil)
			calls, probing = 0, false
			if _, err := c.Run([]wire.Rows{p.Pack(), p.Pack(), p.Pack()}, infer); err != nil || (calls == 1) != refusesOne {
				t.Errorf("with a sample %t, to a model that refuses one shopper %t: %d calls, %v", sample != nil, refusesOne, calls, err)
			}
		}
	}
}

func TestAModelWhoseRowsFollowTheirShoppersSharesCallsThoughItTakesASingleOne(t *testing.T) {
	m := oip.Metadata{Inputs: []tensor.Spec{spec("shopper", tensor.Int64, -1), spec("products", tensor.Int64, -1), spec("category", tensor.Int64, -1)}}
	for _, follows := range []bool{true, false} {
		c, err := New(m, Options{PerRow: []string{tensor.Every}})
		if err == nil {
			c, err = c.Probe(20, c.anyTrial(), func(r *oip.Request) (*oip.Response, error) {
				shoppers, y := &r.Inputs[0], oip.Tensor{Name: "y", Datatype: oip.Float32, Shape: r.Inputs[1].Shape}
				for row := range r.Inputs[1].Rows() {
					if !follows || shoppers.Len() == 1 {
						row = 0
					}
					y.Raw = wire.FP32.Append(y.Raw, 1+shoppers.Number(row))
				}
				echo := *shoppers
				echo.Name = "echo"
				return &oip.Response{Outputs: []oip.Tensor{y, echo.Pad(r.Inputs[1].Rows())}}, nil
			})
		}
		if err != nil || c.Whole() == follows {
			t.Errorf("if its rows follow their shoppers is %t, it goes whole or fails: %v", follows, err)
		}
	}
}
