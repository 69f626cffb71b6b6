package ilp

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/optimize/convex/lp"
	"pgregory.net/rapid"
)

// dense is: maximise goal·x, where rows·x ≤ bounds and 0 ≤ x ≤ most.
type dense struct {
	rows         [][]float64
	bounds, goal []float64
	most         int
}

func (d dense) problem() (*Problem, Sum) {
	p := new(Problem)
	for range d.goal {
		p.Whole(0, d.most)
	}
	sum := func(times []float64) (s Sum) {
		for v, k := range times {
			s = append(s, Term{k, Var(v)})
		}
		return s
	}
	for i, row := range d.rows {
		p.AtMost(sum(row), d.bounds[i])
	}
	return p, sum(d.goal)
}

// gonum solves the relaxed problem in standard form, with a slack for each row and each upper bound.
func (d dense) gonum() (float64, error) {
	m, n := len(d.rows), len(d.goal)
	a, b, c := mat.NewDense(m+n, 2*n+m, nil), slices.Clone(d.bounds), make([]float64, 2*n+m)
	for j := range n {
		for i := range m {
			a.Set(i, j, d.rows[i][j])
		}
		a.Set(m+j, j, 1)
		b, c[j] = append(b, float64(d.most)), -d.goal[j]
	}
	for i := range m + n {
		a.Set(i, n+i, 1)
	}
	least, _, err := lp.Simplex(c, a, b, 1e-10, nil)
	return -least, err
}

func randomDense(random *rand.Rand, rows, vars int) dense {
	draw := func(n int) []float64 {
		x := make([]float64, n)
		for i := range x {
			x[i] = 3*random.Float64() - 1
		}
		return x
	}
	d := dense{bounds: draw(rows), goal: draw(vars), most: 5}
	for range rows {
		d.rows = append(d.rows, draw(vars))
	}
	return d
}

func TestRelaxedAgreesWithGonum(t *testing.T) {
	random, solved := rand.New(rand.NewPCG(1, 1)), 0
	for range 500 {
		d := randomDense(random, 1+random.IntN(6), 1+random.IntN(12))
		p, goal := d.problem()
		want, err := d.gonum()
		switch x := p.Relaxed(goal); {
		case (x == nil) != (err != nil):
			t.Fatalf("%+v: got %v, and gonum %v", d, x, err)
		case x != nil && math.Abs(x.Of(goal)-want) > 1e-6:
			t.Fatalf("%+v: got %v, and gonum %v", d, x.Of(goal), want)
		case x != nil:
			solved++
		}
	}
	if solved < 100 || solved == 500 {
		t.Errorf("%d of 500 were feasible, which tests only one side", solved)
	}
}

// Small whole coefficients make ties and degenerate corners, which is where a simplex method goes wrong.
func TestBestAgreesWithBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		vars, rows := rapid.IntRange(1, 4).Draw(t, "vars"), rapid.IntRange(1, 4).Draw(t, "rows")
		numbers := func(n int) *rapid.Generator[[]float64] {
			return rapid.SliceOfN(rapid.Map(rapid.IntRange(-4, 9), func(k int) float64 { return float64(k) }), n, n)
		}
		d := dense{rapid.SliceOfN(numbers(vars), rows, rows).Draw(t, "a"), numbers(rows).Draw(t, "b"), numbers(vars).Draw(t, "c"), 4}
		p, goal := d.problem()

		var want []float64
		for code := range int(math.Pow(5, float64(vars))) {
			x := make(Solution, vars)
			for v := range x {
				x[v], code = float64(code%5), code/5
			}
			if !slices.ContainsFunc(p.rows, func(c constraint) bool { return x.Of(c.sum) > c.most }) {
				want = append(want, x.Of(goal))
			}
		}
		slices.Sort(want)
		slices.Reverse(want)

		n := rapid.IntRange(1, 10).Draw(t, "n")
		var got []float64
		for _, x := range p.Best(goal, n, Rounding(rapid.Bool().Draw(t, "up"))) {
			got = append(got, x.Of(goal))
		}
		want = want[:min(n, len(want))]
		if !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

// A plan for 16 types solves some thousands of programmes of this size.
func BenchmarkRelaxed(b *testing.B) {
	d := randomDense(rand.New(rand.NewPCG(1, 1)), 3, 17)
	p, goal := d.problem()
	b.Run("ilp", func(b *testing.B) {
		for b.Loop() {
			p.Relaxed(goal)
		}
	})
	b.Run("gonum", func(b *testing.B) {
		for b.Loop() {
			if _, err := d.gonum(); err != nil {
				b.Fatal(err)
			}
		}
	})
}
