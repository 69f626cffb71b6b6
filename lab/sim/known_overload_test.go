package sim_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"larkspur/lab/known"
	"larkspur/lab/report"
)

// overloadEveryModel sends each of three shared models three times its rating, with deadlines from 120 ms to 3 s.
func overloadEveryModel(t *testing.T) *report.Result {
	catalog, err := filepath.Abs("testdata/shop/catalog.yaml")
	if err != nil {
		t.Fatal(err)
	}
	r, _ := playText(t, fmt.Sprintf(`name: overload
catalog: %s
budget_usd_per_hour: 3
demand_qps: 800
dispatchers: 2
models: {count: 3, zipf: 1.6, memory_gb: [1]}
classes:
  - {name: a, share: 0.42, deadline: 120ms, sizes: [[10, 1], [40, 1], [100, 1]]}
  - {name: b, share: 0.18, deadline: 120ms, sizes: [[10, 1], [40, 1], [100, 1]], least_scored: 0.3}
  - {name: c, share: 0.2, deadline: 300ms, sizes: [[20, 1], [300, 1]]}
  - {name: d, share: 0.1, deadline: 300ms, sizes: [[20, 1], [300, 1]], least_scored: 0.3}
  - {name: e, share: 0.1, deadline: 3s, sizes: [[1, 1], [600, 1]]}
load: [{at: 0s, rated: 3}, {at: 20s, rated: 3}]
`, catalog), 1)
	return r
}

func TestKnownIssueSharedModelsThatAreAllOverloadedLoseAlike(t *testing.T) {
	known.Issue(t, "yielding goes by what each is sent, and not by what it has had")
	r := overloadEveryModel(t)
	checkSafe(t, r)
	least, most := 1.0, 0.0
	for _, m := range r.Models {
		least, most = min(least, m.InTimeShare), max(most, m.InTimeShare)
	}
	if most > 1.5*least {
		t.Errorf("the models have from %.3f to %.3f in time", least, most)
	}
}

func TestKnownIssueOverloadedSharedModelsAnswerWhatTheyAdmit(t *testing.T) {
	known.Issue(t, "about a twentieth of what is admitted expires in the queue")
	wantNoViolation(t, overloadEveryModel(t))
}
