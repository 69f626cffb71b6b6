package rehearsal

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/match/whole"
)

// trial is one run at one rate. It stands where the dispatcher does, and is the policy's Sink.
type trial struct {
	catalog   *catalog.Catalog
	cell      Cell
	cells     []*queue
	random    *rand.Rand
	queries   []query
	now       time.Duration
	running   batches
	spare     []*batch
	judge     *judge
	stopEarly bool // once the trial can no longer hold
	spared    spared
}

// queue is the policy of one of a trial's cells.
type queue struct {
	match.Policy
	wake time.Duration // when to call Match next
}

type query struct {
	match.Query
	*kind
	left int           // products without a result
	took time.Duration // 0 unless it was answered in time
}

type machine struct {
	*catalog.Box
	typeIndex int
	cell      *queue
}

type batch struct {
	machine       *match.Machine
	ticket        match.Ticket
	parts         []match.Part
	start, finish time.Duration
	back          time.Duration // when its result arrives, if it is held for its whole flush delay
}

// newTrial keeps its queries in room, which is as long as the stream. The trials of one search share that memory.
func newTrial(c Cell, stream []arrival, room []query, qps float64, stopEarly bool) *trial {
	t := &trial{catalog: spendable(c.Catalog, c.Workload), cell: c, random: rand.New(rand.NewPCG(c.Seed, 2)), stopEarly: stopEarly}
	calm := *c.Workload
	calm.Delay.Jitter = 0 // a rehearsal has no stalls, and the rating allows for their margin separately
	for range 1 + c.Neighbours {
		t.cells = append(t.cells, t.newCell(&calm))
	}
	// A slow trickle still gets enough queries for a share of them to mean something.
	const fewest = 2000
	t.queries = room[:min(len(stream), max(fewest, int(qps*longestTrial.Seconds())))]
	for i := range t.queries {
		q, at := &t.queries[i], seconds(stream[i].at/qps)
		q.kind, q.left, q.took = stream[i].kind, stream[i].size, 0
		q.Query = match.Query{Arrived: at, Deadline: at + c.usable(c.Workload.Classes[q.class].Deadline), Size: q.size, Owner: q}
	}
	t.judge = newJudge(t, qps)
	return t
}

// newCell returns a policy with a cell's machines.
func (t *trial) newCell(w *catalog.Workload) *queue {
	c := &t.cell
	cell := &queue{c.Policy(t.catalog, w), node.Never}
	if t.catalog.Whole() {
		cell.Policy = whole.Beside(cell.Policy, w, func(*match.Query) bool { return true })
	}
	link := &match.Link{Hop: c.Workload.Delay.Hop(), Out: match.UsualJitter, Back: match.UsualJitter}
	for i, count := range c.Counts {
		profile := &t.catalog.Types[i]
		// Speeds are spread evenly, not drawn, so that a small cell isn't rated on a lucky draw.
		for _, rank := range t.random.Perm(count) {
			m := match.NewMachine(profile, link, 0)
			m.Owner = &machine{catalog.NewBox(profile, 0, (float64(rank)+0.5)/float64(count), t.random), i, cell}
			cell.Add(m)
			if c.SparesOne {
				t.spared.machines++
			}
		}
	}
	return cell
}

func (t *trial) run() Result {
	for next := 0; next < len(t.queries); {
		t.now = t.queries[next].Arrived
		for _, cell := range t.cells {
			t.now = min(t.now, cell.wake)
		}
		if len(t.running) > 0 {
			t.now = min(t.now, t.running[0].back)
		}
		for len(t.running) > 0 && t.running[0].back <= t.now {
			t.finish(heap.Pop(&t.running).(*batch))
		}
		for ; next < len(t.queries) && t.queries[next].Arrived <= t.now; next++ {
			t.arrive(&t.queries[next])
		}
		if t.stopEarly && t.judge.lost {
			return Result{}
		}
		for _, cell := range t.cells {
			if cell.wake <= t.now {
				// A policy that asks to be woken in the past must not stop the clock.
				cell.wake = max(cell.Match(t.now, t), t.now+10*time.Microsecond)
			}
		}
	}
	return t.judge.result()
}

// arrive offers a query to a random cell. If that has no room, one neighbour is asked, with the time that the extra hops leave.
func (t *trial) arrive(q *query) {
	first := 0
	if len(t.cells) > 1 {
		first = t.random.IntN(len(t.cells))
	}
	for i := range min(2, len(t.cells)) {
		cell := t.cells[(first+i)%len(t.cells)]
		cell.wake = t.now
		if cell.Admit(t.now, &q.Query) {
			return
		}
		q.Deadline -= 2 * t.cell.Workload.Delay.Hop()
	}
	t.miss(q)
}

// Send implements match.Sink.
func (t *trial) Send(m *match.Machine, parts []match.Part) {
	held := len(t.spared.held)
	t.start(m, t.spared.screen(m, parts, t.running))
	t.sendFollowers(held)
}

func (t *trial) start(m *match.Machine, parts []match.Part) {
	if len(parts) == 0 {
		return
	}
	products := 0
	for _, p := range parts {
		products += p.Count
	}
	var c *batch
	if last := len(t.spare) - 1; last >= 0 {
		c, t.spare = t.spare[last], t.spare[:last]
	} else {
		c = new(batch)
	}
	c.machine, c.ticket, c.parts = m, m.Book(t.now, products, len(parts)), append(c.parts[:0], parts...)

	box := m.Owner.(*machine)
	c.start, c.finish = box.Batch(t.now+m.Link.Hop, products, len(parts))
	c.back = c.finish + m.FlushDelay + m.Link.Hop
	heap.Push(&t.running, c)
	t.judge.ran(box, c, products)
}

// Drop implements match.Sink.
func (t *trial) Drop(p match.Part) { t.miss(p.Query.Owner.(*query)) }

func (t *trial) finish(c *batch) {
	c.machine.Finish(c.ticket, c.start, c.finish)
	for _, p := range c.parts {
		q := p.Query.Owner.(*query)
		if t.now > q.Deadline {
			t.miss(q)
		} else {
			q.left -= p.Count
			if q.left == 0 && !q.Ended {
				q.Ended, q.took = true, t.now-q.Arrived
			}
		}
	}
	cell := c.machine.Owner.(*machine).cell
	cell.Freed(t.now, c.machine)
	cell.wake = t.now
	t.releaseSpared()
	t.spare = append(t.spare, c)
}

func (t *trial) miss(q *query) {
	if !q.Ended {
		q.Ended = true
		t.judge.missed(q)
	}
}

// batches is a heap, by when each is back.
type batches []*batch

func (h *batches) Len() int           { return len(*h) }
func (h *batches) Less(i, j int) bool { return (*h)[i].back < (*h)[j].back }
func (h *batches) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *batches) Push(c any)         { *h = append(*h, c.(*batch)) }

func (h *batches) Pop() any {
	c := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return c
}
