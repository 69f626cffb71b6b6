package worker

import (
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/wire"
)

// memorySlack keeps the rounding of a sum from refusing versions that fit exactly.
const memorySlack = 1e-9

var errNotHeld = errors.New("this machine doesn't hold the batch's model version")

// store has the versions that a machine holds, and makes them match its order. A job runs only on the version that its batch
// names, and that version stays loaded until the job has ended. The loaded versions never exceed the machine's memory.
type store struct {
	loader   Loader // nil unless the machine is shared
	memoryGB float64
	inUse    func(key uint64) bool // reports whether a job of that version waits or runs
	changed  func()

	order   wire.Order
	held    []loaded
	leaving []loaded // these take no new job, and still take memory
	loading wire.Wanted
	failed  []wire.LoadFailure
	calling bool // a Load or an Unload is under way
}

type loaded struct {
	wire.Wanted
	key   uint64 // as in wire.Batch.Version
	model wire.Model
}

// find returns the version that a batch names.
func (s *store) find(key uint64) (wire.Model, error) {
	for i := range s.held {
		if s.held[i].key == key {
			return s.held[i].model, nil
		}
	}
	return wire.Model{}, errNotHeld
}

func (s *store) holdings() (h wire.Holdings) {
	if s.loader == nil {
		return h
	}
	for _, v := range s.held {
		h.Held = append(h.Held, v.model)
	}
	h.Order, h.Loading, h.Failed = s.order, s.loading, s.failed
	return h
}

// follow takes an order, unless one as new is in force.
func (s *store) follow(o wire.Order) {
	if s.loader == nil || o.Number <= s.order.Number {
		return
	}
	s.order = o
	s.failed = slices.DeleteFunc(slices.Clone(s.failed), func(f wire.LoadFailure) bool { return o.Find(f.Key()) == nil })
	for _, v := range slices.Clone(s.held) {
		if o.Find(v.key) == nil {
			s.retire(v)
		}
	}
	s.advanceAndReport()
}

// lose gives up a version that has broken.
func (s *store) lose(m wire.Model, cause error) {
	if i := slices.IndexFunc(s.held, func(v loaded) bool { return v.key == m.Key() }); i >= 0 {
		s.fail(s.held[i].Wanted, cause)
		s.retire(s.held[i])
		s.advanceAndReport()
	}
}

func (s *store) retire(v loaded) {
	s.held = slices.DeleteFunc(s.held, func(other loaded) bool { return other.key == v.key })
	s.leaving = append(s.leaving, v)
}

func (s *store) fail(v wire.Wanted, cause error) {
	if s.order.Find(v.Key()) != nil {
		s.failed = append(s.failed, wire.LoadFailure{Wanted: v, Reason: wire.ErrorText(cause.Error())})
	}
}

func (s *store) advanceAndReport() {
	s.advance()
	s.changed()
}

// jobEnded lets a version go that was waiting for its last job.
func (s *store) jobEnded() {
	if len(s.leaving) > 0 {
		s.advance()
	}
}

// advance starts the next unload, or if none is left, the next load.
func (s *store) advance() {
	switch {
	case s.calling:
	case len(s.leaving) == 0:
		s.loadNext()
	case !s.inUse(s.leaving[0].key):
		s.calling = true
		s.loader.Unload(s.leaving[0].model, func() {
			s.calling, s.leaving = false, s.leaving[1:]
			s.advanceAndReport()
		})
	}
}

func (s *store) loadNext() {
	free, settled := s.memoryGB, map[uint64]bool{}
	for _, v := range s.held {
		free -= v.MemoryGB
		settled[v.key] = true
	}
	for _, f := range s.failed {
		settled[f.Key()] = true
	}
	for _, v := range s.order.Versions {
		switch {
		case settled[v.Key()]:
		case s.memoryGB > 0 && v.MemoryGB > free+memorySlack:
			s.fail(v, fmt.Errorf("it needs %.4g GB, and %.4g of the machine's %.4g GB are free", v.MemoryGB, free, s.memoryGB))
		default:
			s.calling, s.loading = true, v
			s.loader.Load(v, s.loadEnded)
			return
		}
	}
}

func (s *store) loadEnded(m wire.Model, err error) {
	v := loaded{s.loading, s.loading.Key(), m}
	s.calling, s.loading = false, wire.Wanted{}
	switch {
	case err != nil:
		s.fail(v.Wanted, err)
	case m.Key() != v.key:
		s.fail(v.Wanted, fmt.Errorf("the server loaded %v in its place", m))
		s.retire(v)
	case s.order.Find(v.key) == nil:
		s.retire(v)
	default:
		s.held = append(s.held, v)
	}
	s.advanceAndReport()
}
