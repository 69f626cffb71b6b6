package settings

import (
	"strings"
	"testing"
)

func TestModelsMustBeAListOutsideAScenario(t *testing.T) {
	for _, models := range []string{"{search: {share: 1}, ads: {share: 1}}", "{name: search}", "search"} {
		if _, err := readWithSizes(t, "models: "+models, "products,weight\n10,1\n"); err == nil || !strings.Contains(err.Error(), "models") {
			t.Errorf("%s gave %v", models, err)
		}
	}
}
