package ledger

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
)

const (
	// minBackoff is the first wait after a failure. It is short, since a smaller call may succeed at once.
	minBackoff = 100 * time.Millisecond
	// maxBackoff keeps a budget cut within its 10 s once the cloud answers again, and a throttled leader to about one
	// refused call a second.
	maxBackoff = 1500 * time.Millisecond
)

// The factors by which a failure lengthens the wait. Throttled releases use the gentle one, because a budget cut waits
// for them, and a small bucket that fills up during a long wait loses its next tokens.
const usualGrowth, gentleGrowth = 2, 1.1

// backoff spaces out the retries of one kind of call. Each failure lengthens the wait, up to maxBackoff, and a random
// part of up to half is taken off, so that clusters that share an account don't retry in step.
type backoff struct {
	// wait is the latest wait before its random part is taken off, or 0 if nothing has failed. until is when the next call
	// may begin.
	wait, until time.Duration
}

func (b *backoff) fail(env node.Env, growth float64) {
	b.wait = min(max(time.Duration(growth*float64(b.wait)), minBackoff), maxBackoff)
	b.until = env.Now() + b.wait - time.Duration(env.Rand().Int64N(int64(b.wait/2)))
}

// pacer finds a cloud's rate limit without being told it. The limit counts machines and refuses a call whole, so a
// throttled call halves the size of the next, and each machine that is accepted adds one to it.
type pacer struct {
	env node.Env
	backoff
	size int // the most machines to ask for at once
}

func newPacer(env node.Env) pacer { return pacer{env: env, size: catalog.MaxMachines} }

func (p *pacer) due() bool { return p.env.Now() >= p.until }

// throttled takes a call for so many machines that the cloud refused for its rate, and accepted one that it took.
func (p *pacer) throttled(machines int, growth float64) {
	p.size = max(1, machines/2)
	p.fail(p.env, growth)
}

func (p *pacer) accepted(machines int) { p.size = min(p.size+machines, catalog.MaxMachines) }

// reset forgets the limit once no machine waits, because the cloud's bucket refills.
func (p *pacer) reset() { *p = newPacer(p.env) }
