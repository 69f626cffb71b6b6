package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
)

// A version is its weights and its configuration. A machine that isn't shared loads both by itself, from files that may have changed
// since the version's first machine read them. If its configuration isn't the saved one, it runs a model of its own as far as the
// cell is concerned: it shares no query with the version's other machines, and its answers name no version.

// configWait is how long a machine waits for the controllers to save its version's configuration. They take about a second. If they
// can't be reached, it then serves as a machine with another configuration does, until they have.
const configWait = 5 * time.Second

// filing is what a dispatcher knows of the configuration of a machine that isn't shared.
type filing struct {
	// vouched says that it was the saved one when a snapshot last had any. One that is restored from an older backup may have none.
	vouched    bool
	waitsUntil time.Duration
}

// fileByConfig puts a machine with those that have the same configuration, and reports whether it may get batches. It moves only
// once it has none, since an open batch is tied to the version that it was sent for.
func (w *worker) fileByConfig(now time.Duration) (mayServe bool) {
	has := w.config.Config
	if has.Digest == "" || w.config.Shared || len(w.held) != 1 {
		return true
	}
	model, saved := w.held[0].model, wire.Digests("")
	if t := w.d.listing.trackOf(model); t != nil {
		saved = t.Configs[has.Scope]
	}
	if saved != "" {
		w.filing = filing{vouched: saved.Has(has.Digest)}
	}
	model.OtherConfig = has.Digest
	if w.filing.vouched {
		model.OtherConfig = ""
	}
	if model != w.held[0].model {
		if len(w.batches) > 0 {
			return false
		}
		w.serve(false)
		w.holdOnly(model)
	}
	return now >= w.filing.waitsUntil
}
