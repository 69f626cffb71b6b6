package main

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"gonum.org/v1/gonum/mat"
	"pgregory.net/rapid"

	"larkspur/lab/cost"
)

func measured(t *testing.T) []equation {
	t.Helper()
	rows, err := readRows("../../lab/cost/measured.csv")
	if err != nil {
		t.Fatal(err)
	}
	return equations(rows)
}

func TestTheTableIsTheFitOfTheMeasuredRows(t *testing.T) {
	list := measured(t)
	table, err := fit(list)
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range list {
		if got, want := e.miss(cost.Fitted()), e.miss(table); math.Abs(got-want) > 0.01 {
			t.Fatalf("for %s, table.json misses by %.3f, and a new fit by %.3f: run `go run ./tools/fitcosts fit`", e.row.run.name, got, want)
		}
	}
}

func TestAFitRecoversTheTableThatMadeItsRows(t *testing.T) {
	list, made := measured(t), *cost.Fitted()
	made.Crowding = 1.5
	for _, e := range list {
		e.row.cores *= 1 + e.miss(&made)
	}
	table, err := fit(list)
	if err != nil || table.Crowding != made.Crowding {
		t.Fatalf("the crowding is %v: %v", table.Crowding, err)
	}
	for _, e := range list {
		if miss := e.miss(table); math.Abs(miss) > 0.005 {
			t.Errorf("%s, %s: it misses by %.3f", e.row.run.name, e.row.loop, miss)
		}
	}
}

// The problem is convex, so x is the best if the error falls along no column, and is level along each one whose x is above 0.
func TestNoNonNegativeSolutionIsBetter(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows, columns := rapid.IntRange(1, 12).Draw(t, "rows"), rapid.IntRange(1, 6).Draw(t, "columns")
		numbers := func(n int) []float64 {
			return rapid.SliceOfN(rapid.Map(rapid.IntRange(-5, 5), func(i int) float64 { return float64(i) }), n, n).Draw(t, "numbers")
		}
		a, b := mat.NewDense(rows, columns, numbers(rows*columns)), numbers(rows)
		x, err := nonNegativeLeastSquares(a, b)
		if err != nil {
			t.Fatal(err)
		}
		var residual, slope mat.VecDense
		residual.MulVec(a, mat.NewVecDense(columns, x))
		residual.SubVec(mat.NewVecDense(rows, b), &residual)
		slope.MulVec(a.T(), &residual)
		for j := range x {
			if s := slope.AtVec(j); x[j] < 0 || s > 1e-6 || x[j] > 0 && s < -1e-6 {
				t.Fatalf("x is %v, and the slope along column %d is %v", x, j, s)
			}
		}
	})
}

func TestBadRowsAreRefusedByName(t *testing.T) {
	const numbers = ",1,1,1,1,1,1,1,1,1,1,1,1,1,1,1"
	for line, want := range map[string]string{
		"nonesuch,worker" + numbers:                                       `no run named "nonesuch"`,
		"fast,printer" + numbers:                                          `"printer" is no kind of loop`,
		"fast,gateway" + numbers:                                          "must follow its dispatcher's",
		"fast,worker" + strings.Replace(numbers, "1", "NaN", 1):           "offered must be a number",
		"fast,worker" + strings.Replace(numbers, "1,1,1,1", "1,1,1,0", 1): "cores must be above 0",
		"fast,worker,1":                                                   "wrong number of fields",
	} {
		path := filepath.Join(t.TempDir(), "rows.csv")
		if err := os.WriteFile(path, []byte(strings.Join(header(), ",")+"\n"+line+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readRows(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", line, err)
		}
	}
}
