package wire_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// capture keeps the last frame written to it.
type capture struct {
	node.Conn
	body []byte
}

func (c *capture) Reserve(_ byte, size int, _ time.Duration) []byte {
	c.body = make([]byte, size)
	return c.body
}

// FuzzParse checks that no bytes crash a parser, and that whatever parses is written back with the same meaning.
func FuzzParse(f *testing.F) {
	rows := wire.Rows{Shopper: 7, Count: 2, Format: wire.Format{IDBytes: 4, Features: 1}, IDs: []byte("01234567"), Features: []byte("89abcdef")}
	var c capture
	(&wire.Query{Tag: 1, Key: 2, Due: 3, Deadline: time.Second, Rows: rows}).Send(&c, 0)
	f.Add(c.body)
	(&wire.Query{Due: 3, Sent: 2, Deadline: time.Second, Back: wire.WayBack{Usual: 4, Margin: 5}, Rows: rows}).Send(&c, 0)
	f.Add(c.body)
	(&wire.Batch{ID: 1, Sent: 2, StartBy: 3, Parts: []wire.Rows{rows, rows.Slice(1, 1)}}).Send(&c)
	f.Add(c.body)
	(&wire.Result{ID: 1, Arrived: 2, Started: 3, Finished: 4, Body: []byte("abcd")}).Send(&c)
	f.Add(c.body)
	wide := wire.Rows{Count: 1, Format: wire.Format{IDBytes: 8, Precision: wire.FP64, Features: 1}, IDs: rows.IDs, Features: rows.Features}
	(&wire.Batch{Parts: []wire.Rows{wide}}).Send(&c)
	f.Add(c.body)
	(&wire.Reply{Tag: 1, Model: wire.Model{Name: "m", Version: "12", Real: true, Scores: wire.FP64}, Body: []byte("abcdefgh")}).Send(&c, 0)
	f.Add(c.body)
	(&wire.Status{Echo: 1, Weight: 2}).Send(&c)
	f.Add(c.body)
	(&wire.Status{Gateway: wire.GatewayState{Cancelling: 3}}).Send(&c)
	f.Add(c.body)
	(&wire.Reservation{Key: 1, Attempt: 2, By: 3}).Send(&c)
	f.Add(c.body)
	(&wire.Verdict{Attempt: 1, Holder: wire.AnotherAttempt}).Send(&c)
	f.Add(c.body)
	(&wire.Query{Deadline: time.Second, KeptBack: wire.ShortOfMachines, Rows: wire.Rows{Count: 2}}).Send(&c, 0)
	f.Add(c.body)
	(&wire.Ration{Of: wire.ShortOfMachines, Target: 1, Gap: 2}).Send(&c)
	f.Add(c.body)
	table := wire.NewTable(nil).Add(wire.Column{Label: []byte("w"), Data: []byte("abc")}).Add(wire.Column{Layout: wire.Even, Data: []byte("abcd")})
	table = table.Add(wire.Column{Layout: wire.Ragged, Lengths: []byte{1, 0, 0, 0, 2, 0, 0, 0}, Data: []byte("abc")})
	(&wire.Query{Deadline: time.Second, Rows: wire.Rows{Count: 2, Format: wire.Columnar, Columns: slices.Collect(table.Columns(2))}}).Send(&c, 0)
	f.Add(c.body)
	f.Fuzz(func(t *testing.T, b []byte) {
		var c capture
		same := func(what string, flagAt int) {
			want := bytes.Clone(b)
			if flagAt >= 0 {
				want[flagAt] = min(want[flagAt], 1)
			}
			if !bytes.Equal(c.body, want) {
				t.Fatalf("%s: read %x, wrote %x", what, b, c.body)
			}
		}
		if q := new(wire.Query); q.Parse(b) == nil {
			if q.Check() == nil && q.Rows.Format.IsColumnar() {
				(&wire.Batch{Parts: []wire.Rows{q.Rows.Slice(0, 1), q.Rows.Slice(q.Rows.Count-1, 1)}}).Send(&c)
				if err := new(wire.Batch).Parse(c.body); err != nil {
					t.Fatalf("slices of %x: %v", b, err)
				}
			} else if q.Check() == nil && q.Rows.Format.IDBytes != 0 {
				q.Rows.Product(q.Rows.Count - 1)
			}
			q.Send(&c, 0)
			same("query", -1)
		}
		if batch := new(wire.Batch); batch.Parse(b) == nil {
			batch.Send(&c)
			same("call", -1)
		}
		if r := new(wire.Result); r.Parse(b) == nil {
			r.Send(&c)
			same("result", -1)
		}
		if r := new(wire.Reply); r.Parse(b) == nil {
			r.Send(&c, 0)
			same("reply", -1)
		}
		if s := new(wire.Status); s.Parse(b) == nil {
			s.Send(&c)
			same("status", 16)
		}
		if m := new(wire.Reservation); m.Parse(b) == nil {
			m.Send(&c)
			same("claim", -1)
		}
		if r := new(wire.Ration); r.Parse(b) == nil {
			r.Send(&c)
			same("ration", -1)
		}
		if v := new(wire.Verdict); v.Parse(b) == nil {
			v.Send(&c)
			same("verdict", -1)
		}
	})
}
