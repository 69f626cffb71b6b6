package oipbackend

import (
	"sync"
	"time"

	"larkspur/internal/serve/oip/codec"
)

// doubtFor is how long machines must go on differing before all sides are disputed. One odd query is gone by then.
const doubtFor = time.Second

// level is how much comparisons have shown against a machine.
type level int

const (
	undoubted level = iota
	suspected       // a round has gone against it since it last agreed
	doubted         // so has a verdict, and its scores count only after an agreement
	disputed        // it answers whole queries under no name, until a term has passed with no verdict against it
)

// doubt outlasts a stay in the pool. It is safe for concurrent use.
type doubt struct {
	mu      sync.Mutex
	version string    // that all this is about
	shown   level     // apart from a dispute
	since   time.Time // when it became doubted
	until   time.Time // when the dispute ends, or zero if it has agreed since it ended
	// last is its answer in the latest agreement outside a dispute. live says that it has once agreed after its answer changed.
	last *codec.Weights
	live bool
}

func (d *doubt) suspect() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.shown = max(d.shown, suspected)
}

// lose takes the verdict of a comparison that began then. outvoted says that other machines keep the name.
func (d *doubt) lose(began time.Time, outvoted bool, term time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if d.shown != doubted {
		d.since = now
	}
	d.shown = doubted
	if outvoted || now.Before(d.until) || began.Sub(d.since) >= doubtFor {
		d.until = now.Add(term)
	}
}

// agree takes an agreement on that answer. moved says that the machine's answer to the last one has changed.
func (d *doubt) agree(answer *codec.Weights, moved bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.live = d.live || (moved && d.shown == undoubted)
	d.shown = undoubted
	if !time.Now().Before(d.until) {
		d.last, d.until = answer, time.Time{}
	}
}

// beforeDispute returns what the machine must answer again to keep its name, or nil. A dispute also ends when the last machine
// has reloaded, and only this tells that from one that was undone.
func (d *doubt) beforeDispute() *codec.Weights {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.until.IsZero() || d.live {
		return nil
	}
	return d.last
}

func (d *doubt) level() level {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.until.IsZero() && time.Now().Before(d.until) {
		return disputed
	}
	return d.shown
}

// dropUnless forgets what was shown against another version, and reports whether that ends a dispute.
func (d *doubt) dropUnless(version string) (ended bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.version != version {
		d.version = version
		ended = time.Now().Before(d.until)
		d.shown, d.until, d.last, d.live = undoubted, time.Time{}, nil, false
	}
	return ended
}

func (m *Model) isDisputed() bool { return m.namesake.doubt.level() == disputed }
