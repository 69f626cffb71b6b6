package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlySettingsMayListTheirModelsByName(t *testing.T) {
	const text = "name: shop\ncatalog: larkspur\nbudget_usd_per_hour: 9\ndemand_qps: 400\nmodels: [{name: search}, {name: ads}]\n" +
		"classes: [{name: a, share: 1, deadline: 60ms, sizes: [[200, 1]]}]\n"
	readText := func(text string) (*Scenario, error) {
		path := filepath.Join(t.TempDir(), "settings.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return read(path, false, nil)
	}
	if s, err := readText(text); err != nil || len(s.FirstModels) != 2 {
		t.Errorf("the settings gave %+v, %v", s, err)
	}
	if _, err := readText(text + "load: [{at: 1s, qps: 1}]"); err == nil || !strings.Contains(err.Error(), "count, zipf") {
		t.Errorf("a scenario gave %v", err)
	}
}
