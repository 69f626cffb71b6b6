package oipbackend

import (
	"context"
	"io"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/worker"
)

// reportFor is how long a machine whose server has gone stays in the pool, holding nothing. The leader hears in that time which
// version was to blame, and so doesn't try it on the next machine.
const reportFor = time.Second

// Sharing describes a shared machine.
type Sharing struct {
	// Type says by its Start and ModelURL where the versions run. It must pass CheckSharedServer.
	Type  *catalog.Type
	Names Names
	// Trial returns a model's trial batch, or why the machine can't serve that model.
	Trial func(*Model) (Trial, error)
	// Log gets the output of the servers that the machine starts.
	Log io.Writer
	// Failed is told if the machine can never serve, as when its server doesn't start.
	Failed func(error)
	Worker worker.Options
}

// Shared is a machine that holds the versions which the leader orders. It is in the pool only while it has a source for them, so a
// server that crashes costs what a lost machine does. It then comes back with the same order, less the version that was to blame.
// Its methods must be called on the node's goroutine.
type Shared struct {
	Sharing
	env     node.Env
	records map[catalog.ModelID]*record
	server  *process   // the latest that awaitSource has started, which alone uses this
	failing []*backend // of the last stay, if it ended because their server failed every call
	uncured int        // the stays that have ended for a broken server since a version last loaded

	endStay   context.CancelFunc // it ends the calls, and the servers, of the stay that runs or is awaited
	loader    *loader            // nil while the machine is out of the pool
	leaving   bool
	reclaimAt time.Duration // 0 until it is warned
	stopped   func()
}

// Share starts a shared machine.
func Share(env node.Env, o Sharing) *Shared {
	s := &Shared{Sharing: o, env: env, records: map[catalog.ModelID]*record{}}
	s.Worker.Type, s.Worker.MemoryGB = o.Type.Name, o.Type.MemoryGB
	s.join()
	return s
}

// Warm is as for a worker.Worker.
func (s *Shared) Warm() bool { return s.loader != nil && s.loader.worker.Warm() }

// Dispatcher names the dispatcher whose batches the machine takes, or is empty.
func (s *Shared) Dispatcher() string {
	if s.loader == nil {
		return ""
	}
	return s.loader.worker.Dispatcher()
}

// Warn says that the machine will be reclaimed after left.
func (s *Shared) Warn(left time.Duration) {
	s.reclaimAt = s.env.Now() + left
	if s.loader != nil {
		s.loader.worker.Warn(left)
	}
}

// Stop answers the batches already sent, ends the servers that the machine has started, and then calls done.
func (s *Shared) Stop(done func()) {
	s.stopped = done
	if s.loader == nil {
		s.endStay()
		done()
		return
	}
	s.leave()
}

// join begins a stay in the pool, once there is a source.
func (s *Shared) join() {
	stay, end := context.WithCancel(context.Background())
	s.endStay = end
	exited := func(cause error) {
		s.env.Post(func() {
			if stay.Err() == nil && s.loader != nil {
				s.loader.sourceLost(cause)
			}
		})
	}
	var found source
	var err error
	failing, benched := s.failing, s.uncured > 1
	s.failing = nil
	background(s.env, func() {
		if benched {
			_ = pause(stay, benchedFor) // awaitSource fails too if the stay has ended
		}
		found, err = s.awaitSource(stay, failing, exited)
	}, func() {
		switch {
		case s.stopped != nil:
		case err != nil:
			end()
			s.Failed(err)
		default:
			s.loader = newLoader(stay, s, found)
			if s.reclaimAt != 0 {
				s.loader.worker.Warn(max(0, s.reclaimAt-s.env.Now()))
			}
		}
	})
}

// background is node.Env.Go for work that may take minutes, and that a node which ends mustn't wait for.
func background(env node.Env, work, done func()) {
	go func() {
		work()
		env.Post(done)
	}()
}

// awaitSource starts the machine's one server if its type says so, and waits until that answers.
func (s *Shared) awaitSource(stay context.Context, failing []*backend, exited func(error)) (_ source, err error) {
	if s.Type.StartsEachVersion() {
		return &processes{life: stay, profile: s.Type, log: s.Log}, nil
	}
	url, whole := s.Type.ModelURL, stay
	if len(s.Type.Start) > 0 {
		if s.server != nil {
			<-s.server.life.Done() // it has been killed, and may still hold its port and its memory
		}
		p := launch(stay, s.Type.Start, url == "", s.Log)
		s.server = p
		context.AfterFunc(p.life, func() { exited(context.Cause(p.life)) })
		var cancel context.CancelFunc
		stay, cancel = p.during(stay)
		defer cancel()
		url, err = p.url(stay, url)
		if err != nil {
			return nil, err
		}
	}
	awaitCure(stay, failing)
	server, err := newRepository(url, s.Type.LoadLimit())
	for complaint := ""; err == nil; err = pause(stay, readyEvery) {
		why := server.alive(stay)
		if why == nil {
			context.AfterFunc(whole, server.close)
			return server, nil
		}
		if why.Error() != complaint {
			complaint = why.Error()
			s.env.Log().Info("waiting for the models' server", "cause", why)
		}
	}
	return nil, err
}

// leave ends the stay, and begins another unless the machine is stopping.
func (s *Shared) leave() {
	if s.leaving || s.loader == nil {
		return
	}
	s.leaving = true
	w := s.loader.worker
	w.Stop(func() {
		s.Worker.Membership, s.Worker.Seeds, s.Worker.Before = w.Membership(), w.Seeds(), w.Holdings()
		s.loader.close()
		s.endStay()
		s.loader, s.leaving = nil, false
		if s.stopped != nil {
			s.stopped()
		} else {
			s.join()
		}
	})
}
