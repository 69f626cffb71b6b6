package wire_test

import (
	"strings"
	"testing"
	"unicode/utf8"

	"larkspur/internal/base/wire"
)

func FuzzErrorText(f *testing.F) {
	for _, unit := range []string{"", "a", "é", "€", "😀", "\xff", "a\x80", "%"} {
		for _, times := range []uint16{1, 255, 256, 341, 512, 1024, 1025, 20_000} {
			f.Add(unit, times)
		}
	}
	f.Fuzz(func(t *testing.T, unit string, times uint16) {
		text := "invalid: " + strings.Repeat(unit[:min(len(unit), 64)], int(times)) + " is missing"
		got := wire.ErrorText(text)
		switch {
		case len(got) > wire.MaxErrorBytes || !utf8.ValidString(got):
			t.Errorf("the text has %d bytes: %q", len(got), got)
		case !strings.HasPrefix(got, "invalid: ") || !strings.HasSuffix(got, " is missing"):
			t.Errorf("the text has lost an end: %q", got)
		case len(text) <= wire.MaxErrorBytes && utf8.ValidString(text) && got != text:
			t.Errorf("%q became %q", text, got)
		}
	})
}

func TestOnlyPredictionsRefusalsAndModelErrorsSpendAnID(t *testing.T) {
	t.Parallel()
	spends := map[string]bool{"predicted": true, "overloaded": true, "deadline_exceeded": true, "model_error": true}
	for o := range wire.Outcomes {
		if o.IsResponse() != spends[o.String()] {
			t.Errorf("%v: IsResponse says %v", o, o.IsResponse())
		}
	}
}
