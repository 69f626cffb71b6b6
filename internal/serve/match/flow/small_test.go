package flow_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/match/flow"
)

const smallPoolScenario = `name: small
catalog: reference.yaml
budget_usd_per_hour: 20
pool: %s
dispatchers: 1
clients: {count: 4}
classes: %s
load: [{at: 0s, rated: 0.9}, {at: 2s, rated: 0.9}, {at: 2s, rated: %v}, {at: 14s, rated: %[3]v}]
`

func TestASmallPoolKeepsItsPromisesInAMildOverload(t *testing.T) {
	const (
		oneDeadline  = "[{name: a, share: 1, deadline: 60ms, sizes: [[20, 1], [50, 1], [100, 1]]}]"
		twoDeadlines = "[{name: a, share: 0.5, deadline: 50ms, sizes: [[50, 1]]}, {name: b, share: 0.5, deadline: 500ms, sizes: [[500, 1]]}]"
	)
	reference, err := os.ReadFile("../../../../catalogs/larkspur.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"queries come out of order":    fmt.Sprintf(smallPoolScenario, "{small: 32}", oneDeadline, 1.2),
		"two deadlines":                fmt.Sprintf(smallPoolScenario, "{accel: 4}", twoDeadlines, 1.15),
		"two deadlines, and two types": fmt.Sprintf(smallPoolScenario, "{accel: 2, small: 2}", twoDeadlines, 1.5),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := readBeside(t, "reference.yaml", string(reference), text)
			for s.Seed = 1; s.Seed <= 2; s.Seed++ {
				keepsPromises(t, s)
			}
		})
	}
}

// Playing the whole queue out for each of these would take a quarter of an hour.
func TestAdmissionDoesNotGrowWithTheBacklog(t *testing.T) {
	patient := func(c *catalog.Catalog, _ *catalog.Workload) match.Policy {
		return flow.New(c, &catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: time.Minute, Sizes: []catalog.Size{{Products: 1, Weight: 1}}}}})
	}
	for name, counts := range map[string][]int{"a small cell": {0, 8, 0}, "a large one": {0, 30, 0}} {
		c, admitted, began := newCellUnder(t, patient, counts), 0, time.Now()
		const queries = 300_000
		for i := range queries {
			q := &match.Query{Deadline: time.Minute, Size: 1}
			if i%1000 == 999 {
				q.Deadline, q.Size = usualDeadline, 2
			}
			if c.policy.Admit(0, q) {
				admitted++
			}
			if time.Since(began) > time.Minute {
				t.Fatalf("%s: only %d queries were judged in a minute", name, i)
			}
		}
		if admitted < queries*99/100 {
			t.Errorf("%s: %d of %d were admitted", name, admitted, queries)
		}
	}
}
