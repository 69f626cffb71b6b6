package telemetry

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

func TestEveryNameIsCountedAndOnlyListedOnesAreKept(t *testing.T) {
	m := NewMeter(func() Limits { return Limits{} })
	for i := range 3000 {
		name := fmt.Sprint(i)
		id := catalog.ModelID{Model: "m", Version: name}
		m.Observe(time.Duration(i)*time.Second, "a", &config.Summary{
			Span: time.Second, Versions: []config.VersionUsage{{ModelID: id, Queries: 1}},
			Types: []config.Usage{{Type: name, Batches: 1}}, Tenants: []config.TenantUsage{{Name: name, Queries: 1}},
		})
		if i%1000 == 999 {
			m.KeepOnly(Listed{map[catalog.ModelID]bool{id: true}, map[string]bool{name: true}, map[string]bool{name: true}, nil})
		}
		if all := &m.totals; all.Versions[id].Queries != 1 || all.Types[name].Batches != 1 || all.Tenants[name].Offered != 1 {
			t.Fatalf("name %d isn't counted", i)
		}
	}
	if all := m.Totals(); max(len(all.Versions), len(all.Types), len(all.Tenants)) > 2 || len(m.spells) > recentSpells+1 {
		t.Errorf("%d spells are kept, and %+v", len(m.spells), all)
	}
}

func TestAVersionsRecentTrafficIsItsLastHalfMinute(t *testing.T) {
	m, id, random := NewMeter(func() Limits { return Limits{} }), catalog.ParseModelID("m/1"), rand.New(rand.NewPCG(1, 1))
	var times []float64
	for second := range 61 {
		u := config.VersionUsage{ModelID: id, Queries: 12, InTime: 10, Rejected: 1}
		for range u.InTime {
			took := time.Second
			if second >= 30 {
				took = 5*time.Millisecond + time.Duration(random.Int64N(int64(100*time.Millisecond)))
				times = append(times, 1000*took.Seconds())
			}
			u.Latency.Observe(took)
		}
		m.Observe(time.Duration(second)*time.Second, "a", &config.Summary{Span: time.Second, Versions: []config.VersionUsage{u}})
	}
	slices.Sort(times)
	got := m.RecentTraffic(id, time.Minute)
	if got.Queries != 31*11 || got.Missed != 31 {
		t.Errorf("got %+v", got)
	}
	for ms, exact := range map[float64]float64{got.P50: times[154], got.P99: times[306]} {
		if ms < exact || ms > exact*9/8 {
			t.Errorf("a quantile of %g ms is given as %g", exact, ms)
		}
	}
}

func TestModelsAreRankedByTheirWorstTrouble(t *testing.T) {
	model := func(name string, change func(*ModelVersion)) Model {
		v := ModelVersion{Version: "1", Weight: 1, Serving: 2, RatedQPS: 4, Copies: &Copies{Held: 2, Zones: []string{"a", "b"}}}
		v.Recent = RecentTraffic{OfferedQPS: 2, Queries: 60}
		change(&v)
		return Model{Name: name, MinZones: 2, Versions: []ModelVersion{v}}
	}
	models := []Model{
		model("a busy second", func(v *ModelVersion) { v.OfferedQPS = 6 }),
		model("busier", func(v *ModelVersion) { v.Recent.OfferedQPS = 3 }),
		model("in one zone", func(v *ModelVersion) { v.Copies.Zones = []string{"a"} }),
		model("just flooded", func(v *ModelVersion) { v.OfferedQPS = 100 }),
		model("failed", func(v *ModelVersion) { v.Copies.Failed = 1 }),
		model("late", func(v *ModelVersion) { v.Recent.Missed = 2 }),
		model("later", func(v *ModelVersion) { v.Recent.Missed = 20 }),
		model("down", func(v *ModelVersion) { v.Serving = 0 }),
	}
	RankModels(models)
	for i, m := range models {
		if m.Rank != len(models)-i || (m.Trouble == "") != (i < 2) {
			t.Errorf("%q has rank %d and trouble %q", m.Name, m.Rank, m.Trouble)
		}
	}
}
