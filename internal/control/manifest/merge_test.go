package manifest

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// flat is the simple model of a cluster: a number for each field, where 0 means that it isn't there.
type flat map[string]int

var (
	alwaysThere = []string{"budget_usd_per_hour", "demand_qps", "catalog.types.box.usd_per_hour", "models.a.version", "models.a.share"}
	maybeThere  = []string{"catalog.row_bytes", "catalog.types.box.burst", "tenants.web", "tenants.bulk", "floors.sale", "models.b", "models.a.versions.0"}
	allFields   = slices.Sorted(slices.Values(slices.Concat(alwaysThere, maybeThere)))
)

func (f flat) changed(r *rand.Rand, chance float64) flat {
	f = maps.Collect(maps.All(f))
	for _, field := range allFields {
		if r.Float64() < chance {
			f[field] = r.IntN(4)
		}
		if slices.Contains(alwaysThere, field) {
			f[field] = max(1, f[field])
		}
	}
	return f
}

func (f flat) cluster() *Cluster {
	only := func(version int) Weights { return Weights{strconv.Itoa(version): config.WholeWeight} }
	c := &Cluster{
		Budget: catalog.Money(f["budget_usd_per_hour"]), Demand: Demand{QPS: float64(f["demand_qps"])},
		Catalog: catalog.Catalog{Types: []catalog.Type{{Name: "box", Price: catalog.Money(f["catalog.types.box.usd_per_hour"])}}},
		Models:  []Model{{Name: "a", Weights: only(f["models.a.version"]), Share: float64(f["models.a.share"])}},
	}
	c.Catalog.Bytes.Row = f["catalog.row_bytes"]
	for _, field := range maybeThere {
		switch n := float64(f[field]); {
		case n == 0:
		case field == "catalog.types.box.burst":
			c.Catalog.Types[0].Burst = &catalog.Burst{SustainedShare: n}
		case strings.HasPrefix(field, "tenants."):
			c.Tenants = append(c.Tenants, Tenant{Name: strings.TrimPrefix(field, "tenants."), Weight: n})
		case field == "floors.sale":
			c.Floors = []Floor{{Name: "sale", QPS: n}}
		case field == "models.b":
			c.Models = append(c.Models, Model{Name: "b", Weights: only(f[field])})
		case field == "models.a.versions.0":
			c.Models[0].Versions = []Version{{Name: "0", DemandQPS: n}}
		}
	}
	return c
}

func TestMergeAgreesWithASimpleModel(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		last := flat{}.changed(r, 1)
		live, file, overwrite := last.changed(r, 0.4), last.changed(r, 0.4), allFields[r.IntN(len(allFields)):][:r.IntN(2)]
		want, verdicts := maps.Clone(live), map[string]string{}
		for _, field := range allFields {
			switch {
			case live[field] == file[field]:
			case live[field] == last[field], slices.Contains(overwrite, field):
				want[field], verdicts[field] = file[field], "changed"
			case file[field] == last[field]:
				verdicts[field] = "kept"
			default:
				verdicts[field] = "refused"
			}
		}

		earlier := flat{}.changed(r, 1).cluster().Fields()
		saved := Patched(throughJSON(t, earlier), throughJSON(t, Patch(earlier, last.cluster().Fields())))
		liveCluster, fileCluster := live.cluster(), file.cluster()
		target, report := Merge(saved, liveCluster, fileCluster, overwrite)
		got := map[string]string{}
		for verdict, differences := range map[string][]Difference{"changed": report.Changed, "kept": report.Kept, "refused": report.Refused} {
			for _, d := range differences {
				got[allFields[slices.IndexFunc(allFields, func(field string) bool { return Covers([]string{field}, d.Path...) })]] = verdict
			}
		}
		if !maps.Equal(got, verdicts) || !reflect.DeepEqual(target.Fields(), want.cluster().Fields()) {
			t.Fatalf("seed %d: got %v and\n%s, want %v and\n%s", seed, got, show(target.Fields()), verdicts, show(want.cluster().Fields()))
		}
		if !reflect.DeepEqual([]any{saved, liveCluster, fileCluster}, []any{last.cluster().Fields(), live.cluster(), file.cluster()}) {
			t.Fatalf("seed %d: the merge changed what it was given", seed)
		}
	}
}

func throughJSON(t *testing.T, fields Fields) (back Fields) {
	data, err := json.Marshal(fields)
	if err == nil {
		err = json.Unmarshal(data, &back)
	}
	if err != nil {
		t.Fatal(err)
	}
	return back
}

func TestLongValuesAreShownWhereTheyPart(t *testing.T) {
	same := strings.Repeat("é, ", 50)
	d := Difference{Live: same + "1" + same, File: same + "2" + same}.Brief()
	if d.Last != "nothing" || !strings.Contains(d.Live, "1") || !strings.Contains(d.File, "2") || len(d.File) > 100 {
		t.Errorf("got %+v", d)
	}
}
