package flow

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// Shared runs the policies of versions whose machines overlap. Each version has a Policy, with its own queue and its own view of
// the machines that hold it, so no batch mixes two. Shared only says whose turn it is: of the versions that a ready machine could
// serve, the most urgent goes first.
//
// A version with an empty queue costs a Match nothing. journal/sharing-machines.md compares this with other designs.
type Shared struct {
	tables  tables
	waiting []*Policy // those whose queues may hold something
	due     []*Policy // scratch
}

// NewShared returns the matcher of one cell's shared machines.
func NewShared() *Shared { return &Shared{tables: tables{}} }

// Version returns the policy of one more version. Its Match only drops queries, and Shared.Match sends its batches.
// Each query for which isWhole holds is a batch of its own. If isWhole is nil, none is.
func (s *Shared) Version(w *catalog.Workload, isWhole func(*match.Query) bool) match.Policy {
	divided := guest{newPolicy(w, s.tables), s}
	if isWhole == nil {
		return divided
	}
	whole := guest{newPolicy(w, s.tables), s}
	whole.whole = true
	return pair{divided, whole, isWhole}
}

// guest is the Policy of a version on shared machines, as the dispatcher sees it.
type guest struct {
	*Policy
	host *Shared
}

func (g guest) Add(m *match.Machine) { g.AddAs(m.Type, m) }

func (g guest) AddAs(profile *catalog.Type, m *match.Machine) {
	g.addAs(profile, m)
	g.host.wake(g.Policy)
}

func (g guest) Remove(m *match.Machine) {
	g.Policy.Remove(m)
	g.host.wake(g.Policy)
}

func (g guest) Admit(now time.Duration, q *match.Query) bool {
	admitted := g.Policy.Admit(now, q)
	if admitted {
		g.host.wake(g.Policy)
	}
	return admitted
}

func (g guest) Retry(now time.Duration, part match.Part) {
	g.Policy.Retry(now, part)
	g.host.wake(g.Policy)
}

func (g guest) Match(now time.Duration, out match.Sink) time.Duration {
	g.dropHopeless(now, out)
	return node.Never
}

// wake gives a version a turn in the next Match.
func (s *Shared) wake(p *Policy) {
	p.rivalry.matchAt = -node.Never
	if !p.rivalry.listed {
		p.rivalry.listed = true
		s.waiting = append(s.waiting, p)
	}
}

// Match is as in match.Policy, for all the versions.
func (s *Shared) Match(now time.Duration, out match.Sink) time.Duration {
	for _, p := range s.inTurn(now) {
		p.rivalry.matchAt = p.Match(now, out)
	}
	next, waiting := node.Never, s.waiting[:0]
	for _, p := range s.waiting {
		p.rivalry.listed = len(p.queue.entries) > 0
		if p.rivalry.listed {
			next, waiting = min(next, p.rivalry.matchAt), append(waiting, p)
		}
	}
	s.waiting = waiting
	return next
}

// inTurn returns the versions that need a turn now, the most urgent first.
func (s *Shared) inTurn(now time.Duration) []*Policy {
	s.due = s.due[:0]
	for _, p := range s.waiting {
		if p.rivalry.matchAt <= now && len(p.queue.entries) > 0 {
			p.rivalry.rank = p.due()
			s.due = append(s.due, p)
		}
	}
	slices.SortStableFunc(s.due, func(a, b *Policy) int { return cmp.Compare(a.rivalry.rank, b.rivalry.rank) })
	return s.due
}
