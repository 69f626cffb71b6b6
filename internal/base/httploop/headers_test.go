package httploop

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func TestRepeatedHeadersDecodeRightWhileTheTableChanges(t *testing.T) {
	r, h := rand.New(rand.NewPCG(1, 2)), &http2Conn{Conn: &Conn{server: new(Server)}}
	h.encoder = hpack.NewEncoder(&h.server.head)
	decoder := hpack.NewDecoder(tableBytes, nil)
	for range 20000 {
		if r.IntN(200) == 0 {
			_ = h.set(http2.Setting{ID: http2.SettingHeaderTableSize, Val: uint32(r.IntN(3) * r.IntN(2000))})
			_, _ = decoder.DecodeFull(h.encode([]Field{{Name: ":status", Value: "200"}}).Bytes())
		}
		fields := []Field{{Name: ":status", Value: "200"}, {Name: "a", Value: strconv.Itoa(r.IntN(8) / 7 * r.IntN(300))}}[r.IntN(8)/7:]
		for r.IntN(4) == 0 {
			fields = append(fields, Field{Name: "text", Value: strings.Repeat("x", r.IntN(400)), Sensitive: true})
		}
		if got, err := decoder.DecodeFull(h.encode(fields).Bytes()); err != nil || !slices.Equal(got, fields) {
			t.Fatalf("sent %v, and got %v, %v", fields, got, err)
		}
	}
}
