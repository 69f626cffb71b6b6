package httploop

import "golang.org/x/net/http2/hpack"

// Every gRPC call has a new timeout, such as "119873u". The library decodes that by a tree of several kilobytes, which has left the
// cache since the last turn, and into a pooled buffer. So a text of up to eight bytes, all of whose codes are short, is read here.

// shortCode is a character whose code has up to 8 bits. Those are the digits, the letters and some marks.
type shortCode struct{ char, bits uint8 }

// shortCodes has the one that each byte starts with, or none. It is the library's, which it gives away one character at a time.
var shortCodes = func() (table [256]shortCode) {
	for char := range byte(0x80) {
		eight := hpack.AppendHuffmanString(nil, string([]byte{char, char, char, char, char, char, char, char}))
		if bits := len(eight); bits <= 8 {
			first := int(eight[0]) >> (8 - bits) << (8 - bits)
			for i := range 1 << (8 - bits) {
				table[first+i] = shortCode{char, uint8(bits)}
			}
		}
	}
	return table
}()

// decodeHuffman reports whether the bytes are a text in HPACK's code.
func decodeHuffman(b []byte) (text string, ok bool) {
	if text, ok := decodeShort(b); ok {
		return text, true
	}
	text, err := hpack.HuffmanDecodeToString(b)
	return text, err == nil
}

// decodeShort fails for any text that isn't short, as well as for one that is malformed.
func decodeShort(b []byte) (text string, ok bool) {
	const wordBits, shortestCode = 64, 5
	left := uint(8 * len(b))
	if left > wordBits {
		return "", false
	}
	var word uint64 // has the bits that are left, from its highest on
	for i, next := range b {
		word |= uint64(next) << (wordBits - 8 - 8*i)
	}
	chars := make([]byte, 0, wordBits/shortestCode)
	for code := shortCodes[word>>(wordBits-8)]; code.bits > 0 && uint(code.bits) <= left; code = shortCodes[word>>(wordBits-8)] {
		chars, word, left = append(chars, code.char), word<<code.bits, left-uint(code.bits)
	}
	if isPadding := left < 8 && word>>(wordBits-left) == 1<<left-1; !isPadding {
		return "", false
	}
	return string(chars), true
}
