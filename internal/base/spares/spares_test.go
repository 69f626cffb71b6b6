package spares

import "testing"

func TestARecordComesBackClearedAndOnlyOnce(t *testing.T) {
	var l List[int]
	given := map[*int]bool{}
	for range most + 10 {
		record := new(7)
		given[record] = true
		l.Put(record)
	}
	for range most + 10 {
		record := l.Get()
		if *record != 0 {
			t.Fatalf("a record holds %d", *record)
		}
		*record = 1
		delete(given, record)
	}
	if len(given) != 10 {
		t.Errorf("%d records weren't kept, and 10 were over the limit", len(given))
	}
}
