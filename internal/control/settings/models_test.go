package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFoundingNamesItsModels(t *testing.T) {
	read := func(text string) (*Cluster, error) {
		path := filepath.Join(t.TempDir(), "settings.yaml")
		head := "name: shop\ncatalog: larkspur\nbudget_usd_per_hour: 9\nclasses: [{name: a, share: 1, deadline: 60ms, sizes: [[200, 1]]}]\n"
		if err := os.WriteFile(path, []byte(head+text), 0o600); err != nil {
			t.Fatal(err)
		}
		return Read(path)
	}
	const demand = "demand_qps: 400\n"
	s, err := read(demand + "models: [{name: search, version: 7, share: 3}, {name: ads}]")
	if err != nil {
		t.Fatal(err)
	}
	first := s.FirstVersion("pack", nil)
	search, ads := first.Model("ranker"), first.Model("ads")
	if search.Name != "search" || search.Version("7") == nil || first.TrafficOf(search).DemandQPS != 300 || first.TrafficOf(ads).DemandQPS != 100 {
		t.Errorf("the models are %+v", first.Models)
	}
	for want, text := range map[string]string{
		"need demand_qps":     "models: [{name: ads}, {name: search}]",
		"listed twice":        demand + "models: [{name: ads}, {name: ads, version: 2}]",
		"is not NAME/VERSION": demand + "models: [{name: ../ads}]",
		"only the first":      demand + "models: [{name: ads}, {name: ranker}]",
		"share":               demand + "models: [{name: ads, share: 0}]",
	} {
		if _, err := read(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
