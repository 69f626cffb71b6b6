package pipeline

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/route"
)

var (
	causeNoTime       = []byte("no time was left for it")
	causeNoResult     = []byte("its scores did not come in time")
	causeOtherVersion = []byte("its inputs were chosen for another version than the one that scored them")
	causeNoMachine    = []byte(route.ErrNotServing.Error())
)

// run is one query, and its ingress.ConnCall. It has at most one call open. Runs and their buffers are reused.
type run struct {
	runner    *Runner
	request   ingress.Request
	giveUp    node.Timer // runs overdue
	noteEnded func()     // is firstEnded
	progress

	// results has what is kept of each stage that has been scored. A fallback's takes the place of its stage's.
	results [config.MaxStages]result
	ranked  wire.Ranked
	body    []byte // of the reply
}

// progress is the part of a run that starts afresh with each query.
type progress struct {
	*config.Pipeline
	plan *plan
	// asked is the query as it came, with Due on this dispatcher's clock. Its rows are those of kept, or are only lent.
	asked     wire.Query
	kept      wire.Kept
	keptBytes int64
	from      Origin
	window    *window // that counts it, if any
	// slow is the largest share of its time that a later call has taken.
	slow float64
	// listed is the number of products, which is known before any call.
	listed int

	// The call that is open.
	stage      int
	isFallback bool
	given      int         // the products that it has been given
	counted    int         // its wire.Rows.Count, which for a query that goes whole is only a measure of its work
	format     wire.Format // of its rows
	goesWhole  bool        // so no cell can cut it short
	// named is the output that ranks the products, or is empty if only the answer can show that. others are the outputs that a
	// pipeline's caller gets too.
	named  string
	others []string
	// packedFor is the version whose inputs it has, or is empty if any version can take it.
	packedFor string
	// unfit, if set, says why no version can take the first call. The cell then refuses that.
	unfit error

	// first is the first stage's call, in this dispatcher's cell, until its reply has been taken.
	first      ingress.ConnCall
	firstQuery wire.Query
	firstDone  bool
	beganLate  bool          // the later stages have under half of their time, so their refusal is no sign of load
	handle     uint64        // of a later call, or 0
	sent       time.Duration // when that was

	refused bool // by the host, so nothing may be called for it
	// outcome and model are the query's, or while the fallback is called, its stage's.
	outcome wire.Outcome
	model   wire.Model // as in wire.Reply
	rows    int        // of a prediction
}

// openFirst opens the first stage's call.
func (q *run) openFirst(now time.Duration) (shed []byte, err error) {
	if err := q.readList(); err != nil {
		return nil, err
	}
	call := &q.firstQuery
	*call, q.given = q.asked, q.listed
	call.Top, call.IsStage = 0, q.plan != plain
	switch {
	case q.plan == plain:
	case call.KeptBack != wire.NoShortage: // it has no rows, and is only to be refused
		call.ModelVersion, call.Deadline = wire.Target(q.calledModel(), ""), q.stageTime()
	default:
		if err := q.describeFirst(call); err != nil {
			return nil, err
		}
	}
	q.counted, q.format = call.Rows.Count, call.Rows.Format
	q.first, shed, err = q.from.Cell.Open(now, call.Due, call)
	if err == nil {
		q.first.Request().Enclose(q.first, q.noteEnded)
	}
	return shed, err
}

// describeFirst turns a pipeline's query into its first call.
func (q *run) describeFirst(call *wire.Query) error {
	packed, err := q.pack()
	if isUnfit(err) {
		q.unfit = err
	}
	if errors.Is(err, route.ErrNotServing) || q.unfit != nil { // the cell refuses it, and the fallback may then answer
		packed, call.Unpacked = route.Query{ModelVersion: wire.Target(q.calledModel(), "")}, true
	} else if err != nil {
		return fmt.Errorf("%s: %w", q.calledStep(), err)
	}
	call.Rows, call.ModelVersion, call.Least = packed.Rows, packed.ModelVersion, q.least(packed.Rows.Count)
	call.Deadline, call.Back = q.firstTime()
	call.Grace = q.firstGrace()
	return nil
}

func (q *run) Request() *ingress.Request { return &q.request }

func (q *run) Start(now time.Duration) {
	if q.first != nil && !q.firstDone { // a call that was deferred may have ended since
		q.first.Start(now)
	}
	q.collectFirst(now)
}

func (q *run) Defer(now time.Duration) {
	q.first.Defer(now)
	q.collectFirst(now)
}

func (q *run) Refuse(now time.Duration) {
	q.refused = true
	q.first.Refuse(now)
	q.collectFirst(now)
}

func (q *run) Cancel(now time.Duration, why ingress.Failure) {
	if q.first != nil {
		q.first.Cancel(now, why)
		q.releaseFirst(now, func(*wire.Reply) {})
	}
	q.stop(why.Outcome(), wire.Model{}, why.Text())
}

// firstEnded runs in the midst of the cell's work.
func (q *run) firstEnded() {
	r := q.runner
	q.firstDone, r.ended = true, append(r.ended, q)
	if len(r.ended) == 1 {
		r.collect.Set(r.env.Now())
	}
}

// collectFirst takes the first call's reply, if that has ended.
func (q *run) collectFirst(now time.Duration) {
	if q.first != nil && q.firstDone {
		q.releaseFirst(now, func(reply *wire.Reply) { q.take(now, reply) })
	}
}

// releaseFirst lends the first call's reply to use, and lets go of the call.
func (q *run) releaseFirst(now time.Duration, use func(*wire.Reply)) {
	r, call := q.runner, q.first
	q.first, q.firstQuery, r.reply = nil, wire.Query{}, wire.Reply{}
	call.Ready(now)
	if pieces := call.Reply(now, &r.reply); len(pieces) > 0 {
		r.body = append(r.body[:0], r.reply.Body...)
		for _, piece := range pieces {
			r.body = append(r.body, piece.Bytes()...)
		}
		r.reply.Body = r.body
	}
	use(&r.reply)
	r.reply, r.body = wire.Reply{}, reusable(r.body)
	call.Release()
}

// take acts on the reply to the open call.
func (q *run) take(now time.Duration, reply *wire.Reply) {
	switch by := reply.Model.Version; {
	case q.unfit != nil && !q.isFallback && !q.refused:
		q.recover(now, &wire.Reply{Outcome: wire.ModelError, Body: []byte(q.unfit.Error())})
	case reply.Outcome != wire.Predicted:
		q.recover(now, reply)
	case q.packedFor != "" && by != q.packedFor && by != wire.UnknownVersion: // as only a model with no listed version allows
		q.recover(now, &wire.Reply{Outcome: wire.Overloaded, Body: causeOtherVersion})
	default:
		q.takeScores(now, reply)
	}
}

// takeScores acts on the open call's prediction.
func (q *run) takeScores(now time.Duration, reply *wire.Reply) {
	if q.stage > 0 {
		q.slow = max(q.slow, float64(now-q.sent)/float64(q.stageTime()))
	}
	all, err := q.readScores(reply)
	switch answers := q.isFallback || q.stage == len(q.Stages)-1; {
	case err != nil && q.plan == plain && errors.As(err, new(choiceError)): // which is the caller's
		q.fail(now, &wire.Reply{Outcome: wire.Invalid, Model: reply.Model, Body: []byte(err.Error())})
	case err != nil:
		q.recover(now, q.runner.noteUnusable(reply.Model, err))
	case answers:
		q.keepBest(reply, &all, q.answerRows())
		q.answer(now, q.stage)
	default:
		q.keepBest(reply, &all, q.Stages[q.stage+1].Best)
		q.beganLate = q.beganLate || (q.stage == 0 && q.end()-now < (q.asked.Deadline-q.stageTime())/2)
		q.stage++
		q.call(now, q.due())
	}
}

// call has a later stage, or the fallback, score so many of the best products so far.
func (q *run) call(now time.Duration, products int) {
	q.given = products
	call, err := q.pack()
	call.Deadline, call.Back = q.laterTime(now)
	switch {
	case errors.Is(err, route.ErrNotServing):
		q.recover(now, &wire.Reply{Outcome: wire.Overloaded, Body: causeNoMachine})
	case err != nil && q.isFallback: // nothing is wrong with a query that only the fallback can't take
		q.fail(now, &wire.Reply{Outcome: q.outcome, Model: q.model, Body: []byte("it can't stand in for the stage: " + err.Error())})
	case isUnfit(err):
		q.recover(now, &wire.Reply{Outcome: wire.ModelError, Body: []byte(err.Error())})
	case err != nil:
		q.fail(now, &wire.Reply{Outcome: wire.Invalid, Body: []byte(err.Error())})
	case call.Back.Margin >= call.Deadline:
		q.recover(now, &wire.Reply{Outcome: wire.DeadlineExceeded, Body: causeNoTime})
	default:
		if !q.goesWhole {
			call.Least = q.least(call.Rows.Count)
		}
		call.Key, call.Due, call.Reserved, call.Sender, call.Trace = q.asked.Key, now, true, q.from.Party.Sender(), q.asked.Trace
		q.counted, q.format, q.sent = call.Rows.Count, call.Rows.Format, now
		q.giveUp.Set(q.waitsUntil())
		q.runner.send(q, &call)
	}
}

// least returns the fewest that the open call may score of so many products, or 0 for all. K never shrinks below what the answer needs.
func (q *run) least(products int) int {
	if q.stage == 0 { // only the caller can allow a short list
		return wire.Least(float64(q.asked.Least)/float64(max(1, q.asked.Rows.Count)), products)
	}
	if least := q.Stages[q.stage].Least; least > 0 {
		return min(max(least, q.top()), products)
	}
	return 0
}

// recover goes on after a call that has no scores.
func (q *run) recover(now time.Duration, reply *wire.Reply) {
	fewest := 0
	if q.stage > 0 && q.goesWhole && reply.Outcome == wire.Overloaded {
		fewest = q.least(q.given)
	}
	switch earlier := q.standIn(); {
	case q.refused || reply.Outcome == wire.Invalid:
		q.fail(now, reply)
	case 0 < fewest && fewest < q.given:
		q.call(now, fewest)
	case earlier >= 0:
		q.ranked.FellBack, q.ranked.Stages = true, q.ranked.Stages[:earlier+1]
		q.answer(now, earlier)
	case q.Fallback == "" || q.Fallback == q.calledModel():
		q.fail(now, reply)
	default:
		q.ranked.FellBack, q.isFallback, q.outcome, q.model = true, true, reply.Outcome, reply.Model
		q.call(now, q.due())
	}
}

// due returns how many products the open stage should score.
func (q *run) due() int {
	if q.stage == 0 {
		return q.listed
	}
	return len(q.results[q.stage-1].positions)
}

// standIn returns the earlier stage whose scores answer if the open call has none, or -1.
func (q *run) standIn() int {
	return slices.IndexFunc(q.Stages[:q.stage], func(s config.Stage) bool { return s.Model == q.Fallback })
}

// overdue gives up on a later call.
func (q *run) overdue() {
	q.stopWaiting()
	q.recover(q.runner.env.Now(), &wire.Reply{Outcome: wire.DeadlineExceeded, Body: causeNoResult})
}

func (q *run) stopWaiting() {
	if q.handle != 0 {
		delete(q.runner.sent, q.handle)
		q.giveUp.Set(node.Never)
		q.handle = 0
	}
}

func (q *run) calledModel() string {
	if q.isFallback {
		return q.Fallback
	}
	return q.Stages[q.stage].Model
}

// calledStep names the open call, for a caller.
func (q *run) calledStep() string {
	if q.isFallback {
		return fmt.Sprintf("the fallback (%s)", q.Fallback)
	}
	return fmt.Sprintf("stage %d (%s)", q.stage+1, q.calledModel())
}

// top is the most products that the answer may have, or 0 for any number.
func (q *run) top() int { return cmp.Or(q.asked.Top, q.TopK) }

// fail ends the query as its open call has ended.
func (q *run) fail(now time.Duration, reply *wire.Reply) {
	cause, outcome := reply.Body, reply.Outcome
	if q.plan != plain && !q.refused {
		cause = slices.Concat([]byte(q.calledStep()), []byte(": "), cause)
	}
	if q.window != nil && q.stage > 0 && outcome == wire.Overloaded && !q.beganLate {
		q.window.refused(now)
	}
	if outcome == wire.Unavailable { // as ingress.Query.End has it
		outcome = wire.Overloaded
	}
	q.stop(outcome, reply.Model, cause)
	q.request.End(now, outcome)
}

// answer ends the query with the scores of a stage.
func (q *run) answer(now time.Duration, stage int) {
	if q.window != nil {
		q.window.answered(q.slow)
	}
	q.stop(wire.Predicted, q.ranked.Stages[stage].Model, nil)
	q.encode(&q.results[stage])
	if !q.keepAnswer() {
		q.stop(wire.Overloaded, wire.Model{}, causeNoRoomForAnswer)
	}
	q.request.End(now, q.outcome)
}

func (q *run) stop(outcome wire.Outcome, model wire.Model, cause []byte) {
	q.stopWaiting()
	q.letGo()
	q.outcome, q.model, q.body = outcome, model, append(q.body[:0], cause...)
}

// Ready returns the shorter of the time that a prediction has taken, and the time that it has left.
func (q *run) Ready(now time.Duration) (spare time.Duration) {
	if q.outcome != wire.Predicted {
		return 0
	}
	return min(q.end()-now, now-q.asked.Due)
}

func (q *run) Expect() { prefetch.Slice(q.body) }

func (q *run) Reply(now time.Duration, r *wire.Reply) []payload.Ref {
	r.Outcome, r.Model, r.Body = q.outcome, q.model, q.body
	if q.outcome == wire.Predicted {
		r.Scored, r.Ranked = q.rows, q.ranked.Clone()
	}
	if q.plan != plain {
		q.count(now)
	}
	return nil
}

func (q *run) Release() {
	q.letGo()
	q.progress, q.body = progress{}, reusable(q.body)
	for i := range q.results {
		q.results[i].outputs = nil
	}
	q.runner.open--
	q.runner.spare = append(q.runner.spare, q)
}

// reusable returns a buffer emptied, or nil for one that only a rare query needs.
func reusable(buffer []byte) []byte {
	const largestKept = 64 << 10
	if cap(buffer) > largestKept {
		return nil
	}
	return buffer[:0]
}
