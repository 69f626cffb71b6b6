// Package delta writes the difference between two maps or two lists, so that a change takes bytes only for what it changes.
//
// Its invariant is that applying the difference of two values to the first gives the second, also after a trip through JSON, and
// that neither is changed in place. The difference from nil is a compact form of the whole.
package delta

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
)

// Map is the difference between two maps. A value that many keys get is written once.
type Map[V any] struct {
	Put  []Shared[V] `json:"put,omitempty"`
	Drop []string    `json:"drop,omitempty"`
}

// Shared is a value, with the keys that get it.
type Shared[V any] struct {
	Keys  []string `json:"keys"`
	Value V        `json:"value"`
}

// OfMaps returns the difference between two maps. Equal maps give equal bytes.
func OfMaps[V any](was, is map[string]V) (d Map[V]) {
	var changed []string
	for key, value := range is {
		if old, had := was[key]; !had || !reflect.DeepEqual(old, value) {
			changed = append(changed, key)
		}
	}
	for key := range was {
		if _, has := is[key]; !has {
			d.Drop = append(d.Drop, key)
		}
	}
	slices.Sort(changed)
	slices.Sort(d.Drop)
	byContent, i := map[string]int{}, 0
	for _, key := range changed {
		if len(d.Put) == 0 || !reflect.DeepEqual(d.Put[i].Value, is[key]) { // most keys get what the previous one did
			content, _ := json.Marshal(is[key]) // what can't be encoded fails when the difference is
			if _, seen := byContent[string(content)]; !seen {
				byContent[string(content)], d.Put = len(d.Put), append(d.Put, Shared[V]{Value: is[key]})
			}
			i = byContent[string(content)]
		}
		d.Put[i].Keys = append(d.Put[i].Keys, key)
	}
	return d
}

// IsZero reports whether the maps were equal.
func (d Map[V]) IsZero() bool { return len(d.Put)+len(d.Drop) == 0 }

// Apply returns the second map, given the first. An empty one is nil.
func (d Map[V]) Apply(was map[string]V) map[string]V {
	is := was
	if !d.IsZero() {
		is = make(map[string]V, len(was))
		maps.Copy(is, was)
	}
	for _, key := range d.Drop {
		delete(is, key)
	}
	for _, put := range d.Put {
		for _, key := range put.Keys {
			is[key] = put.Value
		}
	}
	if len(is) == 0 {
		return nil
	}
	return is
}

// List is the difference between two lists whose items have distinct keys. After the drops, an item that is put takes the place of
// the one with its key, or else goes at the end.
type List[V any] struct {
	Put  []V      `json:"put,omitempty"`
	Drop []string `json:"drop,omitempty"`
}

// OfLists returns the difference between two lists.
func OfLists[V any](was, is []V, key func(*V) string) (d List[V]) {
	kept := 0
	for i := range was {
		if kept == len(is) || key(&was[i]) != key(&is[kept]) {
			d.Drop = append(d.Drop, key(&was[i]))
			continue
		}
		if !reflect.DeepEqual(&was[i], &is[kept]) {
			d.Put = append(d.Put, is[kept])
		}
		kept++
	}
	d.Put = append(d.Put, is[kept:]...)
	return d
}

// IsZero reports whether the lists were equal.
func (d List[V]) IsZero() bool { return len(d.Put)+len(d.Drop) == 0 }

// Apply returns the second list, given the first. It is always a new slice.
func (d List[V]) Apply(was []V, key func(*V) string) []V {
	dropped, places := map[string]bool{}, make(map[string]int, len(was))
	for _, k := range d.Drop {
		dropped[k] = true
	}
	is := slices.Grow([]V(nil), len(was))
	put := func(item *V) {
		if i, listed := places[key(item)]; listed {
			is[i] = *item
			return
		}
		places[key(item)], is = len(is), append(is, *item)
	}
	for i := range was {
		if !dropped[key(&was[i])] {
			put(&was[i])
		}
	}
	for i := range d.Put {
		put(&d.Put[i])
	}
	if len(is) == 0 {
		return nil
	}
	return is
}

// Same reports whether two slices are one and the same. Where slices are never changed in place, they then need no comparing.
func Same[V any](a, b []V) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }
