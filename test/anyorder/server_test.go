package anyorder

import (
	"errors"
	"math/rand/v2"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/lab/twotower"
)

// server is a model server that can be made slow, or to fail in any way that a worker can report. It implements worker.Loader.
type server struct {
	env   node.Env
	draw  *rand.Rand
	kind  catalog.Type
	model wire.Model

	slowdown  float64
	failsWith wire.BatchEnd
	failOneIn int // 0 for never
}

// Shoppers whose numbers are multiples of this have queries that every server rejects.
const badShoppers = 101

var errUpset = errors.New("the server is upset")

func (s *server) Model() wire.Model     { return s.model }
func (s *server) Slots() int            { return s.kind.Slots }
func (*server) Check(*worker.Job) error { return nil }

func (s *server) after(wait time.Duration, fn func()) { s.env.NewTimer(fn).Set(s.env.Now() + wait) }

func (s *server) isFailing() bool { return s.failOneIn > 0 && oneIn(s.draw, s.failOneIn) }

func (s *server) Start(j *worker.Job) {
	var err error
	for i := range j.Parts {
		if p := &j.Parts[i]; p.Shopper > 0 && p.Shopper%badShoppers == 0 && s.model.Real {
			err = worker.ErrRejected
		}
	}
	if s.isFailing() {
		err = &worker.Failure{End: s.failsWith, HungUp: oneIn(s.draw, 4), Reshaped: oneIn(s.draw, 4), Cause: errUpset}
	}
	for i := 0; err == nil && i < len(j.Parts); i++ {
		j.Scores = appendScores(j.Scores, j.Model, &j.Parts[i])
	}
	takes := s.kind.Curve.Time(min(j.Products, s.kind.Curve.Max()))
	s.after(time.Duration(s.slowdown*float64(takes)), func() { j.Finish(s.env.Now(), err) })
}

// appendScores answers a model's own tensors with the first of them.
func appendScores(scores []byte, m wire.Model, rows *wire.Rows) []byte {
	if !rows.Format.IsColumnar() {
		return twotower.AppendAs(m, scores, rows)
	}
	if len(rows.Columns) == 0 {
		return append(scores, wire.NewTable(nil)...)
	}
	return append(scores, wire.NewTable(nil).Add(rows.Columns[0])...)
}

func (s *server) Load(v wire.Wanted, done func(wire.Model, error)) {
	s.after(pick(s.draw, time.Millisecond, 300*time.Millisecond, 2*time.Second), func() {
		if s.isFailing() {
			done(wire.Model{}, pick(s.draw, errUpset, worker.ErrCrashedServer, worker.ErrAbsent))
		} else {
			done(wire.Model{Name: v.Name, Version: v.Version, Real: s.model.Real}, nil)
		}
	})
}

func (s *server) Unload(_ wire.Model, done func()) {
	s.after(pick(s.draw, time.Millisecond, 500*time.Millisecond), done)
}
