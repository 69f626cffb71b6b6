package dispatch

import (
	"encoding/json"
	"errors"
	"iter"
	"maps"
	"reflect"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// Where a server names no version, the operator may give two sets of weights one name. So each such machine brings a wire.Fingerprint,
// and the cells tell each other of theirs. While two of a version's contradict each other, nothing shows which is right, and the
// answers of those machines name no version. Machines that are sure of that name are asked for theirs too, and those are right.
// See journal/bugs/two-sets-of-weights-under-one-name.md.
const (
	// A cell tells of its fingerprints when they change, and every retellEvery. What it has told stands for toldLasts.
	retellEvery, toldLasts = 3 * time.Second, 10 * time.Second
	// mostFingerprints bounds those that a cell has of one version. One more is added if it contradicts any.
	mostFingerprints = 16
	// A machine that is asked for a fingerprint gets surveyWait before the next is asked, and is asked again after resurveyAfter.
	surveyWait, resurveyAfter = 3 * time.Second, 30 * time.Second
)

// survey is the fingerprint of a version on a machine that is sure of its name.
type survey struct {
	fingerprint *wire.Fingerprint // nil until it answers
	askedAt     time.Duration     // 0 until it is asked
}

func (s *survey) askedSince(t time.Duration) bool { return s.askedAt != 0 && s.askedAt > t }

// disputes is what a cell knows of the weights behind such names.
type disputes struct {
	own      wire.Fingerprints
	toldAt   time.Duration
	heard    map[string]heardFingerprints // by dispatcher
	disputed map[uint64]bool              // by version
}

type heardFingerprints struct {
	all wire.Fingerprints
	at  time.Duration
}

// naming returns how far the weights behind one of the machine's results are known to be its version's, given its own word.
func (w *worker) naming(said wire.Naming) wire.Naming {
	if w.fingerprint == nil {
		return said
	}
	if doubts := said == wire.Doubted; doubts != w.doubtsItself {
		w.doubtsItself = doubts
		w.d.reviewDisputes(w.d.env.Now())
	}
	if w.disproved || w.d.policy.lane.disputes.disputed[w.config.Model.Key()] {
		return wire.Doubted
	}
	return said
}

// nameAnswer notes the model of a part of the query's answer. If one part names no version, the answer names none.
func (q *query) nameAnswer(first bool, model *wire.Model) {
	if first || model.Version == wire.UnknownVersion {
		q.model = model
	}
}

// claim returns the fingerprint of a machine that isn't sure of its version's name, and whether it may still answer under that.
func (w *worker) claim() (f wire.Fingerprint, ok bool) {
	if w.fingerprint == nil || w.machine == nil || w.doubtsItself || w.disproved {
		return f, false
	}
	f = *w.fingerprint
	f.Type = w.config.Type
	gone := (w.left || w.d.draining[w.config.Name]) && len(w.batches) == 0
	return f, !gone
}

// fingerprints returns the different claims of the cell's machines, and the surveys that any cell's claims can be compared with.
func (d *Dispatcher) fingerprints(claimed map[uint64]bool) (all wire.Fingerprints) {
	add := func(key uint64, f wire.Fingerprint) {
		if all == nil {
			all = wire.Fingerprints{}
		}
		known := all[key]
		isNew := !slices.ContainsFunc(known, func(other wire.Fingerprint) bool { return reflect.DeepEqual(f, other) })
		decides := len(known) == mostFingerprints && slices.ContainsFunc(known, f.Contradicts)
		if decides || (isNew && (f.Sure || len(known) < mostFingerprints)) {
			all[key] = append(known, f)
		}
	}
	for _, w := range d.workers {
		if f, ok := w.claim(); ok {
			add(w.config.Model.Key(), f)
		}
	}
	for _, h := range d.surveyable(claimed) {
		if f := h.survey.fingerprint; f != nil {
			add(h.model.Key(), *f)
		}
	}
	return all
}

// claimed returns the versions that a machine of any cell has a claim to.
func (d *Dispatcher) claimed() map[uint64]bool {
	keys := map[uint64]bool{}
	for _, w := range d.workers {
		if _, ok := w.claim(); ok {
			keys[w.config.Model.Key()] = true
		}
	}
	for _, h := range d.policy.lane.disputes.heard {
		for key, told := range h.all {
			if slices.ContainsFunc(told, func(f wire.Fingerprint) bool { return !f.Sure }) {
				keys[key] = true
			}
		}
	}
	return keys
}

// surveyable yields the holdings of those versions, on the machines that have brought no fingerprint.
func (d *Dispatcher) surveyable(claimed map[uint64]bool) iter.Seq2[*worker, *holding] {
	return func(yield func(*worker, *holding) bool) {
		if len(claimed) == 0 {
			return
		}
		for _, w := range d.workers {
			for _, h := range w.held {
				if w.fingerprint == nil && w.machine != nil && !w.left && claimed[h.model.Key()] && !yield(w, h) {
					return
				}
			}
		}
	}
}

// askForSurveys asks one machine at a time of each type, until one has answered for the version.
func (d *Dispatcher) askForSurveys(now time.Duration, claimed map[uint64]bool) {
	type kind struct {
		version     uint64
		machineType string
	}
	covered, next := map[kind]bool{}, map[kind]*survey{}
	for w, h := range d.surveyable(claimed) {
		k, s := kind{h.model.Key(), w.config.Type}, &h.survey
		covered[k] = covered[k] || s.fingerprint != nil || s.askedSince(now-surveyWait)
		if other, ok := next[k]; !ok || s.askedAt < other.askedAt {
			next[k] = s
		}
	}
	for w, h := range d.surveyable(claimed) {
		if k, s := (kind{h.model.Key(), w.config.Type}), &h.survey; s == next[k] && !covered[k] && !s.askedSince(now-resurveyAfter) {
			s.askedAt = now
			node.SendJSON(w.conn, wire.KindAskSurvey, wire.Survey{Key: k.version})
		}
	}
}

func (w *worker) hearSurvey(now time.Duration, body []byte) error {
	var s wire.Survey
	if err := json.Unmarshal(body, &s); err != nil {
		return err
	}
	s.Fingerprint.Type, s.Fingerprint.Sure = w.config.Type, true
	for _, h := range w.held {
		if h.model.Key() == s.Key {
			h.survey.fingerprint = &s.Fingerprint
		}
	}
	w.d.reviewDisputes(now)
	return nil
}

// disproveClaims takes the name from each machine that a sure one contradicts. That outlasts the sure one's stay.
func (d *Dispatcher) disproveClaims(own wire.Fingerprints) {
	for _, w := range d.workers {
		f, ok := w.claim()
		if !ok {
			continue
		}
		key := w.config.Model.Key()
		disproves := func(other wire.Fingerprint) bool { return other.Sure && f.Contradicts(other) }
		w.disproved = slices.ContainsFunc(own[key], disproves)
		for _, h := range d.policy.lane.disputes.heard {
			w.disproved = w.disproved || slices.ContainsFunc(h.all[key], disproves)
		}
		if w.disproved {
			d.env.Log().Warn("a worker's answers no longer name its version, since a server that is known to run that version gives other scores: restart it with the right --model-version",
				"worker", w.config.Name, "model", w.config.Model.String())
		}
	}
}

// reviewDisputes takes in the machines that have come and gone, and the cells that have fallen silent.
func (d *Dispatcher) reviewDisputes(now time.Duration) {
	claimed := d.claimed()
	d.askForSurveys(now, claimed)
	d.disproveClaims(d.fingerprints(claimed))
	s, own := &d.policy.lane.disputes, d.fingerprints(claimed) // without those, which mustn't cost the others their name
	changed, cells := !reflect.DeepEqual(own, s.own), len(s.heard)
	maps.DeleteFunc(s.heard, func(_ string, h heardFingerprints) bool { return now-h.at > toldLasts })
	if changed || (own != nil && now-s.toldAt >= retellEvery) {
		s.own, s.toldAt = own, now
		d.tell(now, teller{fingerprints: &own})
	}
	if changed || len(s.heard) < cells {
		d.findDisputes()
	}
}

func (d *Dispatcher) findDisputes() {
	s, disputed := &d.policy.lane.disputes, map[uint64]bool{}
	for key, own := range s.own {
		contradicts := func(f wire.Fingerprint) bool {
			return !f.Sure && slices.ContainsFunc(own, func(other wire.Fingerprint) bool { return !other.Sure && f.Contradicts(other) })
		}
		disputed[key] = slices.ContainsFunc(own, contradicts)
		for _, h := range s.heard {
			disputed[key] = disputed[key] || slices.ContainsFunc(h.all[key], contradicts)
		}
	}
	for _, w := range d.workers {
		if key := w.config.Model.Key(); w.fingerprint != nil && disputed[key] && !s.disputed[key] {
			d.env.Log().Warn("a worker's answers no longer name its version, since machines with that name give different scores: give each set of weights its own --model-version",
				"worker", w.config.Name, "model", w.config.Model.String())
		}
	}
	s.disputed = disputed
}

// hearFingerprints takes what another dispatcher tells.
func (c *client) hearFingerprints(now time.Duration, body []byte) error {
	if !c.gateway {
		return errors.New("only a dispatcher may tell of fingerprints")
	}
	var all wire.Fingerprints
	if err := json.Unmarshal(body, &all); err != nil || c.d.snapshot == nil {
		return err
	}
	s := &c.d.policy.lane.disputes
	if s.heard == nil {
		s.heard = map[string]heardFingerprints{}
	}
	name := c.conn.Peer().Name
	if len(all) > 0 && len(s.heard[name].all) == 0 {
		s.toldAt = now - retellEvery // it may have just started, and know nothing of this cell's
	}
	s.heard[name] = heardFingerprints{all, now}
	c.d.findDisputes()
	return nil
}
