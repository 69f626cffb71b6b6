package controller

import (
	"testing"
	"time"

	"larkspur/internal/control/edits"
)

// A pipeline may apply its file before any registrar has told the restore what was cut or rolled back.
func TestAFileBringsNothingBackWhileARestoreIsUnconfirmed(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	r.unconfirmed = true
	r.restoreWith(noInformant, r.leader().Snapshot())
	r.RunFor(10 * time.Second)

	generous := modelsFile.with("hour: 100\n", "hour: 200\n")
	for _, f := range []settingsFile{
		generous,
		generous + "revision: 7\n",
		modelsFile.with("hour: 100\n", "hour: 90\n"), // which would undo a cut to 80
		modelsFile.with("version: v1", "version: v2"),
		modelsFile.with("version: v1", "version: {v1: 0.9, v2: 0.1}"),
		modelsFile + "  - {name: retired}\n",
	} {
		r.refuses(f, edits.ErrConflict, "has yet to be confirmed")
	}
	r.apply(modelsFile)
	r.apply(modelsFile.with("qps: 500", "qps: 400"))
	_, err := r.try(r.applying(generous, "budget_usd_per_hour"), true)
	r.expect(err == nil, "a raise with --overwrite: %v", err)

	r.change(edits.Edit{ConfirmRestore: true})
	r.apply(generous.with("version: v1", "version: v2"))
}
