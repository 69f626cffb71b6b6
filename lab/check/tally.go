package check

import (
	"errors"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/lab/record"
)

// Tally is a record.Sink that keeps all that Judge needs of the rows, in memory that doesn't grow with their number.
// It survives a trip through JSON well enough to be given to Merge.
type Tally struct {
	Totals  Totals         `json:"totals"`
	Buckets Packed[Counts] `json:"buckets"` // by due time
	// Tenants has such buckets for each of the layout's tenants in turn.
	Tenants Packed[Counts] `json:"tenants"`
	// Groups holds, for each bucket and each of the layout's groups, the queries offered and those missed.
	Groups Packed[[2]uint32] `json:"groups"`
	// Queues holds, for each bucket of the layout's queues, the counts of each queue.
	Queues Packed[QueueCounts] `json:"queues"`
	// LastAnswers has, for each model, the versions that scored its queries.
	LastAnswers [][]LastAnswer `json:"last_answers"`
	// Forgotten has the second responses that only a loss of the registrars' memory can excuse.
	Forgotten map[int]*Offence    `json:"forgotten"`
	Offences  map[Clause]*Offence `json:"offences"`
	Trails    map[string]*Trail   `json:"trails"`
	Traffic   Traffic             `json:"traffic"`
	// Latency counts predictions by microseconds, to within 0.1%.
	Latency Histogram     `json:"latency"`
	Slots   []Slot        `json:"slots"` // by due time
	Slowest time.Duration `json:"slowest"`
	MaxLag  time.Duration `json:"max_lag"`
	// Undecided is the latest row, if it can't be judged until the next shows whether its ID was sent twice.
	Undecided *record.Query `json:"undecided,omitempty"`

	layout
	previous  record.Query // the latest ID's first row
	trail     *Trail
	trailName string
	stock     bool // the queries came by stock clients, to which only predictions name a version
	piped     bool // the queries name a pipeline
	realModel bool // the machines run a model server, which may fail
}

// NewTally returns an empty tally for a run that has passed its Check.
func NewTally(run *record.Run) *Tally {
	l := newLayout(run)
	return &Tally{
		layout: l, Buckets: make([]Counts, l.buckets), Groups: make([][2]uint32, l.buckets*len(l.groups)),
		Tenants:  make([]Counts, l.buckets*len(l.tenants)),
		Offences: map[Clause]*Offence{}, Trails: map[string]*Trail{}, Traffic: Traffic{}, Slots: make([]Slot, (l.buckets-1)/l.perSlot+1),
		Latency: newHistogram(3), stock: run.Scenario.Protocol != catalog.Native && (!run.Simulated || run.SimulatedGateways),
		Queues: make([]QueueCounts, l.queues.buckets*l.queues.queues()), LastAnswers: make([][]LastAnswer, l.queues.models), Forgotten: map[int]*Offence{},
		piped:     run.Scenario.Pipeline() != nil,
		realModel: !run.Simulated && slices.ContainsFunc(run.Scenario.Actual.Types, func(t catalog.Type) bool { return t.HasServer() }),
	}
}

// Step is the width of a bucket.
func (t *Tally) Step() time.Duration { return t.step }

// BucketsPerSlot is how many buckets one of Slots covers.
func (t *Tally) BucketsPerSlot() int { return t.perSlot }

// Add implements record.Sink.
func (t *Tally) Add(q *record.Query) {
	t.settle(q)
	q = t.judgeLength(q)
	switch {
	case q.Flags&record.Stray != 0:
		if q.Responded() {
			t.second(q)
		} else if q.Outcome == wire.Invalid {
			t.offend(Accepted, q)
		}
		return
	case t.callers.Gone(q):
		t.gone(q)
		return
	case q.Flags&record.Again != 0:
		t.again(q)
	default:
		t.first(q)
	}
	if q.Flags&record.Wrong != 0 {
		t.offend(RightScores, q)
	}
	if q.Outcome == wire.ModelError && !t.realModel { // simulated machines fail no query
		t.offend(Accepted, q)
	}
	if q.Flags&record.Again == 0 && (q.Outcome == wire.Duplicate || lostDispatcher(q)) {
		t.Undecided = new(*q)
		return
	}
	t.follow(q, q.Flags&record.Again != 0)
}

// lostDispatcher reports whether the client itself ended an attempt as unavailable.
func lostDispatcher(q *record.Query) bool {
	return q.Outcome == wire.Unavailable && q.Flags&record.Local != 0
}

// settle judges the undecided row, given the row that came after it, or nil at the end.
func (t *Tally) settle(next *record.Query) {
	q := t.Undecided
	if q == nil {
		return
	}
	t.Undecided = nil
	resent := next != nil && next.Flags&record.Again != 0 && next.ID == q.ID
	// A first attempt that is held up may be overtaken by the second, which then gets the response, or loses its dispatcher.
	overtaken := resent && (next.Responded() || lostDispatcher(next))
	if q.Outcome == wire.Duplicate && !overtaken {
		t.offend(Accepted, q)
	}
	t.follow(q, resent)
}

func (t *Tally) first(q *record.Query) {
	bucket, p, flood := int(q.Due/t.step), t.phaseAt(q.Due), t.floodOf(q)
	outsideRun := q.Due < 0 || bucket >= t.buckets
	unknownClass := !outsideRun && flood == 0 && int(q.Class) >= len(p.classes)
	if outsideRun || unknownClass || int(q.Model) >= t.queues.models {
		t.offend(misfit, q)
		return
	}
	t.previous = *q
	slot := &t.Slots[bucket/t.perSlot]
	t.Totals.count(q)
	t.Traffic.count(q)
	slot.Totals.count(q)
	switch {
	case q.Outcome == record.Unanswered || q.Took > 2*q.Deadline:
		t.offend(Answered, q)
	case q.Outcome == wire.Invalid:
		t.offend(Accepted, q)
	}

	c, missed := &Counts{Offered: 1, Products: uint64(q.Size)}, uint32(1)
	if q.InTime() {
		c.InTime++
		c.InTimeProducts += uint64(q.Size)
		missed = 0
	} else if q.Outcome == wire.Overloaded && q.Took-q.Sent <= promptly(q.Deadline)+t.refusalDelay(q.Due) {
		c.Shed++
	}
	t.MaxLag = max(t.MaxLag, q.Sent)
	if q.Sent > promptly(q.Deadline) {
		c.Lagged++
	}
	if q.Answered() {
		c.Answered++
		c.ScoredProducts += uint64(q.Size - q.Unscored)
	}
	t.Buckets[bucket].Add(c)
	t.countInQueue(q, t.leastScored(q))
	if int(q.Client) < len(t.senders) {
		t.bucketsOf(t.senders[q.Client].tenant)[bucket].Add(c)
	}

	row := t.Groups[bucket*len(t.groups):]
	count := func(column int) {
		row[column][0]++
		row[column][1] += missed
	}
	if flood != 0 {
		count(flood)
	} else {
		columns := append(make([]int, 0, 3), p.quartile(int(q.Size)), p.classes[q.Class])
		if int(q.Client) < len(t.zones) {
			columns = append(columns, t.zones[q.Client])
		}
		for _, column := range columns {
			count(column)
			if int(q.Client) < len(t.senders) {
				count(t.ownColumn(t.senders[q.Client].tenant, column))
			}
			if t.isBystander(q) {
				count(t.ownColumn(len(t.tenants), column))
			}
		}
	}
	if int(q.Client) < t.clients {
		count(quartiles + int(q.Client))
	}
	if q.Outcome == wire.Predicted {
		t.Slowest = max(t.Slowest, q.Took)
		t.Latency.record(q.Took)
		slot.latency().record(q.Took)
		noteAnswer(&t.LastAnswers[q.Model], LastAnswer{q.ScoredBy, q.Due})
	}
}

// promptly is how soon counts as at once, both for a refusal and for the generator's own sending.
func promptly(deadline time.Duration) time.Duration { return max(deadline/4, 5*time.Millisecond) }

// again judges the other attempt of the ID whose first row came just before.
func (t *Tally) again(q *record.Query) {
	if q.ID != t.previous.ID {
		t.offend(misfit, q)
		return
	}
	t.Totals.Resent++
	switch {
	case q.Outcome == record.Unanswered || q.Took-q.Sent > 2*q.Deadline:
		t.offend(Answered, q)
	case q.Outcome == wire.Invalid:
		t.offend(Accepted, q)
	default:
		t.respondedAgain(q)
	}
}

// respondedAgain judges whether the other attempt of an ID got a second response.
func (t *Tally) respondedAgain(q *record.Query) {
	switch first := &t.previous; {
	case !q.Responded() || !first.Responded():
	case holdsID(first, q.Sent) && holdsID(q, first.Sent):
		t.second(q)
	case remembers(first, q.Sent) && remembers(q, first.Sent):
		t.noteForgotten(q)
	}
}

// gone takes an attempt that was lost with its client's zone. It needs no outcome, but may get no second or wrong one.
func (t *Tally) gone(q *record.Query) {
	switch {
	case q.Flags&record.Again == 0:
		t.previous = *q
		t.Totals.LostWithZone++
	case q.ID != t.previous.ID:
		t.offend(misfit, q)
	default:
		t.respondedAgain(q)
	}
	if q.Flags&record.Wrong != 0 {
		t.offend(RightScores, q)
	}
}

// holdsID reports whether an attempt had yet to let go of its ID when another was sent: it was open, or within the window.
func holdsID(q *record.Query, sent time.Duration) bool { return sent <= max(q.Sent+IDWindow, q.Took) }

func (t *Tally) second(q *record.Query) {
	t.Totals.Duplicates++
	t.offend(OneResponse, q)
}

func (t *Tally) offend(clause Clause, q *record.Query) {
	fold(t.Offences, clause, Offence{1, *q, q.Due})
}

// follow notes what the row shows of its dispatcher.
func (t *Tally) follow(q *record.Query, resent bool) {
	if t.trail == nil || t.trailName != q.Dispatcher {
		t.trail, t.trailName = t.trailOf(q.Dispatcher), q.Dispatcher
	}
	sent, ended := q.Due+q.Sent, q.Due+q.Took
	switch trail := t.trail; {
	case resent && q.Outcome == wire.Duplicate: // the library may say so itself, if it knows
	case q.Flags&record.Local != 0 && q.Outcome != wire.DeadlineExceeded && q.Outcome != wire.Unavailable:
		t.offend(LocalOutcome, q)
	case q.Flags&record.Local != 0:
		cohort := Cohort{int(sent / t.step), min(int(q.Client), busyClients), q.Deadline, q.Outcome == wire.Unavailable && !resent, t.callers.JustBack(q, reconnect)}
		due := q.Due
		if q.Flags&record.Again != 0 {
			due = sent
		}
		fold(trail.Local, cohort, Endings{1, due, sent, ended})
	case !q.Responded(), t.stock && q.Outcome != wire.Predicted:
	case trail.latest != nil && trail.latestVersion == q.Version:
		trail.latest.Add(&Use{ended, sent})
	default:
		trail.latest, trail.latestVersion = fold(trail.Versions, q.Version, Use{ended, sent}), q.Version
	}
}

func (t *Tally) trailOf(dispatcher string) *Trail {
	trail := t.Trails[dispatcher]
	if trail == nil {
		trail = &Trail{Versions: map[uint32]*Use{}, Local: map[Cohort]*Endings{}}
		t.Trails[dispatcher] = trail
	}
	return trail
}

// shape returns the lengths of the lists that the run decides.
func (t *Tally) shape() [6]int {
	return [...]int{len(t.Buckets), len(t.Tenants), len(t.Groups), len(t.Slots), len(t.Queues), len(t.LastAnswers)}
}

// Merge adds another generator's tally of the same run.
func (t *Tally) Merge(o *Tally) error {
	if o.shape() != t.shape() || o.Latency.Histogram == nil {
		return errors.New("the tally is of another run")
	}
	t.settle(nil)
	t.Undecided = o.Undecided
	t.settle(nil)
	t.Totals.add(&o.Totals)
	t.Traffic.merge(o.Traffic)
	t.Latency.Merge(o.Latency.Histogram)
	t.Slowest, t.MaxLag = max(t.Slowest, o.Slowest), max(t.MaxLag, o.MaxLag)
	for i := range o.Buckets {
		t.Buckets[i].Add(&o.Buckets[i])
	}
	for i := range o.Tenants {
		t.Tenants[i].Add(&o.Tenants[i])
	}
	for i := range o.Queues {
		t.Queues[i].add(&o.Queues[i])
	}
	for model, answers := range o.LastAnswers {
		for _, a := range answers {
			noteAnswer(&t.LastAnswers[model], a)
		}
	}
	for key, offence := range o.Forgotten {
		fold(t.Forgotten, key, *offence)
	}
	for i, g := range o.Groups {
		t.Groups[i][0] += g[0]
		t.Groups[i][1] += g[1]
	}
	for i, slot := range o.Slots {
		t.Slots[i].Add(&slot)
	}
	for clause, offence := range o.Offences {
		fold(t.Offences, clause, *offence)
	}
	for name, theirs := range o.Trails {
		ours := t.trailOf(name)
		for version, use := range theirs.Versions {
			fold(ours.Versions, version, *use)
		}
		for cohort, endings := range theirs.Local {
			fold(ours.Local, cohort, *endings)
		}
	}
	return nil
}
