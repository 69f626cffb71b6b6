package wire

import (
	"testing"
	"time"
)

func FuzzAQueryCarriesItsTrace(f *testing.F) {
	f.Add([]byte("0123456789abcdef01234567\x01"))
	f.Add([]byte("0123456789abcdef01234567\x09"))
	f.Fuzz(func(t *testing.T, body []byte) {
		q := Query{Deadline: time.Second, Rows: Rows{Count: 1, Format: Format{IDBytes: 4}, IDs: []byte("abcd")}}
		_ = q.Trace.Parse(body) // the query is then untraced
		var c lastFrame
		q.Send(&c, 0)
		got := Query{Trace: Trace{State: Recorded}}
		if err := got.Parse(c.body); err != nil || got.Trace != q.Trace || string(got.Rows.IDs) != "abcd" {
			t.Errorf("%+v was read as %+v: %v", q, got, err)
		}
	})
}
