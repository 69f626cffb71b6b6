package controller

import (
	"errors"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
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
		modelsFile.with("boot: 4s", "boot: 5s"),
		modelsFile.with("qps: 500", "qps: 400"),
		modelsFile.with("{name: bulk}", "{name: bulk}, {name: more}"),
		modelsFile.with("version: v1", "version: v2"),
		modelsFile.with("version: v1", "version: {v1: 0.9, v2: 0.1}"),
		modelsFile + "  - {name: retired}\n",
		modelsFile.with("usd_per_hour: 8", "usd_per_hour: 9"), // which would undo a raise to 10
	} {
		r.refuses(f, edits.ErrConflict, "has yet to be confirmed")
	}
	r.apply(modelsFile)
	_, err := r.try(r.applying(generous, "budget_usd_per_hour"), true)
	r.expect(errors.Is(err, edits.ErrConflict), "a raise with --overwrite: %v", err)
	r.apply(modelsFile.with("hour: 100\n", "hour: 90\n", ", {name: bulk}", ""))
	r.expect(r.leader().state.Limits.Budget.Undated, "the file's cut would outrank a lower one")

	r.change(edits.Edit{ConfirmRestore: true})
	r.change(r.applying(generous.with("version: v1", "version: v2", ", {name: bulk}", "")))
}

// Only a dispatcher knows of the cut to $30, and it comes back after the restore has been confirmed.
func TestAnOldFileUndoesNoCutThatARestoreHearsOfLater(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		budget    string
		overwrite []string
		want      catalog.Money
	}{{"90", nil, 30}, {"120", nil, 30}, {"20", nil, 20}, {"90", []string{"budget_usd_per_hour"}, 90}} {
		r := foundedFrom(t, plainFile)
		backup := r.leader().Snapshot()
		r.change(edits.Edit{Budget: new(30 * catalog.Dollar)})
		r.RunFor(time.Second)
		informant := r.dispatchers[0].node
		informant.Pause()
		r.restoreWith(aDispatcher, backup)
		r.RunFor(10 * time.Second)
		r.change(r.applying(plainFile.with("hour: 100\n", "hour: "+c.budget+"\n"), c.overwrite...))
		informant.Resume()
		r.RunFor(10 * time.Second)
		r.expect(r.latest().Budget == c.want*catalog.Dollar, "after %+v, the budget is $%v", c, r.latest().Budget.USD())
	}
}
