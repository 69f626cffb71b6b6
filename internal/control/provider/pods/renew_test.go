package pods

import (
	"fmt"
	"testing"

	"larkspur/internal/base/node"
)

func TestOutdatedPodsAreReplacedInBatchesWhileTheNewOnesWork(t *testing.T) {
	kinds := map[rune]pod{
		'o': {revision: "old", cameUp: true, warnedOf: node.Never},
		'w': {revision: "old", cameUp: true, warnedOf: renewNotice},
		'b': {revision: "new", warnedOf: node.Never},
		'n': {revision: "new", cameUp: true, warnedOf: node.Never},
	}
	for _, c := range []struct {
		why, pods string
		tried     bool
		want      int
	}{
		{"nothing has changed", "nnnn", false, 0},
		{"the template has just changed", "oooooooo", false, 2},
		{"there is only one", "o", false, 1},
		{"the last batch still serves", "wwoooooonn", true, 0},
		{"a replacement is booting", "oooooonb", true, 0},
		{"a new leader finds replacements booting", "oooooobb", false, 2},
		{"the replacements have failed", "oooooo", true, 0},
		{"the replacements serve", "oooooonn", true, 2},
		{"one is left", "onnnnnnn", true, 1},
	} {
		var pods []pod
		for i, kind := range c.pods {
			pods = append(pods, kinds[kind])
			pods[i].name = fmt.Sprint(i)
		}
		if got := nextBatch(pods, "new", c.tried); len(got) != c.want {
			t.Errorf("when %s, %d are replaced, and not %d", c.why, len(got), c.want)
		}
	}
}
