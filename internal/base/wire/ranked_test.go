package wire

import (
	"reflect"
	"testing"
)

func FuzzRankedIsReadAsItWasWritten(f *testing.F) {
	r := Ranked{Positions: []uint16{7, 2}, Stages: []Scoring{{Model{Name: "light", Version: "1"}, 9}, {Model{Name: "heavy", Version: "3", Real: true}, 4}}, Shrunk: true}
	written := make([]byte, r.size())
	r.put(written)
	if read, _, err := parseRanked(written, 2, nil); err != nil || !reflect.DeepEqual(*read, r) {
		f.Fatalf("got %+v, %v", read, err)
	}
	f.Add(written, 2)
	f.Fuzz(func(t *testing.T, b []byte, rows int) {
		read, rest, err := parseRanked(b, rows, &r)
		if err != nil {
			return
		}
		again := make([]byte, read.size())
		read.put(again)
		if string(again)+string(rest) != string(b) {
			t.Errorf("%x is read as %+v, and written as %x", b, read, again)
		}
	})
}
