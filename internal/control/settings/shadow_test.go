package settings

import (
	"strings"
	"testing"
)

const shadowFile = `name: shop
budget_usd_per_hour: 10
demand_qps: 100
classes: [{name: only, share: 1, deadline: 100ms, sizes: [[20, 1]]}]
catalog: {name: test, features: 8, types: [{name: box, usd_per_hour: 1, memory_gb: 8, curve: [[1, 2], [401, 22]]}]}
models:
  - name: search
    least_agreement: 0.9
    versions:
      - {name: "2", shadow: 0.1, catalog: {name: wider, features: 9, types: [{name: box, usd_per_hour: 1, curve: [[1, 2], [401, 25]]}]}}
`

func TestAShadowWithAnotherFeatureIsDescribedAsItWasRead(t *testing.T) {
	c, err := manifestOf(shadowFile)
	if err != nil {
		t.Fatal(err)
	}
	m := c.Models[0]
	if len(m.Versions) != 1 || m.Versions[0].Shadow != 0.1 || m.Versions[0].Catalog.Features != 9 || c.Catalog.Features != 8 || m.LeastAgreement != 0.9 {
		t.Errorf("the model is %+v", m)
	}
}

func TestABadShadowIsRefusedWithItsLine(t *testing.T) {
	for _, c := range []struct{ from, to, line, says string }{
		{"shadow: 0.1", "shadow: 10", ":10:", "must be from 0 to 1"},
		{"shadow: 0.1", "shadow: yes", ":10:", "shadow"},
		{"shadow: 0.1", "shadow: 0", ":10:", "needs demand_qps or shadow"},
		{`name: "2"`, `name: "1"`, ":10:", "no share of the shoppers"},
		{"    versions:\n", "    versions:\n      - {name: x, shadow: 1}\n", ":11:", "x is one already"},
		{"least_agreement: 0.9", "memory_gb: 1", ":10:", "where models share machines"},
		{"    versions:\n      - ", "    memory_gb: 1\n#", ":8:", "where models share machines"},
		{"least_agreement: 0.9", "least_agreement: 90", ":8:", "must be from 0 to 1"},
		{"least_agreement: 0.9", "least_agreement: 0.9\n    canary: 0", ":8:", "with canary: 0 there is none"},
		{"demand_qps: 100", "demand_qps: max", ":7:", "need demand_qps as a rate"},
	} {
		_, err := manifestOf(strings.Replace(shadowFile, c.from, c.to, 1))
		if err == nil || !strings.Contains(err.Error(), "shop.yaml"+c.line) || !strings.Contains(err.Error(), c.says) {
			t.Errorf("with %q: got %v, want %s %s", c.to, err, c.line, c.says)
		}
	}
}
