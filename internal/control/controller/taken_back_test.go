package controller

import (
	"testing"
	"time"

	"larkspur/internal/control/edits"
)

func TestAnOldFileBringsBackNoVersionThatWasTakenBack(t *testing.T) {
	for _, byCommand := range []bool{true, false} {
		r, second := foundedFrom(t, modelsFile), modelsFile.with("v1", "v2")
		settle := func() {
			r.await("the weights", 5*time.Minute, func() bool { return !r.model("search").Rollout.Active() && r.steady() })
		}
		r.apply(second)
		settle()
		if byCommand {
			r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
		}
		r.apply(modelsFile)
		settle()
		r.refuses(second, edits.ErrConflict, "it has been rolled back")
		r.apply(modelsFile.with("v1", "v3"))
		settle()
		r.refuses(second, edits.ErrConflict, "it has been rolled back")
		r.apply(second + "revision: 1")
	}
}
