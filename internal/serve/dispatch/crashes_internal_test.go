package dispatch

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/retry"
)

// A request with no shopper is placed by its ID, so its copies reach every version.
func TestAFatalContentIsRememberedForEveryVersionOfItsModel(t *testing.T) {
	ranker, rows := &listedModel{target: wire.Target("ranker", "")}, &wire.Rows{IDs: []byte("fatal")}
	content := func(m *listedModel, version uint64) retry.Content {
		return (&query{assignment: assignment{track: &track{model: m, target: version}}}).content(rows)
	}
	var crashes retry.Crashes
	crashes.Note(time.Second, retry.Crash{Content: content(ranker, 1), On: retry.Machine{Name: "b"}, First: retry.Machine{Name: "a"}, How: retry.Crashed})
	sibling, _ := crashes.Recall(time.Second, content(ranker, 2), nil)
	stranger, _ := crashes.Recall(time.Second, content(&listedModel{target: wire.Target("ads", "")}, 3), nil)
	if sibling != retry.Condemned || stranger != retry.Unknown {
		t.Errorf("its standing is %v with another version, and %v with another model", sibling, stranger)
	}
}
