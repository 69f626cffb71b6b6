package resident

import "testing"

func TestNoDividedMappingIsLargerThanAPiece(t *testing.T) {
	whole, _, err := readOnly()
	if err == nil {
		err = divide(whole)
	}
	if err != nil {
		t.Fatal(err)
	}
	pieces, _, err := readOnly()
	if err != nil || len(pieces) < len(whole) || len(whole) == 0 {
		t.Fatalf("%d mappings became %d: %v", len(whole), len(pieces), err)
	}
	for _, s := range pieces {
		if s.to-s.from > piece {
			t.Errorf("a mapping of %d bytes is left", s.to-s.from)
		}
	}
}
