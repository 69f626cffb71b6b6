package gateway

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"golang.org/x/net/bpf"
)

func TestOnlyAnAcknowledgementFromPastMissingBytesIsScreenedOut(t *testing.T) {
	const ack, fin, rst, header = 16, 1, 4, 32
	for _, next := range []uint32{0, 1000, math.MaxUint32} {
		filter, err := bpf.NewVM(screenFor(next))
		if err != nil {
			t.Fatal(err)
		}
		for name, c := range map[string]struct {
			ahead, data int
			flags       byte
			kept        bool
		}{
			"the answer to a keep-alive":     {0, 0, ack, true},
			"the client's own keep-alive":    {-1, 0, ack, true},
			"an answer behind missing bytes": {1, 0, ack, false},
			"a later part of a request":      {1400, 1, ack, true},
			"an end":                         {1400, 0, ack | fin, true},
			"a reset":                        {1400, 0, rst, true},
		} {
			segment := make([]byte, header+c.data)
			binary.BigEndian.PutUint32(segment[4:], next+uint32(c.ahead))
			segment[12], segment[13] = header/4<<4, c.flags
			if n, err := filter.Run(segment); err != nil || (n != 0) != c.kept {
				t.Errorf("%s, at %d: got %d, %v", name, next, n, err)
			}
		}
	}
}

func TestOnlyAKeepAliveThatWasScreenedVouchesForAConnection(t *testing.T) {
	const silence = 2200 * time.Millisecond
	for _, c := range []struct {
		screening
		want time.Duration
	}{
		{screening{numbered: true}, silence},
		{screening{numbered: true, screened: true, vouchesFrom: time.Now().Add(time.Hour)}, silence},
		{screening{numbered: true, screened: true}, keepAliveWithin},
	} {
		conn := &conn{screening: c.screening, vouched: keepAliveWithin}
		conn.hear(silence, conn.mostHidden())
		if conn.unseen(0) != c.want {
			t.Errorf("%+v: %v", c, conn.unseen(0))
		}
	}
}
