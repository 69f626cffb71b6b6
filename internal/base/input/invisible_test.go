package input

import (
	"fmt"
	"strings"
	"testing"
)

func readName(name string) error {
	return ReadYAML(Bytes("t.yaml", []byte("name: "+name+"\n")), func(v Value) { v.Get("name").Name() })
}

func TestANameWithAnInvisibleCharacterIsRefused(t *testing.T) {
	for _, c := range "\u00ad\u034f\u115f\u17b4\u180b\u200b\u200c\u200d\u2060\u2800\u3164\ufe0f\uffa0\U000e0041\U000e0100" {
		for _, form := range []string{"%ccpu", "c%cpu", "cpu%c", "café%c"} {
			name := fmt.Sprintf(form, c)
			if err := readName(name); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("%U", c)) {
				t.Errorf("%+q gave %v", name, err)
			}
		}
	}
}

func TestAJoinerOrASelectorThatShowsIsPartOfAName(t *testing.T) {
	for _, name := range []string{"می\u200cخواهم", "क्\u200dष", "❤\ufe0f\u200d🔥", "葛\U000e0100", "cafe\u0301"} {
		if err := readName(name); err != nil {
			t.Errorf("%+q gave %v", name, err)
		}
	}
}
