package wire

import (
	"testing"
	"time"
)

func TestTheLimitOnInputsLeavesOutTheirFraming(t *testing.T) {
	for _, c := range []struct {
		label, data int
		fits        bool
	}{{20, MaxRowBytes, true}, {20, MaxRowBytes + 1, false}, {MaxFramingBytes, MaxRowBytes, false}} {
		column := Column{Label: make([]byte, c.label), Data: make([]byte, c.data)}
		q := Query{Deadline: time.Second, Rows: Rows{Count: 1, Format: Columnar, Columns: []Column{column}}}
		if err := q.Check(); (err == nil) != c.fits {
			t.Errorf("%+v got %v", c, err)
		}
	}
}
