package subsetting

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/floats"
)

// zipf returns loads that fill the cells exactly.
func zipf(clients int, exponent float64, cells int) (loads []float64) {
	for i := range clients {
		loads = append(loads, math.Pow(float64(i+1), -exponent))
	}
	floats.Scale(float64(cells)/floats.Sum(loads), loads)
	return loads
}

// With -v this prints the journal's table.
func TestOnlyLevelingEvensOutEveryPopulation(t *testing.T) {
	const cells, draws = 74, 11
	populations := [][]float64{zipf(32, 1, cells), zipf(3000, 1, cells), zipf(3000, 0, cells), zipf(500, 0, cells)}
	for _, c := range []struct {
		name string
		Design
		even bool
	}{
		{"random, 8 each", Design{Random, false, 0}, false},
		{"dealt, 8 each", Design{Dealt, false, 0}, false},
		{"aperture, 8 each", Design{Aperture, false, 0}, false},
		{"random, by load", Design{Random, true, 0}, false},
		{"dealt, by load", Design{Dealt, true, 0}, false},
		{"aperture, by load", Design{Aperture, true, 0}, false},
		{"random, 8 each, leveled for 2 s", Design{Random, false, 20}, false},
		{"random, by load, leveled for 0.3 s", Design{Random, true, 3}, false},
		{"random, by load, leveled for 2 s", Design{Random, true, 20}, true},
	} {
		row, even := "| "+c.name, true
		for _, loads := range populations {
			r, excess, width := rand.New(rand.NewPCG(1, 1)), make([]float64, draws), 0.0
			for i := range excess {
				excess[i], width = c.Busiest(r, loads, cells)
				excess[i] = 100 * (excess[i] - 1)
			}
			slices.Sort(excess)
			row, even = row+fmt.Sprintf(" | %.1f%% (%.0f)", excess[draws/2], width), even && excess[draws/2] < 1
		}
		t.Log(row + " |")
		if even != c.even {
			t.Errorf("%s: within 1%% for every population is %v", c.name, even)
		}
	}
}
