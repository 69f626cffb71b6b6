package oip

import (
	"math/rand/v2"
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

func TestPackedIDsAreTheTensorsValues(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	datatypes := []Datatype{tensor.Uint8, tensor.Int16, Uint32, Int32, Uint64, Int64, Float32}
	for range 5000 {
		n, bits := r.IntN(40), r.IntN(65)
		in := Tensor{Datatype: datatypes[r.IntN(len(datatypes))], Shape: []int64{int64(n)}}
		for range n {
			in.Raw = append(in.Raw, le.AppendUint64(nil, r.Uint64()>>(64-bits))[:in.Datatype.Size()]...)
		}
		want, wantErr := in.AppendUint64s(nil)
		ids, idBytes, err := PackIDs(make([]byte, r.IntN(200)), &in)
		if (err == nil) != (wantErr == nil) {
			t.Fatalf("%v: got %v, want %v", in, err, wantErr)
		}
		if err == nil && (len(ids) != n*int(idBytes) || (bits <= 32 && idBytes != 4)) {
			t.Fatalf("%v: got %d bytes, with %d each", in, len(ids), idBytes)
		}
		rows := wire.Rows{IDs: ids, Format: wire.Format{IDBytes: idBytes}}
		for i, id := range want {
			if rows.Product(i) != id {
				t.Fatalf("%v: product %d is %d", in, i, rows.Product(i))
			}
		}
	}
}

func BenchmarkPackIDs(b *testing.B) {
	in, room := Tensor{Datatype: Uint64, Shape: []int64{244}, Raw: make([]byte, 8*244)}, make([]byte, 4<<10)
	for b.Loop() {
		_, _, _ = PackIDs(room, &in)
	}
}
