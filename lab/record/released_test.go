package record_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"testing"
)

// layout returns all of a record but its JSON, in which readers ignore new keys.
func layout(b []byte) []byte {
	line, b, _ := bytes.Cut(b, []byte{'\n'})
	kept := bytes.Clone(line)
	for len(b) > 0 {
		end := 1 + 4 + binary.LittleEndian.Uint32(b[1:]) + 4
		if b[0] != 'R' && b[0] != 'F' {
			kept = append(kept, b[:end]...)
		}
		b = b[end:]
	}
	return kept
}

func TestFormat1IsWrittenAsTheLastReleaseWroteIt(t *testing.T) {
	released, err := os.ReadFile("../report/testdata/6f59a2f6/faults.record")
	if err != nil {
		t.Fatal(err)
	}
	r, err := read(released)
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(layout(written(r)), layout(released)) {
		t.Error("a new kind of chunk, or another layout of one, needs a new number for the format")
	}
}
