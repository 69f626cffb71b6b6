package oipbackend

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/oip/codec"
	"larkspur/internal/serve/worker"
)

// This is a worker's part in package compare. Where only the operator names the version, a batch's scores count once the server is
// seen, after the batch, to give the answer that it gave in the latest comparison. If it gives another, they wait for a new one.

const (
	// While queries come, a newer example is compared every compareEvery, or so that it takes one part in compareShare of the time.
	compareEvery, compareShare = 5 * time.Second, 200
	// A dispute ends once termFactor such periods have passed with no verdict against the machine.
	termFactor = 3
	// Rows that can't be cut are compared only if they take at most cheapSlack more than twice as long as rows that were cut.
	cheapSlack = 20 * time.Millisecond
	// A machine gets waitFactor times as long for its reply as the batch took that the example is from.
	waitFactor = 6
	// askAgainAfter is how long a request may go without a verdict, which a worker misses if it moves to another cell. It is
	// also how long a machine that nothing speaks against does without one, once its peers have been silent.
	askAgainAfter = time.Second
)

var (
	errDisputed = errors.New("another machine of its version gives other scores for the same rows")
	errUnjudged = errors.New("its scores weren't seen to agree with the other machines' in time")
	errLapsed   = errors.New("its scores are no longer disputed, so it joins again to split queries")
)

// reply is the server's answer to an example.
type reply struct {
	example string
	answer  *codec.Weights
	took    time.Duration // for each call
	strayed bool          // from doubt.beforeDispute
}

// comparisons is safe for concurrent use.
type comparisons struct {
	tried atomic.Bool

	mu   sync.Mutex
	send func(wire.Comparison) // to its dispatcher; nil unless that has offered to judge
	// recent are the replies that may yet get a verdict, newest first.
	recent []*reply
	// agreed is the reply of the latest agreement, or nil if the server's answer has changed since, or a verdict has gone against it.
	agreed  *reply
	moved   bool          // the server's answer has changed since the latest agreement
	took    time.Duration // as in the latest reply that had a verdict
	verdict chan struct{} // closed by the next one

	// These are of the latest comparison, verdict on the machine, request and checkExample.
	beganAt, judgedAt, askedAt, checkedAt time.Time
	excusedUntil                          time.Time // see askAgainAfter
}

// standing returns the machine's, and whether anything names its version.
func (b *backend) standing() (_ wire.Standing, named bool) {
	m := b.model
	switch {
	case m.unnamed && !m.names.byOperator(), m.mayBeContested && m.namesake.contested.Load():
		return wire.NameLost, false
	case m.unnamed && !m.namesake.replaced.Load() && !m.namesake.silenced.Load():
		return wire.OperatorNamed, true
	case m.whyUnnamed() != "":
		return wire.NameLost, true
	case b.comparisons.tried.Load():
		return wire.Tried, true
	}
	return wire.Untried, true
}

func (s *comparisons) period() time.Duration { return max(compareEvery, compareShare*s.took) }

// comparer returns worker.Options.Comparer.
func (b *backend) comparer() worker.Comparer {
	if _, named := b.standing(); named {
		return b
	}
	return nil
}

// Compare implements worker.Comparer.
func (b *backend) Compare(c wire.Comparison, send func(wire.Comparison)) {
	switch s := &b.comparisons; c.Step {
	case wire.CompareOffer:
		s.mu.Lock()
		defer s.mu.Unlock()
		s.send = send
		s.wake() // the last dispatcher's verdict won't come
	case wire.CompareQuestion:
		if slices.Contains(c.Disputed, b.env.Self().Name) {
			b.model.namesake.doubt.suspect()
		} else if len(c.Disputed) == 0 { // a first round
			s.mu.Lock()
			s.beganAt = time.Now()
			s.mu.Unlock()
		}
		answer := wire.Comparison{Step: wire.CompareReply, ID: c.ID}
		if b.isBusyFor(c.Wait / 2) {
			send(answer)
			return
		}
		b.env.Go(func() { answer.Prints = b.answer(&c) }, func() { send(answer) })
	case wire.CompareVerdict:
		b.settle(&c)
	case wire.CompareRequest, wire.CompareReply:
	}
}

// isBusyFor reports whether the profile says that no slot is free for that long.
func (b *backend) isBusyFor(d time.Duration) bool {
	free := b.profile.Slots
	for _, j := range b.running {
		if j.Started+b.profile.Time(j.Products, len(j.Parts)) > b.env.Now()+d {
			free--
		}
	}
	if free <= 0 && b.slots.free.TryAcquire(1) { // a batch has been quicker, and only waits for the verdict
		b.slots.free.Release(1)
		return false
	}
	return free <= 0
}

// answer scores a question's example. It returns no fingerprint if that fails, or if a batch's scores would have been thrown away.
func (b *backend) answer(c *wire.Comparison) (prints []wire.Fingerprint) {
	ctx, cancel := context.WithTimeout(b.calls, c.Wait)
	defer cancel()
	_ = b.inSlot(ctx, func(*seat) error { // a failure says nothing of the weights
		var last *oip.Response
		began := time.Now()
		answer, f, err := codec.AnswerExample(c.Example, func(r *oip.Request) (_ *oip.Response, err error) {
			last, err = b.model.infer(b.calls, r, wire.Trace{})
			return last, err
		})
		if err != nil {
			return err
		}
		r := &reply{example: string(c.Example), answer: answer, took: time.Since(began) / 2}
		if before := b.model.namesake.doubt.beforeDispute(); before != nil && b.model.unnamed {
			same, err := before.Hold(func(r *oip.Request) (*oip.Response, error) { return b.model.persist(b.calls, r) })
			if err != nil {
				return err
			}
			r.strayed = !same
		}
		version, err := b.model.versionOf(ctx, last)
		standing, named := b.standing()
		if err != nil || !named || version != b.version.Version || b.model.checkConfig(ctx) != nil {
			return errChanged
		}
		const mostRecent = 8
		s := &b.comparisons
		s.mu.Lock()
		defer s.mu.Unlock()
		s.recent = append([]*reply{r}, s.recent[:min(len(s.recent), mostRecent-1)]...)
		f.Standing = standing
		prints = append(prints, f)
		return nil
	})
	return prints
}

// settle follows a verdict.
func (b *backend) settle(c *wire.Comparison) {
	s, doubt, self := &b.comparisons, &b.model.namesake.doubt, b.env.Self().Name
	s.mu.Lock()
	var own *reply
	if i := slices.IndexFunc(s.recent, func(r *reply) bool { return r.example == string(c.Example) }); i >= 0 {
		own, s.took = s.recent[i], s.recent[i].took
	}
	switch now := time.Now(); {
	case slices.Contains(c.Disputed, self):
		doubt.lose(s.beganAt, len(c.Agreed) > 0, termFactor*s.period())
		s.agreed, s.judgedAt = nil, now
		s.tried.Store(false)
	case slices.Contains(c.Agreed, self) && own != nil:
		b.model.namesake.replaced.CompareAndSwap(false, own.strayed)
		doubt.agree(own.answer, s.moved)
		s.agreed, s.judgedAt, s.moved = own, now, false
		s.tried.Store(true)
	case len(c.Agreed)+len(c.Disputed) == 0:
		s.excusedUntil = now.Add(askAgainAfter)
	}
	s.wake()
	s.mu.Unlock()
	b.noteDoubt(false)
	if b.model.isDisputed() && b.model.Divides() { // it joins again with its queries whole
		b.end(errDisputed)
	}
}

// wake ends every job's wait. It needs the lock.
func (s *comparisons) wake() {
	if s.verdict != nil {
		close(s.verdict)
	}
	s.verdict, s.askedAt = nil, time.Time{}
}

// vouchFor sets the naming of a job that has just been scored in that time, or fails it if other machines may give the rest of its
// queries other weights' scores. It may leave the seat.
func (b *backend) vouchFor(j *worker.Job, seat *seat, took time.Duration, due time.Time) error {
	m := b.model
	shared := j.MayBeShared() && m.Divides()
	standing, named := b.standing()
	if !named || standing == wire.Tried || (j.Naming == wire.Unnamed && !shared && !m.isDisputed()) {
		return nil
	}
	b.checkExample(shared, due)
	waitUntil := due
	if !shared || standing == wire.Untried { // it can do without a verdict, and mustn't be late for one
		waitUntil = due.Add(-time.Until(due) / 2)
	}
	// The first verdict may be on another caller's rows. No job asks more often, so that its own rows can't convict a pool.
	verdict := b.requestComparison(j, took, true)
	for turn := 0; turn < 2 && verdict != nil && time.Now().Before(waitUntil); turn++ {
		seat.leave() // which the comparison needs
		select {
		case <-verdict:
		case <-time.After(time.Until(waitUntil)):
		case <-b.calls.Done():
			return errAbandoned
		}
		verdict = b.requestComparison(j, took, turn == 0 && time.Now().Before(waitUntil))
	}
	if m.naming() == wire.Unnamed {
		j.Naming = wire.Unnamed
	}
	switch shown := m.namesake.doubt.level(); {
	case verdict == nil && shown < doubted:
	case standing == wire.Untried && shown == undoubted: // its server's word stands
	case !shared:
		j.Naming = wire.Unnamed
	case shown == disputed:
		return worker.Fail(wire.Unsent, errDisputed)
	default:
		return worker.Fail(wire.Expired, errUnjudged)
	}
	return nil
}

// checkExample repeats the latest example, and takes its verdict back if the answer has changed. For whole queries that is rationed
// as nameChecks are.
func (b *backend) checkExample(shared bool, due time.Time) {
	s := &b.comparisons
	s.mu.Lock()
	r := s.agreed
	checks := r != nil && (shared || (time.Until(due) > waitFactor*r.took && time.Since(s.checkedAt) >= checkShare*r.took))
	if checks {
		s.checkedAt = time.Now()
	}
	s.mu.Unlock()
	if !checks {
		return
	}
	ctx, cancel := withPatience(b.calls, batchDeadline(b.profile, 1)+batchFactor*r.took)
	defer cancel()
	if same, _ := r.answer.Hold(func(r *oip.Request) (*oip.Response, error) { return b.model.persist(ctx, r) }); !same {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.agreed == r {
			s.agreed, s.moved = nil, true
		}
	}
}

// requestComparison may ask for one of a job's rows, if that is due. It returns the verdict that the job must wait for, or nil.
func (b *backend) requestComparison(j *worker.Job, took time.Duration, mayAsk bool) <-chan struct{} {
	s := &b.comparisons
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.send == nil {
		return nil
	}
	shown := b.model.namesake.doubt.level()
	isExcused := shown == undoubted && time.Now().Before(s.excusedUntil)
	waits := s.agreed == nil && shown != disputed && !isExcused
	isDue := waits || (!isExcused && time.Since(s.judgedAt) >= s.period())
	if mayAsk && isDue && time.Since(s.askedAt) >= askAgainAfter {
		cheap := b.profile.Time(j.Products, 1) <= 2*b.profile.Time(codec.ExampleRows, 1)+cheapSlack
		example, send := b.model.Example(j.Parts[0], cheap), s.send
		if example == nil {
			return nil
		}
		s.askedAt = time.Now()
		b.env.Post(func() { send(wire.Comparison{Step: wire.CompareRequest, Example: example, Wait: waitFactor * took}) })
	}
	if !waits {
		return nil
	}
	if s.verdict == nil {
		s.verdict = make(chan struct{})
	}
	return s.verdict
}
