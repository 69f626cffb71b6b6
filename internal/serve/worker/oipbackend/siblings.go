package oipbackend

import (
	"context"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// Under {model}/versions/{version}, a model's versions are siblings: a load of one may unload the others, or give them the
// configuration that is in the file now. So they are paused for such a load, and each is checked before it serves again.

// drainEvery is how often a load looks whether the versions that it has paused have ended their batches.
const drainEvery = 5 * time.Millisecond

// pausedSibling is a version that a load has paused.
type pausedSibling struct {
	*replica
	backend *backend
	digest  wire.Digests
	intact  bool // the server has it as before
}

// siblingsOf returns the other loaded versions that have a version's name on the server.
func (l *loader) siblingsOf(id catalog.ModelID) (siblings []*replica) {
	for _, r := range l.replicas {
		if r.id.Model == id.Model && r.id != id && r.backend != nil && l.sharesConfigs() {
			siblings = append(siblings, r)
		}
	}
	return siblings
}

// pauseSiblings is modelclient.LoadOptions.Pause. It refuses a version that is known to need another configuration than theirs.
func (l *loader) pauseSiblings(ctx context.Context, t *loadTask) error {
	id, digests := t.id, t.options.Digests
	for {
		var siblings []pausedSibling
		var busy, conflicts bool
		looked := make(chan struct{})
		l.env.Post(func() {
			defer close(looked)
			all := l.siblingsOf(id)
			conflicts = slices.ContainsFunc(all, func(r *replica) bool { return r.setup.Check(digests) != nil })
			if conflicts {
				return
			}
			for _, r := range all {
				r.paused = true
				l.reportPaused(r)
				busy = busy || l.worker.HasJobs(r.model()) || r.watchedAt == node.Never
				siblings = append(siblings, pausedSibling{replica: r, backend: r.backend, digest: wire.Digests(r.setup.Digest)})
			}
		})
		select {
		case <-looked:
		case <-l.stay.Done():
			return l.stay.Err()
		}
		if conflicts {
			return errNewVersionsConfig
		}
		t.paused = siblings
		if !busy {
			return nil
		}
		if err := pause(ctx, drainEvery); err != nil {
			return err
		}
	}
}

// checkSiblings asks the server which of the versions that a load has paused it has as before. It blocks. Unless the load
// has ended, it may yet change them.
func (l *loader) checkSiblings(t *loadTask, ended bool) {
	ctx, cancel := withPatience(l.stay, reachWait)
	defer cancel()
	for i := range t.paused {
		s := &t.paused[i]
		_, err := s.backend.setupWith(ctx, s.digest)
		s.intact = ended && err == nil && s.backend.model.Ready(ctx) == nil
	}
}

// resumeSiblings puts the versions that a load has paused back in service, or has them loaded again.
func (l *loader) resumeSiblings(t *loadTask) {
	for _, s := range t.paused {
		switch {
		case l.over || l.replicas[s.id] != s.replica:
		case s.intact:
			s.paused = false
			l.reportPaused(s.replica)
		default:
			l.worker.Reload(s.model())
		}
	}
}

// turn lets one load or unload at a time act on a set of siblings. The worker makes its calls one by one, but goes on past a load
// that is overdue.
type turn struct {
	token chan struct{} // full while someone has the turn; nil for a version that can have no sibling
	taken bool
}

func (l *loader) turnOf(id catalog.ModelID) turn {
	if l.sharesConfigs() && l.turns[id.Model] == nil {
		l.turns[id.Model] = make(chan struct{}, 1)
	}
	return turn{token: l.turns[id.Model]}
}

// take waits for the turn, for so long at most.
func (t *turn) take(ctx context.Context, limit time.Duration) {
	if t.token == nil {
		return
	}
	select {
	case t.token <- struct{}{}:
		t.taken = true
	case <-ctx.Done():
	case <-time.After(limit):
	}
}

func (t *turn) give() {
	if t.taken {
		<-t.token
	}
}
