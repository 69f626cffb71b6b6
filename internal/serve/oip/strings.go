package oip

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"larkspur/internal/base/tensor"
)

// ErrNotText is the error for BYTES that JSON can't hold.
var ErrNotText = errors.New("it holds bytes that aren't UTF-8, so it can travel only as binary data, and not as JSON")

// endOfString returns the place of the quote that ends the JSON string which starts at text[i], or one past the text.
func endOfString(text []byte, i int) int {
	for i++; i < len(text) && text[i] != '"'; i++ {
		if text[i] == '\\' {
			i++
		}
	}
	return i
}

// unquote decodes a valid JSON string. It refuses one that isn't text, which encoding/json would change.
func unquote(quoted []byte) (s string, err error) {
	if (&scanner{quoted}).string(&s) {
		return s, nil
	} else if !utf8.Valid(quoted) {
		return "", fmt.Errorf("the string %.64q isn't UTF-8", quoted[1:len(quoted)-1])
	}
	for i := 0; i < len(quoted); i++ {
		if quoted[i] != '\\' {
			continue
		} else if first := escapedUnit(quoted[i:]); !utf16.IsSurrogate(first) {
			i++
		} else if utf16.DecodeRune(first, escapedUnit(quoted[i+unitLength:])) != utf8.RuneError {
			i += 2*unitLength - 1
		} else {
			return "", fmt.Errorf("a string has %s, which is half of a character and has no form in UTF-8", quoted[i:i+unitLength])
		}
	}
	var decoded string
	err = json.Unmarshal(quoted, &decoded)
	return decoded, err
}

// checkStrings returns unquote's error for the first string in valid JSON that isn't text.
func checkStrings(text []byte) error {
	for i := 0; i < len(text); i++ {
		if text[i] == '"' {
			start := i
			i = endOfString(text, i)
			if _, err := unquote(text[start : i+1]); err != nil {
				return err
			}
		}
	}
	return nil
}

const unitLength = len(`\u0000`)

// escapedUnit returns the UTF-16 unit whose escape starts the text, or 0.
func escapedUnit(text []byte) rune {
	if len(text) < unitLength || text[0] != '\\' || text[1] != 'u' {
		return 0
	}
	unit, _ := strconv.ParseUint(string(text[2:unitLength]), 16, 16) // the JSON is valid
	return rune(unit)
}

// exactString is a name or an ID, which is decoded by unquote.
type exactString string

// UnmarshalJSON implements json.Unmarshaler.
func (e *exactString) UnmarshalJSON(text []byte) (err error) {
	if text[0] != '"' {
		return json.Unmarshal(text, (*string)(e))
	}
	*(*string)(e), err = unquote(text)
	return err
}

// parseStrings is parseNumbers for BYTES.
func parseStrings(data []byte) ([]byte, error) {
	if !bytes.HasPrefix(data, []byte("[")) {
		return nil, fmt.Errorf("its data must be an array, and is %.32q", data)
	} else if !utf8.Valid(data) {
		return nil, ErrNotText
	}
	raw := make([]byte, 0, len(data))
	for i, n := 0, 0; i < len(data); i++ {
		if separates(data[i]) {
			continue
		} else if data[i] != '"' {
			return nil, fmt.Errorf("value %d, at %.32q, is not a string, which BYTES needs", n, data[i:])
		}
		start := i
		i, n = endOfString(data, i), n+1
		if s := data[start+1 : i]; bytes.IndexByte(s, '\\') < 0 {
			raw = tensor.AppendString(raw, s)
			continue
		}
		s, err := unquote(data[start : i+1])
		if err != nil {
			return nil, fmt.Errorf("value %d: %w", n-1, err)
		}
		raw = tensor.AppendString(raw, s)
	}
	return raw, nil
}

func appendStrings(b []byte, t *Tensor) []byte {
	b = append(b, '[')
	for s := range t.Strings() {
		b = append(AppendString(b, string(s)), ',')
	}
	return append(bytes.TrimSuffix(b, []byte(",")), ']')
}

// CheckJSON names a tensor that would be written as JSON and changed by it: a JSON string can hold only UTF-8.
func CheckJSON(tensors []Tensor, binary bool, plain []string) error {
	for i := range tensors {
		t := &tensors[i]
		if t.Datatype != tensor.Bytes || goesRaw(t, binary, plain) {
			continue
		}
		for s := range t.Strings() {
			if !utf8.Valid(s) {
				return inTensor(t.Name, ErrNotText)
			}
		}
	}
	return nil
}
