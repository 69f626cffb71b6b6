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
	// A machine gets waitFactor times as long for its reply as the batch took that the example is from.
	waitFactor = 6
	// askAgainAfter is how long a request may go without a verdict, which a worker misses if it moves to another cell.
	askAgainAfter = time.Second
)

var (
	errDisputed = errors.New("another machine of its version gives other scores for the same rows")
	errUnjudged = errors.New("its scores weren't compared with the other machines' in time")
)

// reply is the server's answer to an example.
type reply struct {
	example string
	answer  *codec.Weights
	took    time.Duration // for each call
}

// comparisons is safe for concurrent use.
type comparisons struct {
	tried atomic.Bool

	mu   sync.Mutex
	send func(wire.Comparison) // to its dispatcher; nil unless that has offered to judge
	// recent are the replies that may yet get a verdict, newest first.
	recent []*reply
	// agreed is the reply of the latest verdict, or nil if the server's answer has changed since. It has no answer if the server gave none.
	agreed                       *reply
	agreedAt, askedAt, checkedAt time.Time
	verdict                      chan struct{} // closed by the next one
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

func (m *Model) isDisputed() bool { return m.namesake.disputed.Load() != nil }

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
		s.send, s.askedAt = send, time.Time{}
	case wire.CompareQuestion:
		var prints []wire.Fingerprint
		b.env.Go(func() { prints = b.answer(&c) }, func() { send(wire.Comparison{Step: wire.CompareReply, ID: c.ID, Prints: prints}) })
	case wire.CompareVerdict:
		if slices.Contains(c.Disputed, b.env.Self().Name) {
			b.model.namesake.disputed.Store(&b.version.Version)
			b.noteDoubt(false)
			if b.model.Divides() { // it joins again with its queries whole
				b.end(errDisputed)
			}
		}
		s.settle(string(c.Example))
	case wire.CompareRequest, wire.CompareReply:
	}
}

// answer scores a question's example, and returns no fingerprint if that fails.
func (b *backend) answer(c *wire.Comparison) (prints []wire.Fingerprint) {
	r := &reply{example: string(c.Example)}
	ctx, cancel := context.WithTimeout(b.calls, c.Wait)
	defer cancel()
	_ = b.inSlot(ctx, func(*seat) error { // a failure says nothing of the weights
		began := time.Now()
		answer, f, err := codec.AnswerExample(c.Example, func(r *oip.Request) (*oip.Response, error) { return b.model.infer(b.calls, r, wire.Trace{}) })
		if standing, named := b.standing(); err == nil && named {
			f.Standing = standing
			r.answer, r.took, prints = answer, time.Since(began)/2, append(prints, f)
		}
		return err
	})
	const mostRecent = 8
	s := &b.comparisons
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent = append([]*reply{r}, s.recent[:min(len(s.recent), mostRecent-1)]...)
	return prints
}

// settle follows a verdict. One that came before the machine's reply says nothing of it.
func (s *comparisons) settle(example string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.recent, func(r *reply) bool { return r.example == example }); i >= 0 {
		s.agreed, s.agreedAt = s.recent[i], time.Now()
		s.tried.Store(true)
		s.recent = slices.DeleteFunc(s.recent, func(r *reply) bool { return r.example == example })
	}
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
	if !named || standing == wire.Tried || (j.Naming == wire.Unnamed && !shared) {
		return nil
	}
	b.checkExample(shared, due)
	if !shared || standing == wire.Untried { // it can do without a verdict, and mustn't be late for one
		due = due.Add(-time.Until(due) / 2)
	}
	var err error
	for err == nil && !m.isDisputed() {
		verdict := b.requestComparison(j, took)
		if verdict == nil {
			return nil
		}
		seat.leave() // which the comparison needs
		select {
		case <-verdict:
		case <-time.After(min(time.Until(due), askAgainAfter)):
		case <-b.calls.Done():
			err = errAbandoned
		}
		if !time.Now().Before(due) {
			err = worker.Fail(wire.Expired, errUnjudged)
		}
	}
	switch {
	case shared && m.isDisputed():
		return worker.Fail(wire.Unsent, errDisputed)
	case standing == wire.Untried && !m.isDisputed(): // its server's word stands
	case shared:
		return err
	default:
		j.Naming = wire.Unnamed
	}
	return nil
}

// checkExample repeats the latest example, and takes its verdict back if the answer has changed. For whole queries that is rationed
// as nameChecks are.
func (b *backend) checkExample(shared bool, due time.Time) {
	s := &b.comparisons
	s.mu.Lock()
	r := s.agreed
	checks := r != nil && r.answer != nil && (shared || (time.Until(due) > checkSlack*r.took && time.Since(s.checkedAt) >= checkShare*r.took))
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
			s.agreed = nil
		}
	}
}

// requestComparison asks for one of a job's rows, if that is due. It returns the verdict that the job must wait for, or nil.
func (b *backend) requestComparison(j *worker.Job, took time.Duration) <-chan struct{} {
	s := &b.comparisons
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.send == nil {
		return nil
	}
	isDue := s.agreed == nil || time.Since(s.agreedAt) >= max(compareEvery, compareShare*s.agreed.took)
	if isDue && time.Since(s.askedAt) >= askAgainAfter {
		example, send := b.model.Example(j.Parts[0]), s.send
		if example == nil {
			return nil
		}
		s.askedAt = time.Now()
		b.env.Post(func() { send(wire.Comparison{Step: wire.CompareRequest, Example: example, Wait: waitFactor * took}) })
	}
	if s.agreed != nil {
		return nil
	}
	if s.verdict == nil {
		s.verdict = make(chan struct{})
	}
	return s.verdict
}
