package dispatch

import (
	"errors"

	"larkspur/internal/base/wire"
)

// A version is its weights and its configuration. A machine that isn't shared loads both by itself, from files that may have changed
// since the version's first machine read them. If its configuration isn't the saved one, it runs a model of its own as far as the
// cell is concerned: it shares no query with the version's other machines, and its answers name no version.

var errMisfiled = errors.New("its version's configuration has just been saved, so it must say hello again")

// withConfig returns the model that the machine has declared, as the cell is to know it.
func (w *worker) withConfig(m wire.Model) wire.Model {
	m.OtherConfig = ""
	if t, has := w.d.listing.trackOf(m), w.config.Config; t != nil && has.Digest != "" {
		if saved := t.Configs[has.Scope]; saved != "" && saved != has.Digest {
			m.OtherConfig = has.Digest
		}
	}
	return m
}

// checkConfig notes whether a new snapshot puts the machine with other machines than its hello did. It then gets no more batches,
// and is dropped once it has none, since an open batch is tied to the version that it was sent for.
func (w *worker) checkConfig() {
	w.misfiled = !w.config.Shared && len(w.held) == 1 && w.held[0].model != w.withConfig(w.held[0].model)
}
