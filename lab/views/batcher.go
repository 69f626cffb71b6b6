package views

import (
	"slices"
	"time"

	"larkspur/internal/serve/match"
)

// maxLoss is the share of its best rate that a batch may lose because its products waited for it. Without a bound,
// overload shortens the batches, which deepens the overload.
const maxLoss = 0.05

// batchDelay is how long a batch waits for company on an idle machine.
const batchDelay = time.Millisecond

// batcher is a worker that any dispatcher may send products to. No dispatcher knows enough to pack its batches or to
// rest it, so it does both itself, with the product's predictor. It takes only what it can finish in time.
type batcher struct {
	*trial
	box     *machine
	index   int
	predict *match.Machine
	limit   float64 // products a second
	// patience is the longest that products may wait for a batch.
	patience time.Duration

	// The open batch, which starts at startAt unless it fills first.
	parts             []match.Part
	products          int
	deadline, startAt time.Duration

	usual, usualAt float64 // the recent mean of its wait, in nanoseconds, and when that was last updated
	// changing, if set, is called before anything that a report tells of changes.
	changing func()
}

// state is what a worker tells of itself.
type state struct {
	worker *batcher
	at     time.Duration
	// start is when its next batch starts, and after when the one after that could.
	start, after time.Duration
	products     int // in the next batch so far
	caution      float64
	usual        time.Duration
}

func newBatcher(t *trial, index int) *batcher {
	box := t.machines[index]
	b := &batcher{trial: t, box: box, index: index, limit: box.profile.Limit(t.deadline, t.querySize), predict: match.NewMachine(box.profile, &match.Link{}, 0)}
	curve, usable := box.profile.Curve, t.deadline-4*hop-replyMargin
	if best := curve.Best(usable); best > 0 {
		const step = 500 * time.Microsecond
		for n := best; n > 0 && curve.Rate(n) >= (1-maxLoss)*curve.Rate(best); n = curve.Best(usable - b.patience) {
			b.patience += step
		}
	}
	return b
}

// nextStart is when a batch that isn't booked yet could start.
func (b *batcher) nextStart(now time.Duration) time.Duration {
	return max(b.predict.FreeAt(now), b.predict.CooldownUntil())
}

func (b *batcher) state(now time.Duration) state {
	s := state{worker: b, at: now, start: b.nextStart(now), products: b.products, caution: b.predict.Caution(), usual: time.Duration(b.usual)}
	s.after = s.start
	if b.products > 0 {
		t := b.box.profile
		s.after += match.Scale(b.predict.Predict(b.products), 1/float64(t.Slots)/t.SustainedShare())
	}
	return s
}

// fit returns the largest batch that can wait so long and still end within the time left.
func (b *batcher) fit(wait, left time.Duration, caution float64) int {
	t := b.box.profile
	return t.Curve.Largest(match.Scale(left-hop-match.Scale(wait, 1+3*t.NoiseCV), 1/caution))
}

// take accepts what it can of a part, and returns how many products that is.
func (b *batcher) take(p match.Part) (taken int) {
	b.touch()
	now := b.now()
	for taken < p.Count {
		start, deadline := b.nextStart(now), p.Query.Deadline
		if b.products > 0 {
			start, deadline = max(start, b.startAt), min(deadline, b.deadline)
		} else {
			start = max(start, now+batchDelay)
			if start-now > b.patience {
				break
			}
		}
		n := min(p.Count-taken, b.fit(start-now, deadline-now, b.predict.Caution())-b.products)
		if n <= 0 {
			if b.products == 0 || p.Query.Deadline < b.deadline {
				break
			}
			b.seal()
			continue
		}
		if b.products == 0 {
			b.startAt = start
			b.world.At(start, b.start)
		}
		b.parts = append(b.parts, match.Part{Query: p.Query, From: p.From + taken, Count: n})
		b.products, b.deadline, taken = b.products+n, deadline, taken+n
	}
	return taken
}

// touch must come before each change.
func (b *batcher) touch() {
	if b.changing != nil {
		b.changing()
	}
	const memory = float64(200 * time.Millisecond)
	now := b.now()
	span := float64(now) - b.usualAt
	b.usual += (float64(b.nextStart(now)-now) - b.usual) * span / (span + memory)
	b.usualAt = float64(now)
}

func (b *batcher) start() {
	if b.products > 0 && b.now() == b.startAt {
		b.touch()
		b.seal()
	}
}

// seal books the open batch.
func (b *batcher) seal() {
	parts, at := b.parts, max(b.now(), b.predict.CooldownUntil())
	ticket := b.predict.Book(at, b.products, len(parts))
	start, finish := b.runBatch(b.box, at, b.products, len(parts))
	b.parts, b.products = nil, 0
	b.world.At(finish, func() {
		b.touch()
		b.predict.Finish(ticket, start, finish)
		b.count(b.senders(parts))
	})
	b.world.At(finish+hop, func() { b.deliver(parts) })
}

// senders counts the dispatchers that get a result from one batch.
func (b *batcher) senders(parts []match.Part) (n int) {
	for i, p := range parts {
		sender := p.Query.Owner.(*query).sender
		if !slices.ContainsFunc(parts[:i], func(earlier match.Part) bool { return earlier.Query.Owner.(*query).sender == sender }) {
			n++
		}
	}
	return n
}
