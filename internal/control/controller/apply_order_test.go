package controller

import (
	"errors"
	"testing"

	"larkspur/internal/control/edits"
)

func TestALateFileDoesNotFollowOneThatChangedNothing(t *testing.T) {
	r := foundedFrom(t, modelsFile)
	late := r.applying(modelsFile.with("hour: 100", "hour: 1000"))
	late.Base = new(r.latest().Number)
	r.expect(r.apply(modelsFile).Repeat, "the first file was taken for a new one")
	_, err := r.try(late, false)
	r.expect(errors.Is(err, edits.ErrConflict), "the earlier file got %v", err)
}
