package manifest

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// Fields is a Cluster in the form that is compared and saved. A value that is Fields again holds further fields, and any other is
// one field. It survives a trip through JSON, and is never changed in place.
type Fields = map[string]any

// Fields returns the cluster's fields.
func (c *Cluster) Fields() Fields { return fieldsOf(c).(Fields) }

func fieldsOf(value any) any { return flatten(encode(reflect.ValueOf(value))) }

// flatten takes what encode returns.
func flatten(encoded any) any {
	switch x := encoded.(type) {
	case items:
		return flatten(object(x))
	case object:
		fields := make(Fields, len(x))
		for _, e := range x {
			if !e.unmerged {
				fields[e.key] = flatten(e.value)
			}
		}
		return fields
	case table:
		return show(flatten(object(x)))
	case []any:
		for i := range x {
			x[i] = flatten(x[i])
		}
	}
	return encoded
}

// Same reports whether a file would say the same of two values.
func Same[T any](a, b T) bool { return reflect.DeepEqual(a, b) || equal(fieldsOf(a), fieldsOf(b)) }

// equal compares two fields. A reader scales shares to sum to 1, so a number may lose its last digits on each trip through a file.
func equal(a, b any) bool {
	const rounding = 1e-12
	switch x := a.(type) {
	case Fields:
		y, ok := b.(Fields)
		return ok && maps.EqualFunc(x, y, equal)
	case []any:
		y, ok := b.([]any)
		return ok && slices.EqualFunc(x, y, equal)
	case float64:
		y, ok := b.(float64)
		return ok && math.Abs(x-y) <= rounding*math.Abs(x)
	}
	return a == b
}

// Patch returns the difference between two sets of fields, as a JSON merge patch (RFC 7386). It is empty if they are equal.
func Patch(was, is Fields) Fields {
	patch := Fields{}
	for _, key := range keysIn(was, is) {
		old, hadFields := was[key].(Fields)
		fresh, hasFields := is[key].(Fields)
		switch {
		case equal(was[key], is[key]):
		case hadFields && hasFields:
			patch[key] = Patch(old, fresh)
		default:
			patch[key] = is[key]
		}
	}
	return patch
}

// Patched is the inverse of Patch.
func Patched(was, patch Fields) Fields {
	is := maps.Collect(maps.All(was))
	for key, value := range patch {
		switch value := value.(type) {
		case nil:
			delete(is, key)
		case Fields:
			is[key] = Patched(inside(was, key), value)
		default:
			is[key] = value
		}
	}
	return is
}

// inside returns the fields under some keys, or nil.
func inside(fields Fields, keys ...string) Fields {
	for _, key := range keys {
		fields, _ = fields[key].(Fields)
	}
	return fields
}

func keysIn(sets ...Fields) (keys []string) {
	for _, fields := range sets {
		keys = slices.AppendSeq(keys, maps.Keys(fields))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// show writes a field on one line. It is empty for one that isn't there.
func show(field any) string {
	var parts []string
	switch x := field.(type) {
	case Fields:
		for _, key := range keysIn(x) {
			if value := show(x[key]); value != "{}" {
				parts = append(parts, key+": "+value)
			}
		}
		return "{" + strings.Join(parts, ", ") + "}"
	case []any:
		for _, item := range x {
			parts = append(parts, show(item))
		}
		return "[" + strings.Join(parts, ", ") + "]"
	case float64:
		return showNumber(x)
	case bool:
		return strconv.FormatBool(x)
	case string:
		return x
	}
	return ""
}

// showNumber leaves out the last digits, which are only the rounding of sums.
func showNumber(x float64) string {
	const digits = 15
	x, _ = strconv.ParseFloat(strconv.FormatFloat(x, 'g', digits, 64), 64)
	return strconv.FormatFloat(x, 'f', -1, 64)
}
