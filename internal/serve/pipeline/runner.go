package pipeline

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/pipe"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/share"
)

// maxKeptBytes bounds the rows that are kept for later stages. Past it, new queries are refused.
const maxKeptBytes = 256 << 20

var causeNoMemory = []byte("this dispatcher holds as many rows for later stages as it can")

// Host is the dispatcher that a Runner is part of.
type Host struct {
	Addr, Zone string
	// Accept takes a connection that came through no socket.
	Accept func(node.Conn) node.Handler
	Stage  *ingress.Stage
}

// Origin is where a query has come from.
type Origin struct {
	// Cell is the dispatcher as the query's connection sees it.
	Cell ingress.Cell
	// Party is whose query it is, and Share that party's part of the memory.
	Party *share.Party
	Share float64
	// Back is the way back over the connection. The query's own is the rest of the way.
	Back wire.WayBack
}

// Runner runs the pipelines of one dispatcher. All its methods run on its Env.
type Runner struct {
	env  node.Env
	host Host

	plans  []*plan
	named  map[uint64]*plan // the same, by target
	router *route.Router    // nil until the cluster has a pipeline
	served route.Served
	// versions gives the wire.Target of the version that a shopper has.
	versions *config.Table[uint64]
	windows  map[lane]*window

	open  int
	spare []*run
	// sent has the runs that wait for the router, by the handle of their call.
	sent       map[uint64]*run
	lastHandle uint64
	// ended has the runs whose call in this cell may have ended. collect takes their replies.
	ended   []*run
	collect node.Timer

	// faults has each version's Unusable and Misfit, since the last summary.
	faults map[catalog.ModelID]*config.VersionUsage

	keptBytes int64
	keptBy    map[*share.Party]int64

	// These are scratch.
	collected           []*run
	selector            tensor.Selector
	reply               wire.Reply
	body, ids, features []byte
}

// plan is a pipeline, and its counts since the last summary.
type plan struct {
	*config.Pipeline
	targets []uint64 // of its stages' models
	counts
}

// plain is what a query runs that names a model, and asks for its best products.
var plain = &plan{Pipeline: &config.Pipeline{Stages: []config.Stage{{Share: 1}}}}

// New returns a runner that knows no pipeline.
func New(env node.Env, host Host) *Runner {
	r := &Runner{env: env, host: host, sent: map[uint64]*run{}, keptBy: map[*share.Party]int64{}, windows: map[lane]*window{}}
	r.faults = map[catalog.ModelID]*config.VersionUsage{}
	r.collect = env.NewTimer(r.collectEnded)
	return r
}

// Use takes each version of the configuration. A query that is open keeps the definition that it began with.
func (r *Runner) Use(snapshot *config.Snapshot) {
	old := r.named
	r.plans, r.named = nil, make(map[uint64]*plan, len(snapshot.Pipelines))
	for i := range snapshot.Pipelines {
		definition := &snapshot.Pipelines[i]
		p := old[definition.Target()]
		if p == nil {
			p = new(plan)
		}
		p.Pipeline, p.targets = definition, nil
		for _, stage := range p.Stages {
			p.targets = append(p.targets, wire.Target(stage.Model, ""))
		}
		r.plans, r.named[p.Target()] = append(r.plans, p), p
	}
	if len(r.plans) == 0 {
		return
	}
	r.useVersions(&config.Routes{Models: snapshot.Models})
	if r.router == nil {
		env := pipe.New(r.env, r.host.Addr, r.host.Accept)
		r.env.EachTurn(r.host.Stage.WriteReplies) // for the queries that end as the pipe delivers, which is after the cell's turn
		r.router = route.New(env, route.Options{Seeds: []string{r.host.Addr}, Zone: r.host.Zone, Done: r.replied})
	}
}

// Takes reports whether a query is the runner's to open.
func (r *Runner) Takes(in *wire.Query) bool {
	return in.Top != 0 || (len(r.plans) > 0 && r.named[in.ModelVersion] != nil)
}

// Running is the number of queries that are open.
func (r *Runner) Running() int { return r.open }

// Open is as in ingress.Cell. The cell judges the first call as it would any query, and its verdict holds for the whole.
func (r *Runner) Open(now, due time.Duration, in *wire.Query, from Origin) (_ ingress.ConnCall, shed []byte, err error) {
	if err := in.Check(); err != nil {
		return nil, nil, err
	}
	q := r.newRun(in, due, from)
	shed, err = q.openFirst(now)
	if err != nil {
		q.Release()
		return nil, nil, err
	}
	switch {
	case shed != nil || q.plan == plain:
	case !q.enterWindow(now):
		shed, q.firstQuery.Futile = causeLaterStage, true
	case !q.keep(&in.Rows):
		shed = causeNoMemory
	}
	return q, shed, nil
}

func (r *Runner) newRun(in *wire.Query, due time.Duration, from Origin) (q *run) {
	if n := len(r.spare); n > 0 {
		q, r.spare = r.spare[n-1], r.spare[:n-1]
	} else {
		q = &run{runner: r}
		q.giveUp, q.noteEnded = r.env.NewTimer(q.overdue), q.firstEnded
	}
	r.open++
	q.progress = progress{plan: plain, asked: *in, from: from}
	if p := r.named[in.ModelVersion]; p != nil {
		q.plan = p
	}
	q.Pipeline, q.asked.Due, q.ranked = q.plan.Pipeline, due, wire.Ranked{Stages: q.ranked.Stages[:0]}
	return q
}

// keep makes the query's rows last until it has ended, and reports whether there is room for that.
func (q *run) keep(rows *wire.Rows) bool {
	r, party := q.runner, q.from.Party
	if !share.Fits(r.keptBy[party], r.keptBytes, memory.Bound[int64](maxKeptBytes), q.from.Share) {
		return false
	}
	q.kept = rows.Keep()
	q.asked.Rows, q.keptBytes = q.kept.Rows, int64(q.kept.Footprint())
	r.keptBytes += q.keptBytes
	r.keptBy[party] += q.keptBytes
	return true
}

// letGo gives up the query's rows, and its place in a window. It does nothing the second time.
func (q *run) letGo() {
	if q.window != nil {
		q.window.leave()
		q.window = nil
	}
	if r, party := q.runner, q.from.Party; q.keptBytes > 0 {
		r.keptBytes -= q.keptBytes
		r.keptBy[party] -= q.keptBytes
		if r.keptBy[party] == 0 {
			delete(r.keptBy, party)
		}
	}
	q.kept.Release()
	q.asked.Rows, q.keptBytes = q.asked.Rows.Outline(), 0
}

func (r *Runner) collectEnded() {
	ended := r.ended
	r.ended = r.collected[:0]
	for _, q := range ended {
		q.collectFirst(r.env.Now())
	}
	r.collected = ended
}

// send has some cell score a call.
func (r *Runner) send(q *run, call *route.Query) {
	r.lastHandle = r.lastHandle%route.MaxHandle + 1
	call.Handle, q.handle, r.sent[r.lastHandle] = r.lastHandle, r.lastHandle, q
	r.router.Send(call)
}

func (r *Runner) replied(result *route.Result) {
	if q := r.sent[result.Handle]; q != nil { // or else it has been given up
		q.stopWaiting()
		q.take(r.env.Now(), &result.Reply)
	}
}
