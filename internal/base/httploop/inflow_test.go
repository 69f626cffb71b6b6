package httploop_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

// echoOf reads a stream's answer, and counts the frames that gave the stream more room meanwhile.
func (c *pinged) echoOf(id uint32) (body []byte, renewals int) {
	_ = c.WriteWindowUpdate(0, 1<<24)
	_ = c.WriteWindowUpdate(id, 1<<24)
	for {
		frame, err := c.ReadFrame()
		must(c.t, err)
		if frame.Header().StreamID != id {
			continue
		}
		switch f := frame.(type) {
		case *http2.RSTStreamFrame:
			c.t.Fatalf("the stream was reset: %v", f.ErrCode)
		case *http2.WindowUpdateFrame:
			renewals++
		case *http2.DataFrame:
			body = append(body, f.Data()...)
			if f.StreamEnded() {
				return bytes.TrimPrefix(body, []byte("echo:")), renewals
			}
		}
	}
}

func TestDataInFramesOfAnySizeAndPaddingComesWhole(t *testing.T) {
	c := newPinged(t, start(t, true, time.Minute))
	for seed := range byte(40) {
		source := rand.NewChaCha8([32]byte{seed})
		r, body := rand.New(source), make([]byte, 500<<10)
		_, _ = source.Read(body)
		if seed == 1 { // its first SETTINGS, and those that the first message has caused
			_, _ = c.WriteSettingsAck(), c.WriteSettingsAck()
		}
		id := c.begin("/fitted", false)
		for rest := body; len(rest) > 0; {
			var padding []byte
			if r.IntN(2) == 0 {
				padding = make([]byte, r.IntN(256))
			}
			n := min(len(rest), r.IntN(1<<r.IntN(20)))
			must(t, c.WriteDataPadded(id, n == len(rest), rest[:n], padding))
			rest = rest[n:]
		}
		got, renewals := c.echoOf(id)
		if !bytes.Equal(got, body) {
			t.Fatalf("seed %d: the body has changed", seed)
		}
		if seed > 0 && renewals > 0 {
			t.Errorf("seed %d: a message of the same size as the first needed %d renewals", seed, renewals)
		}
	}
}

// Each wait for room is a round trip, which on a long path is most of a query's time.
func TestALargeMessageWaitsForRoomOnlyOnce(t *testing.T) {
	c := newPinged(t, start(t, true, time.Minute))
	id := c.begin("/fitted", false)
	for {
		frame, err := c.ReadFrame()
		must(t, err)
		if f, ok := frame.(*http2.WindowUpdateFrame); ok && f.StreamID == id {
			if room := 64<<10 + f.Increment; room < fittedBytes {
				t.Errorf("a message of %d bytes has room for %d", fittedBytes, room)
			}
			return
		}
	}
}
