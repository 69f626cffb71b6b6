package explain

import (
	"encoding/json"
	"strings"
	"testing"

	"larkspur/internal/control/plan"
	"larkspur/lab/scenario"
)

func TestThePeakIsExplained(t *testing.T) {
	s, err := scenario.Read("peak")
	if err != nil {
		t.Fatal(err)
	}
	s.Name = "<b>peak</b>"
	p, err := s.Plan("pack")
	if err != nil {
		t.Fatal(err)
	}
	summary := New(s.Name, s.Request("pack"), p, Quorums{Registrars: 3, Controllers: 3})

	var fields map[string]any
	if b, err := json.Marshal(summary); err != nil || json.Unmarshal(b, &fields) != nil {
		t.Fatal(err)
	}
	if fields["usd_per_hour"] != p.Price.USD() || fields["rated_qps"] != p.RatedQPS || fields["limit_qps"] != p.LimitQPS || fields["pool"] == nil {
		t.Errorf("%v doesn't describe %+v", fields, p)
	}

	if fields["mean_size"] != s.Workload.MeanSize() || fields["delay_ms"] != 2.0 {
		t.Errorf("%v doesn't describe the workload", fields)
	}

	page := summary.Page()
	page.Sections = append(page.Sections, summary.Comparison())
	var html strings.Builder
	if err := page.Write(&html); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"at its quota", "$506.07", "243.6", "That insurance costs nothing", "best single type", "KAIROS", "&lt;b&gt;peak"} {
		if !strings.Contains(html.String(), want) {
			t.Errorf("the page lacks %q", want)
		}
	}
}

func TestAPlanPlacesEveryRoleAndPricesTheZoneInsurance(t *testing.T) {
	s, err := scenario.ReadScaled("wide-rows", 0.03)
	if err != nil {
		t.Fatal(err)
	}
	s.Budget *= 2
	p, err := s.Plan("pack")
	if err != nil {
		t.Fatal(err)
	}
	summary := New(s.Name, s.Request("pack"), p, Quorums{Registrars: 3, Controllers: 4})
	if a := summary.Zones[0]; a != (Zone{"a", 0.45, p.Pool["small/a"], 1, 1, 2}) || !strings.HasPrefix(summary.majorityText(), "Losing a would") {
		t.Errorf("%+v: %s", a, summary.majorityText())
	}
	if i := summary.ZoneInsurance; i.On || !i.Covered || i.CostUSD < 0.4*p.Price.USD() || i.CostUSD > 0.8*p.Price.USD() {
		t.Errorf("%+v, for a pool of $%g", i, p.Price.USD())
	}
	each := plan.CoresFor(s.Request("pack"), p)
	cores := 3*each.Dispatcher + 7*each.Quorum
	want := ((p.Price + p.Traffic).USD() + 0.0425*cores) / (3000 * 3600) * 1e9
	if got := summary.AllIn; got.Cores != cores || got.PerBillionUSD < want-0.01 || got.PerBillionUSD > want+0.01 {
		t.Errorf("%+v, want $%.2f a billion", got, want)
	}
}
