package pipeline

import (
	"maps"
	"math/bits"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// A refusal by a later stage comes too late for its caller to do anything else, and wastes the stages before it. So while a later stage
// keeps refusing, a window bounds the queries that are under way, and the others are refused as they arrive.
//
//	a later stage refuses a query   size − 1
//	it answers one                  size + gain × max(0, max(nearFull × full, leastFull) − slow)
//
// slow is the mean share of their time that its calls take, and full is what that was when it refused. So the window grows until the
// stage's queue is nearly as long as it was then. For example, with a full of 0.85 and a slow of 0.5, it grows by 12% in the time of one query.
//
// A stage whose calls take as long at any load shows no room in that way. So a window that has shrunk to under half of the queries
// that used to be under way, as when machines are lost, also probes: for each probeEvery with no late refusal it grows by a step,
// which starts at 1 and doubles. After an outage it is thus back at 250 within 4 s.
//
// Only a late refusal shows that the window is still needed, so it is lifted as often as that can be afforded. Each answer earns
// tolerated of a late refusal. Lifting it would cost about 1 + twice as many as it refuses while one query is under way. So in a flood it
// is seldom lifted, and it is at once when the flood ends. It closes in again at the next refusal.
//
// The first time, it closes in once the refusals beyond the tolerated ones add up to an eighth of the queries under way. It is
// forgotten when nothing has been refused for idleFor. A late or failed call changes nothing.
//
// journal/pipelines.md has the measurements.
const (
	tolerated                 = 0.002
	nearFull, leastFull, gain = 0.87, 0.5, 0.5
	// fewestRefusals keeps a burst from starting a window where few queries are under way.
	fewestRefusals = 4
	// fewestAveraged is the least number of queries that a mean is of. Fewer took chance for room, and doubled a small pool's late refusals.
	fewestAveraged = 32
	idleFor        = time.Second
	probeEvery     = time.Second / 2
)

var causeLaterStage = []byte("the machines of a later stage are busy")

// lane names the queries that share a window. So one tenant, one canary or one deadline that is refused holds back no other.
type lane struct {
	pipeline uint64
	tenant   uint32
	versions [config.MaxStages - 1]uint64 // of the later stages
	deadline int                          // its number of bits
}

type window struct {
	open int     // the queries under way
	size float64 // 0 stands for no bound
	// excess counts the late refusals beyond those tolerated, and earned those that the answers have earned since it closed in.
	excess, earned float64
	lifted         bool
	// slow is the mean share of their time that the last calls have taken, and passed the share of the last queries that it let in.
	slow, passed float64
	// full is the highest that slow has been at a refusal, since it closed in.
	full float64
	// refusedAt is when it or a later stage last refused a query.
	refusedAt time.Duration
	// usual is the mean of open while there was no bound. It grows by step at probeAt, unless a later stage refuses a query first.
	usual, step float64
	probeAt     time.Duration
}

// enterWindow reports whether the query may begin. It needs no window if no later stage's refusal can reach its caller.
func (q *run) enterWindow(now time.Duration) bool {
	if len(q.Stages) == 1 || q.Fallback == q.Stages[0].Model {
		return true
	}
	r, l := q.runner, lane{pipeline: q.asked.ModelVersion, deadline: bits.Len64(uint64(q.asked.Deadline))}
	if tenant := q.from.Party.Tenant; tenant != nil {
		l.tenant = tenant.Sender()
	}
	for i, target := range q.plan.targets[1:] {
		l.versions[i], _, _ = r.versions.Find(target, q.asked.Rows.Shopper)
	}
	w := r.windows[l]
	if w == nil {
		w = new(window)
		r.windows[l] = w
	}
	if w.enter(now) {
		q.window = w
	}
	return q.window != nil
}

// useVersions follows a new configuration. It forgets the windows that are idle, since their lanes may be gone.
func (r *Runner) useVersions(routes *config.Routes) {
	r.versions = config.NewTable(routes, func(m *config.Model, v *config.ModelVersion) uint64 { return wire.Target(m.Name, v.Version) })
	maps.DeleteFunc(r.windows, func(_ lane, w *window) bool { return w.open == 0 && r.env.Now()-w.refusedAt > idleFor })
}

// enter reports whether another query may be under way, and if so, counts it until leave.
func (w *window) enter(now time.Duration) bool {
	if now-w.refusedAt > idleFor {
		w.size, w.excess, w.lifted = 0, 0, false
	}
	if w.size > 0 && w.earned >= 1+2*w.size*(1/w.passed-1) {
		w.size, w.lifted = 0, true
	}
	if w.size > 0 && float64(w.open) >= w.size && now >= w.probeAt {
		w.size, w.step, w.probeAt = w.size+w.step, 2*w.step, now+probeEvery
	}
	if w.size > 0 && float64(w.open) >= w.size {
		w.refusedAt = now
		w.average(&w.passed, 0)
		return false
	}
	w.average(&w.passed, 1)
	w.open++
	if w.size == 0 {
		w.average(&w.usual, float64(w.open))
	}
	return true
}

func (w *window) leave() { w.open-- }

func (w *window) average(mean *float64, next float64) {
	*mean += (next - *mean) / float64(max(w.open, fewestAveraged))
}

// refused notes that a later stage has refused a query, which has yet to leave.
func (w *window) refused(now time.Duration) {
	w.excess, w.refusedAt, w.full = w.excess+1, now, max(w.full, w.slow)
	if w.size > 0 {
		w.size, w.earned = max(1, min(w.size, float64(w.open))-1), max(0, w.earned-1)
	} else if w.lifted || w.excess >= max(fewestRefusals, float64(w.open)/8) {
		w.size, w.earned, w.full = float64(w.open), 0, w.slow
	}
	w.step, w.probeAt = 0, now+probeEvery
	if w.size < w.usual/2 {
		w.step = 1
	}
}

// answered notes an answer, whose slowest later call took that share of its time.
func (w *window) answered(slow float64) {
	w.excess, w.earned = max(0, w.excess-tolerated), w.earned+tolerated
	w.average(&w.slow, slow)
	if w.size > 0 {
		w.size += gain * max(0, max(nearFull*w.full, leastFull)-w.slow)
	}
}
