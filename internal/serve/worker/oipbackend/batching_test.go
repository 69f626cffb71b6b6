package oipbackend

import (
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/oip/codec"
	"larkspur/internal/serve/worker/modelclient"
)

func TestDynamicBatchingChangesTheDigestOnlyOfAModelWhoseQueriesGoWhole(t *testing.T) {
	rows := func(name string) []tensor.Spec {
		return []tensor.Spec{{Name: name, Datatype: oip.Float32, Shape: []int64{-1, 1}}}
	}
	digest := func(batching string, perRow ...string) string {
		c, err := codec.New(oip.Metadata{Inputs: rows("x"), Outputs: rows("y")}, codec.Options{PerRow: perRow})
		if err != nil {
			t.Fatal(err)
		}
		return (&Model{Codec: c, setup: modelclient.Setup{Digest: "s-r.d", Batching: batching}}).digest().String()
	}
	saved := wire.Digests(digest("0"))
	if saved.Vouches(digest("1")) || saved.Vouches(digest("1", "x")) || !saved.Vouches(digest("1", "*")) || !saved.Vouches(digest("1", "x", "y")) {
		t.Errorf("beside %s, a server that joins calls has %s, and under per_row %s", saved, digest("1"), digest("1", "*"))
	}
}
