package match

import (
	"math"
	"time"

	"larkspur/internal/base/catalog"
)

// Query is an admitted query.
type Query struct {
	Arrived  time.Duration // when its deadline started to run
	Deadline time.Duration // when its last result must be back at the dispatcher
	Way      time.Duration // the one-way network time from its client, when nothing delays it
	// Slack is the part of its time in which it may only wait. Its batches are as short as if it lacked that time.
	Slack time.Duration
	// Size is how many products are to be scored, from the start of its list. Cut is how many more the list has, which
	// a short answer leaves out.
	Size, Cut int
	// Least is the smallest Size that its caller takes, or 0 if it takes only the whole list.
	Least int
	// Tenant tells the queries of one tenant from those of the others.
	Tenant uint32
	// Standing says who should bear the refusals of an overload.
	Standing Standing
	// Shortens says that its tenant's lists are being cut. The cuts keep the queue short, so a policy's own limits for an overload give way.
	Shortens bool
	// Ended is set once the query has been answered some other way. A policy drops what it still holds of it.
	Ended bool
	// Owner belongs to whoever runs the policy, which finds its own record of the query by it.
	Owner any
}

// Listed is how many products the query's list has.
func (q *Query) Listed() int { return q.Size + q.Cut }

// MayBeCut reports whether its caller would take a smaller Size.
func (q *Query) MayBeCut() bool { return q.Least > 0 && q.Least < q.Size }

// Trim cuts products off the end of an admitted query. Its policy must hold them, and lets go of them by this call.
func (q *Query) Trim(products int) {
	q.Size -= products
	q.Cut += products
	if owner, ok := q.Owner.(TrimOwner); ok {
		owner.Trimmed(products)
	}
}

// TrimOwner is a query's Owner that counts the products which its policy holds.
type TrimOwner interface {
	Trimmed(products int)
}

// SizeAt returns the Size that scores a portion of the list, from 0 to 1, or as little as its caller takes.
func (q *Query) SizeAt(portion float64) int {
	return max(q.Least, int(math.Ceil(portion*float64(q.Listed()))))
}

// Standing is how strong a query's right to a place in the queue is.
type Standing uint8

// In an overload a policy keeps its queue short. A Favored query may wait as if there were none, and a Borrowing one
// is taken only with room to spare.
const (
	Ordinary Standing = iota
	Favored
	Borrowing
)

// Part is a slice of one query's products: Count of them, starting at index From.
type Part struct {
	Query       *Query
	From, Count int
}

// Sink carries out a policy's decisions. Each part that a policy is given leaves it exactly once, through a Sink,
// whole or in pieces, but for what it trims. A Sink never calls back into the policy.
type Sink interface {
	// Send starts one batch. It books the batch on the machine before it returns, and doesn't keep parts.
	Send(m *Machine, parts []Part)
	// Drop gives up on a part. That ends its query as past its deadline, unless it has ended already.
	Drop(p Part)
}

// Policy decides which products run where, and when.
type Policy interface {
	// Add says that a machine takes batches from now on.
	Add(m *Machine)
	// Remove says that the machine takes no more batches. It may be added again.
	Remove(m *Machine)
	// Freed says that a batch has ended on a machine that was added and not removed.
	Freed(now time.Duration, m *Machine)
	// Admit queues a new query, or returns false to have it refused as overloaded.
	Admit(now time.Duration, q *Query) bool
	// Retry queues a part again, after its batch was lost.
	Retry(now time.Duration, p Part)
	// Match sends what should go now. It returns when to call it next if nothing happens before, or node.Never.
	Match(now time.Duration, out Sink) time.Duration
}

// Factory makes the policy for one cell. The workload is what the configuration assumes; real queries may differ.
type Factory func(c *catalog.Catalog, w *catalog.Workload) Policy

// Adaptive is a Policy that works with its dispatcher as conditions change. The baselines don't.
type Adaptive interface {
	// Pressure says how full the queue is, from 0, with no backlog, to 1, at which the policy refuses queries.
	Pressure() float64
	// Expect says that the configuration now assumes another workload.
	Expect(w *catalog.Workload)
	// Observe passes on the latest measurements of the hosts.
	Observe(h Hosts)
	// Hedges reports whether the parts of an overdue batch should be given to Retry while that batch is still open.
	Hedges() bool
}

// Sharer is a Policy for machines that hold other versions too.
type Sharer interface {
	// AddAs is Add, where the version's batches follow that profile. Machines with like profiles must be given one pointer.
	AddAs(profile *catalog.Type, m *Machine)
}

// Shortener is a Policy that gives short answers. The baselines don't.
type Shortener interface {
	// Fit returns the Size, from Least up to most, that a query should have when it is next given to Admit. It is less than
	// most only if there is no room for that.
	Fit(now time.Duration, q *Query, most int) int
	// MakeRoom follows a refusal by Admit. If trimming the tenant's waiting queries would let this one in, it does that, and
	// returns true.
	MakeRoom(now time.Duration, q *Query) bool
}

// Gauge is a Policy that tells the fair queue how much work waits for its machines.
type Gauge interface {
	// Load is that work, over the amount that an overload should leave waiting.
	Load(now time.Duration) float64
}

// Hosts is what a cell has measured of the hosts that it runs on. A policy trades margin for CPU by it. Margin is the time
// that a query has left when its batch ends, and it absorbs stalls. Shorter batches leave more margin, but there are more
// of them, and each costs the hosts CPU.
type Hosts struct {
	Load   float64       // from 0, with CPU to spare, to 1, when frames queue for it
	Jitter time.Duration // the 99th percentile of the delay that stalls add to a round trip
	// Stall is the 99.5th, outliers aside. A stall that meets one trip in 200 loses 1% of the products, since a machine
	// holds two batches.
	Stall time.Duration
	// Wariness rises from 0 to 1 while the cell scores more than it is rated for, and its answers are late.
	Wariness float64
	// Fullness rises from 0 to 1 as the dispatcher's own loop runs out of time. Each batch then takes the place of a query.
	Fullness float64
}
