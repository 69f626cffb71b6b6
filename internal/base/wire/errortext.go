package wire

import (
	"strings"
	"unicode/utf8"
)

// MaxErrorBytes bounds the text of every error that a caller gets. gRPC sends the text in a trailer, where percent-encoding can
// triple it. grpc-java and gRPC's C core take 8 KiB of trailers, and past that grpc-java fails the connection's other calls too.
const MaxErrorBytes = 1024

// ErrorText returns an error's text as a caller may get it: valid UTF-8, which a protocol buffer's string must be, of at most
// MaxErrorBytes. A longer text loses its middle, since the kind of error comes first and the innermost cause last.
func ErrorText(text string) string {
	const gap, tailBytes = " ... ", MaxErrorBytes / 4
	text = strings.ToValidUTF8(text, "?")
	if len(text) <= MaxErrorBytes {
		return text
	}
	headEnd, tailStart := MaxErrorBytes-tailBytes-len(gap), len(text)-tailBytes
	for !utf8.RuneStart(text[headEnd]) {
		headEnd--
	}
	for !utf8.RuneStart(text[tailStart]) {
		tailStart++
	}
	return text[:headEnd] + gap + text[tailStart:]
}
