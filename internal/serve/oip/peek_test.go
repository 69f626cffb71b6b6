package oip

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

// A later field may give another ID, or a date.
func TestAPeekAtAMessagesStartIsSureOnlyOfWhatTheWholeWouldGive(t *testing.T) {
	r, sureOnes := rand.New(rand.NewPCG(1, 2)), 0
	for range 20000 {
		var message []byte
		for range r.IntN(5) {
			number := []protowire.Number{fieldID, fieldParameters, fieldRawInputs, fieldRawInputs}[r.IntN(4)]
			value := append([]byte([]string{"a", "b", "sent_at"}[r.IntN(3)]), make([]byte, r.IntN(2)*r.IntN(100))...)
			message = appendField(message, number, value)
		}
		id, sure := PeekProtoStart(message[:r.IntN(len(message)+1)], int64(len(message)))
		if want, wantSure := PeekProtoID(message); sure && (!wantSure || id != want) {
			t.Fatalf("%q: the start gives %q, and the whole %q, %v", message, id, want, wantSure)
		} else if sure {
			sureOnes++
		}
	}
	if sureOnes < 1000 {
		t.Errorf("it was sure only %d times", sureOnes)
	}
}
