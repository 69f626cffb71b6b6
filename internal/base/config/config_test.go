package config_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/config"
)

func TestCellsAreEvenAndALostOneSpreadsOverTheRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var r config.Membership
		cells := rapid.IntRange(2, 20).Draw(t, "dispatchers")
		for i := range cells {
			r.Dispatchers = append(r.Dispatchers, config.Dispatcher{Name: fmt.Sprint(i)})
		}
		kind, homes, heirs := rapid.String().Draw(t, "type"), map[string]int{}, map[string]int{}
		for seat := range rapid.IntRange(cells*cells, 1000).Draw(t, "machines") {
			order := r.Preference(kind, seat)
			homes[order[0].Name]++
			if order[0].Name == "0" {
				heirs[order[1].Name]++
			}
		}
		for want, shares := range []map[string]int{homes, heirs} {
			counts := slices.Collect(maps.Values(shares))
			if len(counts) != cells-want || slices.Max(counts)-slices.Min(counts) > 1 {
				t.Fatalf("uneven: %v", shares)
			}
		}
	})
}

func TestALatencyLiesWithinItsBucket(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := time.Duration(rapid.Int64Range(0, int64(2*time.Minute)).Draw(t, "latency"))
		if b := config.LatencyBucket(d); d >= config.LatencyBound(b) || (b > 0 && d < config.LatencyBound(b-1)) {
			t.Fatalf("%v is in bucket %d, which ends at %v", d, b, config.LatencyBound(b))
		}
	})
}

func TestHomesSetTheFirstChoiceAndALostOneStillSpreads(t *testing.T) {
	r := config.Membership{Cells: 4, Homes: config.Homes{"box": {1, 3}, "stale": {4}}}
	for i := range 5 {
		r.Dispatchers = append(r.Dispatchers, config.Dispatcher{Name: fmt.Sprint(i)})
	}
	choices := map[string]int{}
	for seat := range 12 {
		order := r.Preference("box", seat)
		choices[order[0].Name+order[1].Name]++
		if len(order) != 5 || r.Preference("stale", seat)[0].Name == "4" {
			t.Fatalf("seat %d has %v", seat, order)
		}
	}
	if want := map[string]int{"10": 2, "12": 2, "13": 2, "30": 2, "31": 2, "32": 2}; !maps.Equal(choices, want) {
		t.Errorf("the first two choices are %v", choices)
	}
}
