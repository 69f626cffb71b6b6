package controller

import (
	"errors"
	"testing"
	"time"

	"larkspur/internal/control/edits"
	"larkspur/lab/long"
)

func TestALateFileDoesNotFollowOneThatChangedNothing(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	late := r.applying(modelsFile.with("hour: 100", "hour: 1000"))
	late.Base = new(r.latest().Number)
	r.expect(r.apply(modelsFile).Repeat, "the first file was taken for a new one")
	_, err := r.try(late, false)
	r.expect(errors.Is(err, edits.ErrConflict), "the earlier file got %v", err)
}

func TestARestoreFromBeforeTheFirstRolloutKeepsItsRollback(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, plainFile)
	backup := r.leader().Snapshot()
	r.rollOut("ranker/2")
	file := r.export()
	r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
	r.RunFor(30 * time.Second)
	r.restoreAll(backup)
	_, err := r.try(r.applying(file), false)
	r.expect(errors.Is(err, edits.ErrConflict), "the old file got %v", err)
}

func TestASlowPlannerDoesNotHoldUpTheAnswerToAFile(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sharedFile)
	r.slowness = 25 * time.Second
	r.apply(sharedFile.with("demand_qps: 500", "demand_qps: 600")) // the rig allows 10 s
}
