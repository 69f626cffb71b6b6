// Package frame lays frames out in a byte stream: a little-endian uint32 body length, one byte of kind, then the body.
package frame

import (
	"encoding/binary"
	"slices"
)

// Header is the number of bytes before each body.
const Header = 5

// Append adds a frame to buf, and returns its body for the caller to fill.
func Append(buf []byte, kind byte, size int) (grown, body []byte) {
	start := len(buf)
	end := start + Header + size
	buf = slices.Grow(buf, Header+size)[:end]
	putHeader(buf[start:], kind, size)
	return buf, buf[start+Header : end : end]
}

// Length returns the length, header included, of the frame that buf starts. It is Header until that much has arrived.
func Length(buf []byte) int {
	if len(buf) < Header {
		return Header
	}
	return Header + int(binary.LittleEndian.Uint32(buf))
}

// Cut splits the first frame from buf, which must hold all of it.
func Cut(buf []byte) (kind byte, body, rest []byte) {
	end := Length(buf)
	return buf[4], buf[Header:end:end], buf[end:]
}
