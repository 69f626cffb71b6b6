package settings

import (
	"strings"
	"testing"
	"time"
)

const twoSharers = `
name: shop
budget_usd_per_hour: 9
demand_qps: 100
classes: [{name: a, share: 1, deadline: 60ms, sizes: [[20, 1]]}]
catalog: {name: c, types: [{name: cpu, usd_per_hour: 1, memory_gb: 8, curve: [[1, 2], [1000, 21]]}]}
models: [{name: trees, memory_gb: 1}, {name: seq, memory_gb: 1, KEYS}]
`

func TestAModelHasSettingsAndADeadlineOfItsOwn(t *testing.T) {
	c, err := manifestOf(strings.Replace(twoSharers, "KEYS", `per_row: "y, x", per_query: [history], sample_file: s.json, deadline: 200ms`, 1))
	if err != nil {
		t.Fatal(err)
	}
	c = expectRoundTrip(t, c)
	trees, seq := &c.Models[0], &c.Models[1]
	const url = "http://h/v2/models/m?repeat=user&token_file=t"
	if got := seq.Apply(url); got != "http://h/v2/models/m?per_query=history&per_row=x%2Cy&repeat=&sample_file=s.json&token_file=t" || trees.Apply(url) != url {
		t.Errorf("the URLs are %s and %s", trees.Apply(url), got)
	}
	if c.Workload(trees).Classes[0].Deadline != 60*time.Millisecond || c.Workload(seq).Classes[0].Deadline != 200*time.Millisecond {
		t.Errorf("the workloads are %+v and %+v", c.Workload(trees), c.Workload(seq))
	}
}

func TestAModelCanSayThatItHasNoPerRow(t *testing.T) {
	c, err := manifestOf(strings.Replace(twoSharers, "KEYS", "per_row: []", 1))
	if err != nil {
		t.Fatal(err)
	}
	if got := expectRoundTrip(t, c).Models[1].Apply("http://h/v2/models/m?per_row=*&repeat=user"); got != "http://h/v2/models/m?per_query=&per_row=%2C&repeat=" {
		t.Errorf("its URL is %s", got)
	}
}

func TestMistakesInAModelsSettingsAreNamed(t *testing.T) {
	for keys, want := range map[string]string{
		`per_query: "*"`:                        "only per_row may",
		"per_query: h, per_row: [h, x]":         `per_query names "h"`,
		`per_row: "a,,b"`:                       "empty name",
		"per_query: []":                         "names of tensors",
		"per_row: [], repeat: user":             "needs per_row",
		"repeat: user":                          "needs per_row",
		"deadline: 1ms":                         "deadline",
		"per_row: " + strings.Repeat("x", 5000): "4096 bytes",
		"deadline: 1s, classes: [{name: a, share: 1, deadline: 60ms, sizes: [[20, 1]]}]": "have their deadlines",
	} {
		if _, err := manifestOf(strings.Replace(twoSharers, "KEYS", keys, 1)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40s gave %v", keys, err)
		}
	}
	unshared := strings.NewReplacer(", memory_gb: 1", "", "KEYS", "per_row: x").Replace(twoSharers)
	if _, err := manifestOf(unshared); err == nil || !strings.Contains(err.Error(), "in its URL") {
		t.Errorf("a model with machines of its own gave %v", err)
	}
}
