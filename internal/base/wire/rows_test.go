package wire

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// gatherer is a connection that keeps one frame, in the pieces that it was given.
type gatherer struct {
	node.Conn
	pieces [][]byte
	own    bool // the last piece is the gatherer's own memory
	shared []payload.Ref
}

func (g *gatherer) Reserve(_ byte, size int, _ time.Duration) []byte { return g.AppendBytes(size) }
func (g *gatherer) BeginFrame(byte, int, time.Duration)              {}

func (g *gatherer) AppendBytes(n int) []byte {
	if !g.own {
		g.pieces, g.own = append(g.pieces, nil), true
	}
	last := &g.pieces[len(g.pieces)-1]
	*last = append(*last, make([]byte, n)...)
	return (*last)[len(*last)-n:]
}

func (g *gatherer) AppendShared(r payload.Ref) {
	g.pieces, g.own, g.shared = append(g.pieces, r.Bytes()), false, append(g.shared, r)
}

func (g *gatherer) Held(part []byte) payload.Ref {
	if i := slices.IndexFunc(g.shared, func(r payload.Ref) bool { return r.Contains(part) }); i >= 0 {
		return g.shared[i]
	}
	return payload.Ref{}
}

func sent(r Rows) []byte {
	var g gatherer
	d := node.Begin(&g, KindQuery, r.size(), 0)
	appendParts(&d, []Rows{r})
	return slices.Concat(g.pieces...)
}

func TestEverySliceCarriesItsOwnRowsAndAllTheExtras(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows := Rows{Count: rapid.IntRange(1, 9).Draw(t, "rows"), Format: Format{IDBytes: 4, Features: uint16(rapid.IntRange(0, 2).Draw(t, "features"))}}
		width := rows.Format.FeatureBytes()
		ids := rapid.SliceOfN(rapid.Byte(), rows.Count*4, rows.Count*4).Draw(t, "IDs")
		features := rapid.SliceOfN(rapid.Byte(), rows.Count*width, rows.Count*width).Draw(t, "values")
		rows.IDs, rows.Features = bytes.Clone(ids), bytes.Clone(features)
		for _, extra := range rapid.SliceOfN(rapid.SliceOf(rapid.Byte()), 0, 2).Draw(t, "extras") {
			rows.Columns = append(rows.Columns, Column{Label: []byte("label"), Data: extra})
		}
		extras := TableOf(rows.Columns)
		for range 2 { // the second is a slice of a slice
			from := rapid.IntRange(0, rows.Count-1).Draw(t, "from")
			count := rapid.IntRange(1, rows.Count-from).Draw(t, "count")
			slice := rows.Slice(from, count)
			if &slice.IDs[0] != &rows.IDs[from*4] || (width > 0 && &slice.Features[0] != &rows.Features[from*width]) {
				t.Fatal("the slice is a copy")
			}
			rows, ids, features = slice, ids[from*4:][:count*4], features[from*width:][:count*width]
			var got Rows
			frame := reader{piece: sent(rows)}
			err := got.parse(&frame)
			same := bytes.Equal(got.IDs, ids) && bytes.Equal(got.Features, features) && bytes.Equal(TableOf(got.Columns), extras)
			if err != nil || frame.left() > 0 || !same || got.PayloadBytes() != rows.PayloadBytes() {
				t.Fatalf("%+v arrived as %+v, %v", rows, got, err)
			}
		}
	})
}

// Some runs lie in a pooled buffer and some outside it, as a gateway's do. Every lender then spoils what it had lent.
func TestKeptRowsOutlastTheirLendersAndLeaveNoBufferBehind(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		watch := payload.Watch()
		defer watch.Stop()
		count := rapid.IntRange(1, 3000).Draw(t, "rows")
		buffer, outside := payload.New(rapid.SampledFrom([]int{24, 200}).Draw(t, "room")*count), make([]byte, 24*count)
		random := rand.NewChaCha8([32]byte{byte(count)})
		run := func(from, width int) []byte {
			part := outside
			if rapid.Bool().Draw(t, "in the buffer") {
				part = buffer.Bytes()
			}
			part = part[from*count:][:width*count]
			_, _ = random.Read(part)
			return part
		}
		rows := Rows{Count: count, Format: Format{IDBytes: 4, Features: 3}, IDs: run(0, 4), Features: run(4, 12), Buffer: buffer}
		rows.Columns = []Column{{Label: []byte("a"), Data: run(16, 8)}}
		if rapid.Bool().Draw(t, "own tensors") {
			columns := append(rows.Columns, Column{Layout: Even, Data: rows.IDs}, Column{Layout: Even, Data: rows.Features})
			rows = Rows{Count: count, Format: Columnar, Columns: columns, Buffer: buffer}
		}
		plain := rows
		plain.Buffer = payload.Ref{}
		want := sent(plain)

		var pipe gatherer
		(&Query{Rows: rows}).Send(&pipe, 0)
		buffer.Release()
		clear(outside)
		var got Query
		if err := got.Parse(pipe.pieces[0], pipe.pieces[1:]...); err != nil {
			t.Fatal(err)
		}
		got.Rows.Borrow(&pipe)
		kept := got.Rows.Keep()
		for _, piece := range pipe.pieces {
			if pipe.Held(piece).Len() == 0 {
				clear(piece)
			}
		}
		for i := range pipe.shared {
			pipe.shared[i].Release()
		}

		plain = kept.Rows
		plain.Buffer = payload.Ref{}
		if !bytes.Equal(sent(plain), want) {
			t.Fatal("the kept rows have changed")
		}
		if size := kept.PayloadBytes(); kept.Footprint() < size || kept.Footprint() > 5*size+1024 {
			t.Fatalf("rows of %d bytes keep %d alive", size, kept.Footprint())
		}
		kept.Release()
		if held := watch.Held(); len(held) > 0 {
			t.Fatal(held)
		}
	})
}

func TestLargeRowsAreKeptAndSentWithoutACopy(t *testing.T) {
	buffer := payload.New(64 << 10)
	defer buffer.Release()
	rows := Rows{Count: 64, Format: Columnar, Columns: []Column{{Layout: Even, Label: []byte("x"), Data: buffer.Bytes()}}, Buffer: buffer}
	kept := rows.Keep()
	defer kept.Release()
	var g gatherer
	(&Batch{Parts: []Rows{kept.Slice(32, 16)}}).Send(&g)
	if len(g.shared) != 1 || &g.shared[0].Bytes()[0] != &buffer.Bytes()[32<<10] {
		t.Fatal("the slice was copied")
	}
	g.shared[0].Release()
}

func FuzzRows(f *testing.F) {
	f.Add(sent(Rows{Count: 2, Format: Format{IDBytes: 4}, IDs: make([]byte, 8), Columns: []Column{{Label: []byte{1}, Data: []byte("history")}}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		var r Rows
		frame := reader{piece: b}
		if r.parse(&frame) != nil {
			return
		}
		if !bytes.Equal(sent(r), b[:len(b)-frame.left()]) {
			t.Fatalf("%+v is sent as %x", r, sent(r))
		}
		if r.Count > 0 {
			if err := new(Rows).parse(&reader{piece: sent(r.Slice(r.Count/2, 1))}); err != nil {
				t.Fatalf("a slice of %+v: %v", r, err)
			}
		}
	})
}
