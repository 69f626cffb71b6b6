package holdings

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// A version's own process may be killed for any reason. One that had loaded, and now serves nowhere, is soon tried again: that
// costs the other versions no server. The wait doubles with each loss, up to retryAfter.
const (
	firstRetry = 2 * time.Second
	lossMemory = 10 * time.Minute
)

// loss is the latest time that one machine gave up a version that it had held.
type loss struct{ at, wait time.Duration }

// noteLosses takes the losses that are new in a machine's report.
func (m *machine) noteLosses(is *wire.Holdings, now time.Duration) {
	for id, l := range m.losses {
		if now > l.at+lossMemory {
			delete(m.losses, id)
		}
	}
	for _, f := range is.Failed {
		earlier, again := m.losses[f.String()]
		wasHeld := slices.ContainsFunc(m.report.Held, func(h wire.Model) bool { return h.Key() == f.Key() })
		if f.Crashed || slices.Contains(m.report.Failed, f) || (!wasHeld && !again) {
			continue
		}
		if m.losses == nil {
			m.losses = map[string]loss{}
		}
		m.losses[f.String()] = loss{now, min(max(2*earlier.wait, firstRetry), retryAfter)}
	}
}

// retryAt returns when a machine's failed copy of a version is due for another try.
func (t *Tracker) retryAt(m *machine, id string) time.Duration {
	if l, lost := m.losses[id]; lost && !t.held(id) {
		return l.at + l.wait
	}
	return m.failedAt + retryAfter
}
