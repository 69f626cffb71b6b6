package kubernetes

import (
	"strings"
	"testing"
)

// Helm reads 1.10 as 1.1, and writes 20270110 as 2.027011e+07.
func TestTheChartRefusesAVersionThatIsANumber(t *testing.T) {
	for _, value := range []string{
		`catalog.version=VERSION`,
		`settings.models=[{"name": "search", "version": VERSION}]`,
		`settings.models=[{"name": "search", "versions": [{"name": VERSION, "demand_qps": 5}]}]`,
		`settings.models=[{"name": "search", "version": {"1.10": 0.5, "v2": 0.5}, "versions": [{"name": VERSION}]}]`,
		`settings.models=[{"name": "search", "catalog": {"version": VERSION}}]`,
	} {
		for version, refused := range map[string]bool{`1.10`: true, `20270110`: true, `"1.10"`: false} {
			given := strings.Replace(value, "VERSION", version, 1)
			_, refusal := template([]string{"--set-json", given}, []string{ownCredentials, "simulate=true"})
			if (refusal != "") != refused || (refused && !strings.Contains(refusal, "string")) {
				t.Errorf("%s gave %q", given, refusal)
			}
		}
	}
	shares := `settings.models=[{"name": "search", "version": {"1.1": 0.5, "v2": 0.5}}]`
	if _, refusal := template([]string{"--set-json", shares}, []string{ownCredentials}); !strings.Contains(refusal, `versions: [{name: "1.1"}]`) {
		t.Errorf("a key that may have been a number gave %q", refusal)
	}
}
