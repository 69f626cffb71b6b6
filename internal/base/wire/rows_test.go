package wire

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

func sent(r Rows) []byte {
	b := make([]byte, r.size())
	r.put(b)
	return b
}

func TestEverySliceCarriesItsOwnRowsAndAllTheExtras(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows := Rows{Count: rapid.IntRange(1, 9).Draw(t, "rows"), Format: Format{IDBytes: 4, Features: uint16(rapid.IntRange(0, 2).Draw(t, "features"))}}
		width := rows.Format.RowBytes()
		want := rapid.SliceOfN(rapid.Byte(), rows.Count*width, rows.Count*width).Draw(t, "data")
		rows.Data = bytes.Clone(want)
		for _, extra := range rapid.SliceOfN(rapid.SliceOf(rapid.Byte()), 0, 2).Draw(t, "extras") {
			rows.AddExtra([]byte("label"), extra)
		}
		extras := bytes.Clone(rows.Extras())
		for range 2 { // the second is a slice of a slice
			from := rapid.IntRange(0, rows.Count-1).Draw(t, "from")
			count := rapid.IntRange(1, rows.Count-from).Draw(t, "count")
			slice := rows.Slice(from, count)
			if &slice.Data[0] != &rows.Data[from*width] {
				t.Fatal("the slice is a copy")
			}
			rows, want = slice, want[from*width:][:count*width]
			var got Rows
			rest, err := got.parse(sent(rows))
			if err != nil || len(rest) > 0 || !bytes.Equal(got.RowData(), want) || !bytes.Equal(got.Extras(), extras) || len(got.Data) != rows.PayloadBytes() {
				t.Fatalf("%+v arrived as %+v, %v", rows, got, err)
			}
		}
	})
}

func FuzzRows(f *testing.F) {
	seed := Rows{Count: 2, Format: Format{IDBytes: 4}, Data: make([]byte, 8)}
	seed.AddExtra([]byte{1}, []byte("history"))
	f.Add(sent(seed))
	f.Fuzz(func(t *testing.T, b []byte) {
		var r Rows
		rest, err := r.parse(b)
		if err != nil {
			return
		}
		if !bytes.Equal(sent(r), b[:len(b)-len(rest)]) {
			t.Fatalf("%+v is sent as %x", r, sent(r))
		}
		if r.Count > 0 {
			if _, err := new(Rows).parse(sent(r.Slice(r.Count/2, 1))); err != nil {
				t.Fatalf("a slice of %+v: %v", r, err)
			}
		}
	})
}
