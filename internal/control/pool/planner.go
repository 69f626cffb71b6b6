package pool

import (
	"runtime"
	"slices"
	"time"

	"larkspur/internal/base/node"
)

// The planner rehearses each new shape of cell, which on a busy host takes seconds. Neither a notice nor a rating that
// must fall can wait for that. So a round that times out goes by the pool's limit, which is only arithmetic: it rents a
// stopgap, and saves a provisional rating (journal/reclaims.md).

const (
	// plannerTimeout is how long a round waits for the planner. It is a small part of a short notice.
	plannerTimeout = 400 * time.Millisecond
	// roundTimeout is how long a round waits in all, if a pool's settings are new, so that its last plan and rating say little.
	roundTimeout = 2 * time.Second
	// maxRunning is how many jobs run at once. A thousand would take the CPU from the goroutine that keeps the leadership.
	maxRunning = 8
)

// Planner works out all the pools' choices and rehearsals away from the node's goroutine. A round asks for all that it needs, and
// then waits once, so the wait doesn't grow with the pools.
type Planner struct {
	env node.Env
	// wake is called when a result comes too late for its round. If it is nil, rounds wait for as long as it takes.
	wake    func()
	timer   node.Timer
	began   time.Duration // the present round
	hurried bool          // it is to wait no more
	running int           // late jobs included
	closed  bool
	// cores has a token for each job that is using the CPU. A job has several goroutines, and Go favours none over the node's own.
	cores chan struct{}

	waiting, started []*job // of the present round
	next             func() // set while it waits
}

// job is a piece of work for one pool.
type job struct {
	work func()
	// patient says that the pool's settings are new.
	patient bool
	// passedOver counts the rounds in a row that ended before such a job of this pool had started. The highest starts first.
	passedOver *int
	// If the round ends while the job runs, late is called then, and finally when the work is done.
	late, finally func()

	done, overdue bool
}

// NewPlanner returns a planner for a leader's rounds, or if wake is nil, for a dry run, which holds nothing up.
func NewPlanner(env node.Env, wake func()) *Planner {
	p := &Planner{env: env, wake: wake, cores: make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2))}
	p.timer = env.NewTimer(p.stopWaiting)
	return p
}

// Begin starts a round.
func (p *Planner) Begin() { p.began, p.hurried = p.env.Now(), false }

// Hurry ends the present round's waiting, because something more urgent is behind it.
func (p *Planner) Hurry() {
	p.hurried = true
	if p.next != nil {
		p.timer.Set(p.env.Now())
	}
}

// Close has all results ignored.
func (p *Planner) Close() {
	p.closed = true
	p.timer.Set(node.Never)
}

func (p *Planner) ask(j *job) *job {
	p.waiting = append(p.waiting, j)
	return j
}

// Await runs the jobs that have been asked for, and calls next once all are done or the time is up.
func (p *Planner) Await(next func()) {
	p.next = next
	if len(p.waiting) == 0 || p.hurried {
		p.stopWaiting()
		return
	}
	until := p.env.Now() + plannerTimeout
	if slices.ContainsFunc(p.waiting, func(j *job) bool { return j.patient }) {
		until = max(p.began+roundTimeout, p.env.Now()+plannerTimeout/4)
	}
	if p.wake != nil {
		p.timer.Set(until)
	}
	slices.SortStableFunc(p.waiting, func(a, b *job) int { return *b.passedOver - *a.passedOver })
	p.start()
}

func (p *Planner) start() {
	for p.running < maxRunning && len(p.waiting) > 0 {
		j := p.waiting[0]
		p.waiting, p.started = p.waiting[1:], append(p.started, j)
		p.running++
		*j.passedOver = 0
		p.env.Go(func() {
			p.cores <- struct{}{}
			j.work()
			<-p.cores
		}, func() { p.finish(j) })
	}
}

func (p *Planner) finish(j *job) {
	if p.closed {
		return
	}
	p.running--
	if j.overdue {
		j.finally()
		p.wake()
	} else {
		j.done = true
		p.started = slices.DeleteFunc(p.started, func(other *job) bool { return other == j })
	}
	p.start()
	if p.next != nil && len(p.waiting)+len(p.started) == 0 {
		p.stopWaiting()
	}
}

// stopWaiting drops the jobs that haven't started. The next round asks for them again, from a newer situation.
func (p *Planner) stopWaiting() {
	for _, j := range p.waiting {
		*j.passedOver++
	}
	for _, j := range p.started {
		j.overdue = true
		j.late()
	}
	next := p.next
	p.waiting, p.started, p.next = nil, nil, nil
	p.timer.Set(node.Never)
	next()
}
