package input

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// Value is a place in a YAML file. Reading it as something that it isn't records a failure, and returns a zero value.
// Only the first failure is kept, so a reader is written straight through.
type Value struct {
	doc  *document
	tree *tree
	path string
}

// File is the file that holds the value.
func (v Value) File() File { return v.doc.file }

// Place gives the file, line and key, as messages begin with them.
func (v Value) Place() string { return fmt.Sprintf("%s:%d: %s", v.doc.file, v.tree.line, v.path) }

// Failf records a failure here.
func (v Value) Failf(format string, args ...any) {
	if v.path == "" {
		v.doc.failf(v.tree.line, format, args...)
		return
	}
	v.doc.failf(v.tree.line, "%s: %w", v.path, fmt.Errorf(format, args...))
}

// Failed reports whether anything in the file has failed so far.
func (v Value) Failed() bool { return v.doc.err != nil }

// Given reports whether the file has a value here.
func (v Value) Given() bool { return v.tree.kind != absent }

// IsList reports whether the value is a list.
func (v Value) IsList() bool { return v.tree.kind == list }

// IsMapping reports whether the value is a set of keys.
func (v Value) IsMapping() bool { return v.tree.kind == mapping }

// GivenKeys returns the keys that are written here, for a set whose keys are the writer's to choose.
func (v Value) GivenKeys() (keys []string) {
	for _, key := range v.tree.keys {
		keys = append(keys, key.text)
	}
	return keys
}

// Or returns the value, or the default text if none is given.
func (v Value) Or(text string) Value {
	if !v.Given() {
		v.tree = &tree{kind: scalar, line: v.tree.line, text: text}
	}
	return v
}

func (v Value) is(k kind, want string) bool {
	switch v.tree.kind {
	case k:
		return true
	case absent:
		v.Failf("missing; it must be %s", want)
	case scalar:
		v.Failf("must be %s, not %.40q", want, v.tree.text)
	default:
		v.Failf("must be %s", want)
	}
	return false
}

// Keys checks that the value is a set of keys, all among those known.
func (v Value) Keys(known ...string) {
	v.is(mapping, "a set of keys ("+strings.Join(known, ", ")+")")
	for _, key := range v.tree.keys {
		if !slices.Contains(known, key.text) {
			Value{v.doc, key, v.path}.Failf("unknown key %.40q; the keys here are %s", key.text, strings.Join(known, ", "))
		}
	}
}

// Get returns the value of a key, which may not be Given. A key that is written with no value fails, since a template leaves that
// when a variable isn't set. Taking the default for it could lift a quota, or roll a version out.
func (v Value) Get(key string) Value {
	t := v.tree.find(key)
	if t == nil {
		t = &tree{line: v.tree.line}
	}
	inner := Value{v.doc, t, strings.TrimPrefix(v.path+"."+key, ".")}
	if t.blank {
		inner.Failf("is empty; give it a value, or leave the key out")
	}
	return inner
}

// OneOf returns which of the keys is given, and fails unless exactly one is.
func (v Value) OneOf(keys ...string) string {
	given := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !v.Get(key).Given() })
	if len(given) != 1 {
		v.Failf("needs exactly one of %s", strings.Join(keys, ", "))
		return ""
	}
	return given[0]
}

// List returns the items of a list of least to most things. After a failure it returns none.
func (v Value) List(least, most int, things string) []Value {
	if !v.is(list, "a list of "+things) || v.Failed() {
		return nil
	}
	if n := len(v.tree.items); n < least || n > most {
		v.Failf("has %d %s, and needs %d to %d", n, things, least, most)
		return nil
	}
	items := make([]Value, len(v.tree.items))
	for i, t := range v.tree.items {
		items[i] = Value{v.doc, t, fmt.Sprintf("%s[%d]", v.path, i)}
	}
	return items
}

// Pair returns the two items of a list, whose form is shown in a failure.
func (v Value) Pair(form string) (first, second Value) {
	if len(v.tree.items) != 2 || !v.IsList() {
		v.Failf("must be a pair, %s", form)
		return v, v
	}
	return Value{v.doc, v.tree.items[0], v.path + "[0]"}, Value{v.doc, v.tree.items[1], v.path + "[1]"}
}

// Text returns the value as it was written. It fails if that differs from how it looks.
func (v Value) Text() string {
	if v.tree.kind == mapping {
		v.Failf(`must be text; text that starts with a brace needs quotes, as in "{model}"`)
		return ""
	}
	if v.is(scalar, "text") && v.tree.text == "" {
		v.Failf("is empty")
	}
	if c, found := firstInvisible(v.tree.text); found {
		v.Failf("%+.60q has the character %U, which looks like a plain space or like nothing; type the line again", v.tree.text, c)
	}
	return v.tree.text
}

// Name returns text that is safe to show on one line and to pass as an argument.
func (v Value) Name() string {
	const longest = 100 // bytes
	s := v.Text()
	if len(s) > longest || strings.ContainsFunc(s, unicode.IsControl) {
		v.Failf("a name is one line of at most %d bytes", longest)
	}
	if strings.ContainsRune(s, unicode.ReplacementChar) {
		v.Failf("%q is not valid UTF-8; save the file as UTF-8", s)
	}
	return s
}

// Choice returns one of the choices.
func (v Value) Choice(choices ...string) string {
	want := "one of " + strings.Join(choices, ", ")
	if v.is(scalar, want) && !slices.Contains(choices, v.tree.text) {
		v.Failf("must be %s, not %.40q", want, v.tree.text)
	}
	return v.tree.text
}

// Bool returns true or false.
func (v Value) Bool() bool {
	v.is(scalar, "true or false")
	switch strings.ToLower(v.tree.text) {
	case "true", "yes", "on":
		return true
	case "false", "no", "off":
	default:
		v.Failf("must be true or false, not %.40q", v.tree.text)
	}
	return false
}

// Float returns a number from least to most.
func (v Value) Float(least, most float64) float64 {
	if !v.is(scalar, "a number") {
		return 0
	}
	x, err := strconv.ParseFloat(v.tree.text, 64)
	switch {
	case err != nil || math.IsNaN(x):
		v.Failf("must be a plain number, such as 1200 or 0.5, not %.40q", v.tree.text)
	case x < 0 && least >= 0:
		v.Failf("can't be negative, and is %s", v.tree.text)
	case x < least || x > most:
		v.Failf("must be from %s to %s, and is %s", plain(least), plain(most), v.tree.text)
	default:
		return x
	}
	return 0
}

func plain(x float64) string { return strconv.FormatFloat(x, 'f', -1, 64) }

// Int returns a whole number from least to most.
func (v Value) Int(least, most int) int {
	x := v.Float(float64(least), float64(most))
	if x != math.Trunc(x) {
		v.Failf("must be a whole number, and is %s", v.tree.text)
	}
	return int(x)
}

// Uint64 returns a whole number of any size that 64 bits hold.
func (v Value) Uint64() uint64 {
	n, err := strconv.ParseUint(v.Text(), 10, 64)
	if err != nil {
		v.Failf("must be a whole number from 0 to 2^64-1, not %.40q", v.tree.text)
	}
	return n
}

// Duration returns a time from least to most.
func (v Value) Duration(least, most time.Duration) time.Duration {
	const want = "a time with its unit, such as 60ms, 30s or 1h30m"
	if !v.is(scalar, want) {
		return 0
	}
	d, err := time.ParseDuration(strings.Join(strings.Fields(v.tree.text), ""))
	if err != nil {
		v.Failf("must be %s, not %.40q", want, v.tree.text)
	} else if d < least || d > most {
		v.Failf("must be from %v to %v, and is %s", least, most, v.tree.text)
	}
	return d
}
