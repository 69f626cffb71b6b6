package kubernetes

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"larkspur/internal/base/node/handshake"
)

func TestTheChartKnowsItsReleasesProtocol(t *testing.T) {
	objects, refusal := render()
	if want := fmt.Sprintf(`"larkspur/protocol":"%d"`, handshake.Version); !strings.Contains(string(must(json.Marshal(objects))), want) {
		t.Errorf("the chart lacks %s. %s", want, refusal)
	}
}

// expectFixedValuesRefused checks that an upgrade which couldn't be finished isn't begun.
func (u *user) expectFixedValuesRefused() {
	said := u.run(`helm upgrade larkspur deploy/helm --reset-then-reuse-values --set image="$NEW_IMAGE" --set controller.storage.size=5Gi 2>&1 || true`)
	if !strings.Contains(said, "set controller.storage back to the size 1Gi") {
		u.Errorf("a larger disk gave %q", said)
	}
}
