package delta

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func throughJSON[T any](t *testing.T, v T) (out T) {
	data, err := json.Marshal(v)
	if err != nil || json.Unmarshal(data, &out) != nil {
		t.Fatalf("%+v doesn't survive JSON", v)
	}
	return out
}

func TestADifferenceLeadsFromTheFirstToTheSecond(t *testing.T) {
	type item struct {
		Key   string
		Value int
	}
	random, key := rand.New(rand.NewPCG(1, 0)), func(x *item) string { return x.Key }
	draw := func() (list []item, byKey map[string]int) {
		byKey, keys := map[string]int{}, random.Perm(6)[:random.IntN(7)]
		if random.IntN(2) == 0 {
			slices.Sort(keys)
		}
		for _, k := range keys {
			x := item{strings.Repeat("k", k), random.IntN(3)}
			list, byKey[x.Key] = append(list, x), x.Value
		}
		return list, byKey
	}
	for range 5000 {
		wasList, wasMap := draw()
		isList, isMap := draw()
		keptList, keptMap := slices.Clone(wasList), maps.Clone(wasMap)
		if got := throughJSON(t, OfLists(wasList, isList, key)).Apply(wasList, key); !slices.Equal(got, isList) {
			t.Fatalf("from %v to %v gave %v", wasList, isList, got)
		}
		d := throughJSON(t, OfMaps(wasMap, isMap))
		if got := d.Apply(wasMap); !maps.Equal(got, isMap) || len(d.Put) > 3 {
			t.Fatalf("from %v to %v gave %v, by %+v", wasMap, isMap, got, d)
		}
		if !slices.Equal(keptList, wasList) || !maps.Equal(keptMap, wasMap) {
			t.Fatal("the first was changed in place")
		}
		if !OfLists(wasList, keptList, key).IsZero() || !OfMaps(wasMap, keptMap).IsZero() {
			t.Fatalf("%v differs from itself", wasList)
		}
	}
}
