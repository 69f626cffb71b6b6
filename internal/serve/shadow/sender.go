package shadow

import (
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/pipe"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/route"
)

// KindCopies is empty, and is the first frame on a connection that brings copies.
const KindCopies byte = 92

// maxKeptBytes bounds what a dispatcher holds for the copies that it sends, and for those that each other dispatcher sends it.
const maxKeptBytes = 16 << 20

// A mirror sends a part of the copies that are due, which is its pace. That is halved at each review which finds the host short of room, and is cut
// by the share that cells have refused. Otherwise it grows by paceGain, so it takes about 5 s from the least to the whole.
const leastPace, paceGain = 1.0 / 1024, 1.15

// In the same way, a cell takes twice as many copies as in the last review, or half as many. A busy one still takes a few, and a busy sender sends a
// few, so that there is always something to compare.
const fewestAllowed, firstAllowed = 2, 32

// Host is the dispatcher that a Sender is part of.
type Host struct {
	Addr, Zone string
	// Accept takes a connection that came through no socket.
	Accept func(node.Conn) node.Handler
	Stage  *ingress.Stage
}

// Sender sends one dispatcher's copies. All its methods run on its Env. Until some model has a shadow version, it uses nothing of that.
type Sender struct {
	env  node.Env
	host Host

	mirrors map[string]*Mirror // by model
	router  *route.Router      // nil while there are none
	served  route.Served
	pipe    node.Env

	// answered has the queries whose copies leave in the next turn, and sent those that wait for the shadow version, by handle.
	answered   []*watched
	sendLater  node.Timer
	sent       map[uint64]*watched
	lastHandle uint64
	keptBytes  int64
	comparer   comparer

	// So many copies have arrived for this dispatcher's cell since the last review, and it may take so many.
	arrived, allowed int
}

// New returns a sender that knows no shadow version.
func New(env node.Env, host Host) *Sender { return &Sender{env: env, host: host} }

// Use takes each version of the configuration.
func (s *Sender) Use(snapshot *config.Snapshot) {
	old := s.mirrors
	s.mirrors = nil
	for i := range snapshot.Models {
		model := &snapshot.Models[i]
		v := model.Shadow()
		if v == nil {
			continue
		}
		m := old[model.Name]
		if m == nil || m.version.Version != v.Version {
			m = &Mirror{sender: s, model: model.Name, pace: 1.0 / 16}
		}
		if s.mirrors == nil {
			s.mirrors = map[string]*Mirror{}
		}
		m.version, s.mirrors[model.Name] = v, m
	}
	switch {
	case len(s.mirrors) > 0 && s.router == nil:
		s.connect()
	case len(s.mirrors) == 0 && s.router != nil:
		s.router.Close()
		s.router, s.served = nil, route.Served{}
	}
}

func (s *Sender) connect() {
	if s.pipe == nil {
		s.pipe, s.sendLater, s.sent = pipe.New(s.env, s.host.Addr, s.host.Accept), s.env.NewTimer(s.sendAnswered), map[uint64]*watched{}
		s.env.EachTurn(s.host.Stage.WriteReplies) // for the copies that end as the pipe delivers, which is after the cell's turn
	}
	s.router = route.New(route.Announcing(s.pipe, KindCopies), route.Options{Seeds: []string{s.host.Addr}, Zone: s.host.Zone, Done: s.replied})
}

// Of returns a model's mirror, or nil if it has no shadow version.
func (s *Sender) Of(model string) *Mirror { return s.mirrors[model] }

// fits reports whether more copies may be held beside so many bytes of them.
func fits(bytes int64) bool { return bytes < memory.Bound[int64](maxKeptBytes) }

// Admits reports whether this dispatcher's cell may take a copy, on a connection for which it holds so many bytes.
func (s *Sender) Admits(heldBytes int64) bool {
	s.arrived++
	return fits(heldBytes) && s.arrived <= s.allowed
}

// Review sets each mirror's pace, ten times a second. hadRoom says that the host has had CPU to spare since the last call, and has lost no query.
func (s *Sender) Review(hadRoom bool) {
	taken := min(s.arrived, s.allowed)
	s.arrived, s.allowed = 0, max(fewestAllowed, taken/2)
	if hadRoom {
		s.allowed = max(firstAllowed, 2*taken)
	}
	for _, m := range s.mirrors {
		switch {
		case !hadRoom:
			m.pace /= 2
		case m.refused > 0:
			m.pace *= max(0.5, float64(m.taken)/float64(m.taken+m.refused))
		default:
			m.pace *= paceGain
		}
		m.pace, m.taken, m.refused = min(max(m.pace, leastPace), 1), 0, 0
	}
}

// sendSoon has a copy sent once the replies of this turn have been written.
func (s *Sender) sendSoon(w *watched) {
	s.answered = append(s.answered, w)
	if len(s.answered) == 1 {
		s.sendLater.Set(s.env.Now())
	}
}

func (s *Sender) sendAnswered() {
	now := s.env.Now()
	for _, w := range s.answered {
		w.send(now)
	}
	clear(s.answered)
	s.answered = s.answered[:0]
}

func (s *Sender) send(now time.Duration, w *watched, q *route.Query) {
	s.lastHandle = s.lastHandle%route.MaxHandle + 1
	q.Handle, q.Key, q.Due, q.Reserved, s.sent[s.lastHandle] = s.lastHandle, s.lastHandle, now, true, w
	s.router.Send(q)
}

func (s *Sender) replied(r *route.Result) {
	w := s.sent[r.Handle]
	delete(s.sent, r.Handle)
	w.finish(s.env.Now(), &r.Reply)
}
