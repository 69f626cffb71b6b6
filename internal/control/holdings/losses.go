package holdings

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// A version's own process may be killed for any reason. One that had loaded, and now serves nowhere, is soon tried again: that
// costs the other versions no server. So is a copy that fails to load again where it had loaded, since its server is unwell
// then, and not the version. The wait doubles with each loss, up to retryAfter.
const (
	firstRetry = 2 * time.Second
	lossMemory = 10 * time.Minute
)

// loss is the latest time that one machine gave up a version that it had held.
type loss struct {
	at, wait time.Duration // the wait is 0 until it has failed
	reloaded bool          // its worker didn't blame it, and tried to load it again
}

// noteLosses takes the losses that are new in a machine's report.
func (m *machine) noteLosses(is *wire.Holdings, now time.Duration) {
	for id, l := range m.losses {
		if now > l.at+lossMemory {
			delete(m.losses, id)
		}
	}
	for _, h := range m.report.Held {
		held := slices.ContainsFunc(is.Held, func(o wire.Model) bool { return o.Name == h.Name && o.Version == h.Version })
		if !held && is.Order.Find(h.Key()) != nil && !slices.ContainsFunc(is.Failed, func(f wire.LoadFailure) bool { return f.Key() == h.Key() }) {
			m.noteLoss(h.String(), loss{now, m.losses[h.String()].wait, true})
		}
	}
	for _, f := range is.Failed {
		earlier, again := m.losses[f.String()]
		wasHeld := slices.ContainsFunc(m.report.Held, func(h wire.Model) bool { return h.Key() == f.Key() })
		if f.Crashed && earlier.reloaded {
			delete(m.losses, f.String())
		}
		if f.Crashed || slices.Contains(m.report.Failed, f) || (!wasHeld && !again) {
			continue
		}
		m.noteLoss(f.String(), loss{now, min(max(2*earlier.wait, firstRetry), retryAfter), earlier.reloaded && !wasHeld})
	}
}

func (m *machine) noteLoss(id string, l loss) {
	if m.losses == nil {
		m.losses = map[string]loss{}
	}
	m.losses[id] = l
}

// retryAt returns when a machine's failed copy of a version is due for another try.
func (t *Tracker) retryAt(m *machine, id string) time.Duration {
	if t.nowAdmits(m, id) {
		return 0
	}
	if r, retried := m.retries[id]; retried {
		return r.here
	}
	if l, lost := m.losses[id]; lost && l.wait > 0 && (l.reloaded || !t.held(id)) {
		return l.at + l.wait
	}
	return m.failedAt + retryAfter
}
