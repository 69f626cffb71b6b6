package codec

import (
	"bytes"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// oneFrame is a connection that keeps what is written on it.
type oneFrame struct {
	node.Conn
	body payload.Ref
}

func (c *oneFrame) Reserve(_ byte, size int, _ time.Duration) []byte {
	c.body = payload.New(size)
	return c.body.Bytes()
}

func TestMergedFeaturesReachTheModelFromTheFrameThatTheyCameIn(t *testing.T) {
	c, err := New(oip.Metadata{
		Inputs:  []tensor.Spec{{Name: "features", Datatype: oip.Float32, Shape: []int64{-1, 1}}},
		Outputs: []tensor.Spec{{Name: "scores", Datatype: oip.Float32, Shape: []int64{-1}}},
	}, Options{PerRow: []string{tensor.Every}})
	if err != nil {
		t.Fatal(err)
	}
	for name, rows := range map[string]func(features []byte) wire.Rows{
		"ranking": func(features []byte) wire.Rows {
			return wire.Rows{Count: 2, Format: wire.Format{IDBytes: 4, Features: 1}, IDs: make([]byte, 8), Features: features}
		},
		"own tensors": func(features []byte) wire.Rows {
			in := oip.Tensor{Name: "features", Datatype: oip.Float32, Shape: []int64{2, 1}, Raw: features}
			return (&tensor.Part{Rows: 2, Inputs: []oip.Tensor{in}, ByRow: []bool{true}}).Pack()
		},
	} {
		var conn oneFrame
		second := rows([]byte("ccccdddd"))
		batch := wire.Batch{Parts: []wire.Rows{rows([]byte("aaaabbbb")), second.Slice(1, 1), rows([]byte("eeeeffff"))}}
		batch.Send(&conn)
		if err := batch.Parse(conn.body.Bytes()); err != nil {
			t.Fatal(err)
		}
		for i := range batch.Parts {
			batch.Parts[i].Buffer = conn.body
		}
		_, err := c.Run(batch.Parts, func(r *oip.Request) (*oip.Response, error) {
			raw := r.Inputs[0].Raw
			if !bytes.Equal(raw, []byte("aaaabbbbddddeeeeffff")) || !conn.body.Contains(raw) {
				t.Errorf("%s: the model got %q; in place: %v", name, raw, conn.body.Contains(raw))
			}
			return &oip.Response{Outputs: []oip.Tensor{{Name: "scores", Datatype: oip.Float32, Shape: []int64{5}, Raw: raw}}}, nil
		})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
