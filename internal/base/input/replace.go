package input

import (
	"fmt"
	"maps"
	"slices"
)

// Replace gives a key another value than the file does, or with nil, none. The value is then read and checked as if it had been
// written there. It is a []any, a map[string]any, or a scalar as fmt prints it. Replace does nothing unless v is a set of keys.
func (v Value) Replace(key string, with any) {
	t := v.tree
	if t.kind != mapping {
		return
	}
	line := t.line
	if i := slices.IndexFunc(t.keys, func(k *tree) bool { return k.text == key }); i >= 0 {
		line = t.keys[i].line
		t.keys, t.items = slices.Delete(t.keys, i, i+1), slices.Delete(t.items, i, i+1)
	}
	if with != nil {
		t.keys, t.items = append(t.keys, treeOf(key, line)), append(t.items, treeOf(with, line))
	}
}

func treeOf(value any, line int) *tree {
	t := &tree{line: line}
	switch value := value.(type) {
	case []any:
		t.kind = list
		for _, item := range value {
			t.items = append(t.items, treeOf(item, line))
		}
	case map[string]any:
		t.kind = mapping
		for _, key := range slices.Sorted(maps.Keys(value)) {
			t.keys, t.items = append(t.keys, treeOf(key, line)), append(t.items, treeOf(value[key], line))
		}
	default:
		t.kind, t.text = scalar, fmt.Sprint(value)
	}
	return t
}
