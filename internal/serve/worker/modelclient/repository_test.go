package modelclient

import "testing"

func FuzzEncodedFields(f *testing.F) {
	f.Add([]byte(textField(1, "ranker")), "ads")
	f.Fuzz(func(t *testing.T, rest []byte, text string) {
		values := append(textField(1, text), rest...).all(1)
		if len(values) == 0 || string(values[0]) != text {
			t.Errorf("%q was read as %q", text, values)
		}
	})
}
