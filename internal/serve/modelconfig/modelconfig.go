// Package modelconfig fetches a model version's configuration when a caller wants it.
//
// Its invariant is that every Get ends within Patience, and that the next node is asked for one version a few times a second at most,
// however many callers want it. So a flood of requests never reaches a machine's link.
package modelconfig

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

const (
	// Patience is about how long a Get waits, and how long an answer is used for.
	Patience = 2 * time.Second
	// askEvery is how soon a question is repeated, since its node may have frozen, or lost the version.
	askEvery = 250 * time.Millisecond
	// maxWaiting bounds the calls of Get that wait.
	maxWaiting = 8192
)

// Fetcher belongs to one node's goroutine.
type Fetcher struct {
	env     node.Env
	ask     func(key uint64, attempt int)
	timer   node.Timer
	entries map[uint64]*entry
	waiting int
}

type entry struct {
	stated   string
	answered bool
	attempts int
	expires  time.Duration
	waiters  []func(stated string, ok bool)
}

// NewFetcher returns a Fetcher that sends its questions by ask, which should choose another node at each attempt.
func NewFetcher(env node.Env, ask func(key uint64, attempt int)) *Fetcher {
	f := &Fetcher{env: env, ask: ask, entries: map[uint64]*entry{}}
	f.timer = env.NewTimer(f.review)
	return f
}

// Get calls done once, perhaps at once, with a version's wire.ModelConfig.Stated. ok is false if no node has answered.
func (f *Fetcher) Get(key uint64, done func(stated string, ok bool)) {
	switch e := f.entries[key]; {
	case e != nil && e.answered:
		done(e.stated, true)
	case f.waiting >= maxWaiting:
		done("", false)
	case e != nil:
		f.wait(e, done)
	default:
		if len(f.entries) == 0 {
			f.timer.Set(f.env.Now() + askEvery)
		}
		e = &entry{expires: f.env.Now() + Patience}
		f.entries[key] = e
		f.wait(e, done)
		f.ask(key, 0)
	}
}

func (f *Fetcher) wait(e *entry, done func(string, bool)) {
	e.waiters = append(e.waiters, done)
	f.waiting++
}

// Hear takes an answer. It ignores one that nobody waits for.
func (f *Fetcher) Hear(m wire.ModelConfig) {
	if e := f.entries[m.Key]; e != nil && !e.answered {
		e.stated, e.answered, e.expires = m.Stated, true, f.env.Now()+Patience
		f.release(e)
	}
}

func (f *Fetcher) release(e *entry) {
	waiters := e.waiters
	e.waiters = nil
	f.waiting -= len(waiters)
	for _, done := range waiters {
		done(e.stated, e.answered)
	}
}

// review repeats the open questions, and drops what has expired.
func (f *Fetcher) review() {
	now := f.env.Now()
	for _, key := range slices.Sorted(maps.Keys(f.entries)) {
		if e := f.entries[key]; now >= e.expires {
			delete(f.entries, key)
			f.release(e)
		} else if !e.answered {
			e.attempts++
			f.ask(key, e.attempts)
		}
	}
	if len(f.entries) > 0 {
		f.timer.Set(now + askEvery)
	}
}
