package httploop

import (
	"testing"

	"golang.org/x/net/http2/hpack"
)

func decodesAsTheLibraryDoes(t *testing.T, b []byte) {
	t.Helper()
	want, err := hpack.HuffmanDecodeToString(b)
	if got, ok := decodeHuffman(b); ok != (err == nil) || got != want {
		t.Fatalf("%x gives %q and %v, and the library %q and %v", b, got, ok, want, err)
	}
}

func TestEveryTextOfUpToTwoBytesIsDecodedAsTheLibraryDecodesIt(t *testing.T) {
	for n := range 1 << 16 {
		b := []byte{byte(n), byte(n >> 8)}
		for length := range len(b) + 1 {
			decodesAsTheLibraryDoes(t, b[:length])
		}
	}
}

func TestATimeoutIsAShortText(t *testing.T) {
	for _, timeout := range []string{"1H", "2M", "30S", "120m", "119873u", "99999999n"} {
		if got, ok := decodeShort(hpack.AppendHuffmanString(nil, timeout)); !ok || got != timeout {
			t.Errorf("%q gives %q and %v", timeout, got, ok)
		}
	}
}

func FuzzATextIsDecodedAsTheLibraryDecodesIt(f *testing.F) {
	for _, text := range []string{"", "119873u", "000000000000", "X&Z,", "a{b", "application/grpc"} {
		f.Add(hpack.AppendHuffmanString(nil, text))
	}
	f.Fuzz(decodesAsTheLibraryDoes)
}
