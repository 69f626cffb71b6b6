package holdings

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// A load may fail because the store of the model's files is away for a moment, or because of its machine. So a version is blamed
// only when three tries in a row have failed, with no copy loaded in between:
//
//	try  when                         where
//	2    2 s after the first failure  wherever the copy is placed again, which is usually the same machine
//	3    6 s after the second         on another machine, or a second later on the same if no other can take it
//
// A load that ran out of time gets no third try. Copies that fail together count as one try.
const (
	secondTryAfter, thirdTryAfter = 2 * time.Second, 6 * time.Second
	elsewhereFor                  = time.Second
)

// retry is how far a version has come with its tries.
type retry struct {
	failures int
	// The next try may be on another machine from elsewhere on, and on the same one from here on.
	elsewhere, here time.Duration
}

// noteTries takes the loads that have ended since a machine's last report.
func (t *Tracker) noteTries(m *machine, is *wire.Holdings, now time.Duration) {
	for _, h := range is.Held {
		if _, tried := t.retries[h.String()]; tried && !slices.Contains(m.report.Held, h) {
			delete(t.retries, h.String())
		}
	}
	maps.DeleteFunc(m.retries, func(id string, _ retry) bool {
		return !slices.ContainsFunc(is.Failed, func(f wire.LoadFailure) bool { return f.String() == id })
	})
	for _, f := range is.Failed {
		if f.Retry == wire.NoRetry || slices.Contains(m.report.Failed, f) {
			continue
		}
		r := t.retries[f.String()]
		if now >= r.elsewhere {
			r = r.afterFailure(f.Retry, now)
		}
		t.retries[f.String()] = r
		if now < r.here {
			if m.retries == nil {
				m.retries = map[string]retry{}
			}
			m.retries[f.String()] = r
		}
	}
}

func (r retry) afterFailure(where wire.Retry, now time.Duration) retry {
	next := retry{failures: r.failures + 1}
	switch {
	case next.failures == 1:
		next.elsewhere, next.here = now+secondTryAfter, now+secondTryAfter
	case next.failures == 2 && where == wire.RetryAnywhere:
		next.elsewhere, next.here = now+thirdTryAfter, now+thirdTryAfter+elsewhereFor
	}
	return next
}

// triesElsewhere reports whether a failed copy should no longer keep its version from other machines.
func (t *Tracker) triesElsewhere(r retry, now time.Duration) bool {
	if now < r.elsewhere {
		t.wakeAt(r.elsewhere)
	}
	return now >= r.elsewhere && r.elsewhere < r.here
}
