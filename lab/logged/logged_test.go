package logged_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"larkspur/internal/serve/predlog/logfile"
	"larkspur/lab/logged"
	"larkspur/lab/scenario"
)

const ms = time.Millisecond

// sample returns the rows of a Poisson stream with that load. Of its queries, 70% call search with 100 or 300 products and 60 ms, less
// what a caller's timeout may take. Nearly all others call ads with 20 products and 30 ms, and a few have odd deadlines.
func sample(seed uint64, share float64, load scenario.Load) (rows []logfile.Row) {
	r, start := rand.New(rand.NewPCG(seed, 0)), time.Unix(1.8e9, int64(seed)*1e8)
	for at := time.Duration(0); at < load.End(); at += time.Duration(r.ExpFloat64() / (share * load.At(at, 0)) * 1e9) {
		row := logfile.Row{Time: start.Add(at).UnixMicro(), SampleShare: share, Model: "search", Size: 100 + 200*r.Int32N(2), DeadlineUS: 60_000 - r.Int64N(2)*r.Int64N(3000)}
		if r.Float64() < 0.3 {
			row.Model, row.Size, row.DeadlineUS = "ads", 20, 30_000
		}
		if r.Float64() < 0.003 {
			row.DeadlineUS = 1000 + r.Int64N(20_000)
		}
		rows = append(rows, row)
	}
	r.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	return rows
}

// write deals the rows out among two files, and returns their folder.
func write(t *testing.T, rows []logfile.Row) string {
	dir, half := t.TempDir(), len(rows)/2
	if err := cmp.Or(parquet.WriteFile(filepath.Join(dir, "a.parquet"), rows[:half]), parquet.WriteFile(filepath.Join(dir, "b.parquet"), rows[half:])); err != nil {
		t.Fatal(err)
	}
	return dir
}

func read(t *testing.T, dir, model string) *logged.Log {
	l, err := logged.Read(dir, model)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func near(got, want, within float64) bool { return math.Abs(got-want) <= within*want }

var surge = scenario.Load{{QPS: 20_000}, {At: 40 * time.Second, QPS: 20_000}, {At: 40 * time.Second, QPS: 50_000}, {At: 60 * time.Second, QPS: 50_000}}

func TestALogGivesItsLoadAndClasses(t *testing.T) {
	for seed := range uint64(4) {
		rows := sample(seed, 0.01, surge)
		dir := write(t, rows)
		l := read(t, dir, "")
		queries := 0.0
		for i := 0; i < len(l.Load); i += 2 {
			queries += l.Load[i].QPS * (l.Load[i+1].At - l.Load[i].At).Seconds()
		}
		if !near(l.Load.Peak(0), 50_000, 0.04) || !near(l.Load.At(10*time.Second, 0), 20_000, 0.06) || !near(l.Load.End().Seconds(), 60, 0.01) || !near(queries, 100*float64(len(rows)), 1e-6) {
			t.Errorf("seed %d: the load is %v", seed, l.Load)
		}
		c := l.Classes
		if len(c) != 2 || c[0].Deadline != 60*ms || c[1].Deadline != 30*ms || !near(c[0].Share, 0.7, 0.03) || !near(c[0].MeanSize(), 200, 0.02) || c[1].MeanSize() != 20 {
			t.Errorf("seed %d: the classes are %+v", seed, c)
		}
		if ads := read(t, dir, "ads"); len(ads.Classes) != 1 || !near(ads.Load.At(time.Second, 0), 6000, 0.2) {
			t.Errorf("seed %d: ads has %+v", seed, ads.Traffic)
		}
	}
}

func TestThePeakIsNeitherRaisedByChanceNorSmoothedAway(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		load   scenario.Load
		within float64
	}{
		"steady": {scenario.Load{{QPS: 300_000}, {At: 20 * s, QPS: 300_000}}, 0.012},
		"hill":   {scenario.Load{{QPS: 100_000}, {At: 10 * s, QPS: 300_000}, {At: 14 * s, QPS: 300_000}, {At: 24 * s, QPS: 100_000}}, 0.04},
		"spike":  {scenario.Load{{QPS: 250_000}, {At: 9 * s, QPS: 250_000}, {At: 9 * s, QPS: 300_000}, {At: 11 * s, QPS: 300_000}, {At: 11 * s, QPS: 250_000}, {At: 20 * s, QPS: 250_000}}, 0.04},
	} {
		if load := read(t, write(t, sample(0, 0.01, c.load)), "").Load; !near(load.Peak(0), 300_000, c.within) {
			t.Errorf("%s: the load is %v", name, load)
		}
	}
}

func TestALogThatTellsTooLittleIsRefused(t *testing.T) {
	rows := sample(1, 1, scenario.Load{{QPS: 100}, {At: 3 * time.Second, QPS: 100}})
	changed := func(change func(*logfile.Row)) (out []logfile.Row) {
		for _, row := range rows {
			change(&row)
			out = append(out, row)
		}
		return out
	}
	for _, c := range []struct {
		rows         []logfile.Row
		model, cause string
	}{
		{nil, "", "has 0 rows"}, {rows[:99], "", "has 99 rows, and it takes 100"}, {rows, "basket", `calls "basket"; they call ["ads" "search"]`},
		{changed(func(r *logfile.Row) { r.Time = 1e15 }), "", "covers 0s"}, {changed(func(r *logfile.Row) { r.Size = 0 }), "", "gives no sizes"},
	} {
		if _, err := logged.Read(write(t, c.rows), c.model); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("the error should say %q, and is %v", c.cause, err)
		}
	}
}

func TestALogTakesThePlaceOfAFilesTraffic(t *testing.T) {
	const head = "name: shop\ncatalog: larkspur\nbudget_usd_per_hour: 650\n"
	const models = "classes: [{name: old, share: 1, deadline: 90ms, sizes: [[5, 1]]}]\nmodels: [{name: a}, {name: b}]\n"
	const stages = "stages: [{model: a}, {model: b, best: 10}]"
	l := read(t, write(t, sample(1, 0.01, surge)), "search")
	peak, first := l.Load.Peak(0), l.Load[0].QPS
	for _, c := range []struct {
		file     string
		needLoad bool
		demand   float64
		cause    string
	}{
		{"", true, peak, ""},
		{"demand_qps: 5\nload: [{at: 9s, qps: 5}]", false, peak, ""},
		{"demand_qps: auto", false, first, ""},
		{"demand_qps: max", true, 0, ""},
		{"pool: {small: 3}", true, 0, ""},
		{models + "demand_qps: 5\npipelines: [{name: only, " + stages + "}]", true, peak, ""},
		{models + "pipelines: [{name: only, demand_qps: 5, deadline: 1s, " + stages + "}]", true, peak, ""},
		{models + "pipelines: [{name: search, demand_qps: 5, " + stages + "}, {name: other, demand_qps: 5, " + stages + "}]", false, peak, ""},
		{models + "pipelines: [{name: one, " + stages + "}, {name: other, " + stages + "}]", false, 0, "shop.yaml:6: pipelines: there are several"},
	} {
		path := filepath.Join(t.TempDir(), "shop.yaml")
		if err := os.WriteFile(path, []byte(head+c.file), 0o600); err != nil {
			t.Fatal(err)
		}
		s, err := l.Read(path, 1, c.needLoad)
		if err != nil || c.cause != "" {
			if err == nil || c.cause == "" || !strings.Contains(err.Error(), c.cause) {
				t.Errorf("%q: the error is %v", c.file, err)
			}
			continue
		}
		classes := s.Workload.Classes
		if p := s.Pipeline(); p != nil && p.Classes != nil {
			classes = p.Classes
		}
		if s.Demand().QPS != c.demand || classes[0].Deadline != 60*ms || (c.needLoad && s.Load.Peak(0) != peak) {
			t.Errorf("%q has the demand %+v, the classes %+v and the load %v", c.file, s.Demand(), classes, s.Load)
		}
	}
}
