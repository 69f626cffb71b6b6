package worker

import (
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/wire"
)

// memorySlack keeps the rounding of a sum from refusing versions that fit exactly.
const memorySlack = 1e-9

// maxOverdue bounds the loads that run side by side on a machine where all are slow.
const maxOverdue = 3

// ErrCrashedServer marks the failure of a version that cost the machine its other versions too.
var ErrCrashedServer = errors.New("the models' server went down while it was working on this version")

// ErrAbsent marks the failure of a version that the machine has no way to load.
var ErrAbsent = errors.New("the models' server doesn't have it, and loads none on request")

// ErrLoadTimeout marks the failure of a version whose load took too long.
var ErrLoadTimeout = errors.New("it wasn't ready within the load_timeout")

// ErrUnfit marks the failure of a load that no further try would mend.
var ErrUnfit = errors.New("the version can't be loaded as its files are")

var errNotHeld = errors.New("this machine doesn't hold the batch's model version")

// store has the versions that a machine holds, and makes them match its order. A job runs only on the version that its batch
// names, and that version stays loaded until the job has ended. The loaded versions never exceed the machine's memory.
type store struct {
	loader    Loader // nil unless the machine is shared
	memoryGB  float64
	oneServer bool
	inUse     func(key uint64) bool // reports whether a job of that version waits or runs
	changed   func()

	order   wire.Order
	held    []loaded
	leaving []loaded // these take no new job, and still take memory
	loading wire.Wanted
	overdue []wire.Wanted // these are still loading, and take memory, but nothing waits for them
	failed  []wire.LoadFailure
	calling bool // an Unload is under way, or a Load that isn't overdue
	warm    bool // an order has been carried out to its end
	refused bool // a copy has been refused for its configuration
}

type loaded struct {
	wire.Wanted
	key        uint64 // as in wire.Batch.Version
	model      wire.Model
	cost, tilt float64 // as measured here, or 0

	config string // as in wire.Holdings.Configs
	// It takes no new job while its config is unconfirmed, or while it is paused. See configs.go.
	unconfirmed, paused bool
}

func (v *loaded) serves() bool { return !v.unconfirmed && !v.paused }

// find returns the version that a batch names.
func (s *store) find(key uint64) (wire.Model, error) {
	if v := s.holding(key); v != nil && v.serves() {
		return v.model, nil
	}
	return wire.Model{}, errNotHeld
}

func (s *store) holdings() (h wire.Holdings) {
	if s.loader == nil {
		return h
	}
	for _, v := range s.held {
		if v.serves() {
			h.Held = append(h.Held, v.model)
		}
		if v.cost == 0 {
			continue
		}
		if h.Costs == nil {
			h.Costs, h.Tilts = map[string]float64{}, map[string]float64{}
		}
		h.Costs[v.String()], h.Tilts[v.String()] = v.cost, v.tilt
	}
	h.Configs, h.ConfigScope = s.configs()
	h.OneServer, h.MemoryGB = s.oneServer, s.memoryGB
	h.Order, h.Loading, h.Overdue, h.Failed = s.order, s.loading, slices.Clone(s.overdue), s.failed
	return h
}

// follow takes an order, unless one as new is in force.
func (s *store) follow(o wire.Order) {
	if s.loader == nil || o.Number <= s.order.Number {
		return
	}
	if sweeper, sweeps := s.loader.(Sweeper); sweeps && s.order.Number == 0 && len(o.Others) > 0 {
		s.calling = true
		sweeper.Sweep(o, func() {
			s.calling = false
			s.advanceAndReport()
		})
	}
	o.Others = nil // or every report would repeat them
	s.order = o
	s.failed = slices.DeleteFunc(slices.Clone(s.failed), func(f wire.LoadFailure) bool { return o.Find(f.Key()) == nil })
	for _, v := range slices.Clone(s.held) {
		if !s.wants(&v) {
			s.retire(v)
		}
	}
	s.checkConfigs()
	s.advanceAndReport()
}

// wants reports whether the order lists a copy as it was loaded. One with other settings for its tensors must be loaded again.
func (s *store) wants(v *loaded) bool {
	wanted := s.order.Find(v.key)
	return wanted != nil && wanted.Settings.Tensors() == v.Settings.Tensors()
}

// holding returns a held version, or nil.
func (s *store) holding(key uint64) *loaded {
	for i := range s.held {
		if s.held[i].key == key {
			return &s.held[i]
		}
	}
	return nil
}

// lose gives up a version that has broken, whether or not it is held just now.
func (s *store) lose(m wire.Model, cause error) {
	if v := s.order.Find(m.Key()); v != nil {
		s.fail(*v, cause)
	}
	s.reload(m)
}

// reload unloads a version, and loads it again unless it has failed.
func (s *store) reload(m wire.Model) {
	if v := s.holding(m.Key()); v != nil {
		s.retire(*v)
	}
	s.advanceAndReport()
}

// overtake stops waiting for a version's load, so that one which hangs doesn't keep the others from loading.
func (s *store) overtake(v wire.Wanted) {
	if s.loading == v && len(s.overdue) < maxOverdue {
		s.calling, s.loading, s.overdue = false, wire.Wanted{}, append(s.overdue, v)
		s.advanceAndReport()
	}
}

func (s *store) setCost(m wire.Model, cost, tilt float64) {
	if v := s.holding(m.Key()); v != nil {
		v.cost, v.tilt = cost, tilt
		s.changed()
	}
}

func (s *store) retire(v loaded) {
	s.held = slices.DeleteFunc(s.held, func(other loaded) bool { return other.key == v.key })
	s.leaving = append(s.leaving, v)
}

func (s *store) fail(v wire.Wanted, cause error) {
	known := slices.ContainsFunc(s.failed, func(f wire.LoadFailure) bool { return f.Key() == v.Key() })
	if !known && s.order.Find(v.Key()) != nil {
		f := wire.LoadFailure{Wanted: v, Reason: wire.ErrorText(cause.Error())}
		f.Crashed, f.Absent = errors.Is(cause, ErrCrashedServer), errors.Is(cause, ErrAbsent)
		other, _ := errors.AsType[OtherConfigError](cause)
		f.OtherConfig, s.refused = string(other), s.refused || other != ""
		inLoad := s.loading.Key() == v.Key() || slices.ContainsFunc(s.overdue, func(o wire.Wanted) bool { return o.Key() == v.Key() })
		switch {
		case !inLoad || f.Absent || errors.Is(cause, ErrUnfit):
		case f.Crashed:
			f.InLoad = true
		case errors.Is(cause, ErrLoadTimeout):
			f.Retry = wire.RetryHere
		default:
			f.Retry = wire.RetryAnywhere
		}
		s.failed = append(s.failed, f)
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
	for _, v := range s.overdue {
		free -= v.MemoryGB
		settled[v.Key()] = true
	}
	for _, f := range s.failed {
		settled[f.Key()] = true
	}
	for _, v := range s.order.Versions {
		switch tooLarge := s.memoryGB > 0 && v.MemoryGB > free+memorySlack; {
		case settled[v.Key()]:
		case tooLarge && len(s.overdue) > 0: // it may fit once they have ended
		case tooLarge:
			s.fail(v, fmt.Errorf("it needs %.4g GB, and %.4g of the machine's %.4g GB are free", v.MemoryGB, free, s.memoryGB))
		default:
			s.calling, s.loading = true, v
			s.loader.Load(v, func(m wire.Model, err error) { s.loadEnded(v, m, err) })
			return
		}
	}
	awaitsWord := slices.ContainsFunc(s.held, func(v loaded) bool { return v.unconfirmed })
	if s.refused && len(s.held) == 0 { // so a rolling restart with an edited command stops at its first machine
		return
	}
	s.warm = s.warm || (s.order.Number > 0 && len(s.overdue) == 0 && !awaitsWord)
}

// Warm reports whether the machine has loaded what it was first to hold, so that the next one may be restarted.
func (w *Worker) Warm() bool { return w.queue.store.loader == nil || w.queue.store.warm }

func (s *store) loadEnded(wanted wire.Wanted, m wire.Model, err error) {
	v := loaded{Wanted: wanted, key: wanted.Key(), model: m}
	if err != nil {
		s.fail(wanted, err)
	}
	if i := slices.Index(s.overdue, wanted); i >= 0 {
		s.overdue = slices.Delete(s.overdue, i, i+1)
	} else {
		s.calling, s.loading = false, wire.Wanted{}
	}
	switch {
	case err != nil:
	case m.Key() != v.key:
		s.fail(v.Wanted, fmt.Errorf("the server loaded %v in its place", m))
		s.retire(v)
	case !s.wants(&v):
		s.retire(v)
	default:
		s.held = append(s.held, s.withConfig(v))
		s.checkConfigs()
	}
	s.advanceAndReport()
}
