package dispatch

import (
	"encoding/json"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// Where a server names no version, the operator may give two sets of weights one name. So each such machine brings a wire.Fingerprint,
// and the cells tell each other of theirs. While two of a version's contradict each other, nothing shows which is right, and the
// answers of those machines name no version. See journal/bugs/two-sets-of-weights-under-one-name.md.
const (
	// A cell tells of its fingerprints when they change, and every retellEvery. What it has told stands for toldLasts.
	retellEvery, toldLasts = 3 * time.Second, 10 * time.Second
	// mostFingerprints bounds those that a cell has of one version. One more is added if it contradicts any.
	mostFingerprints = 16
)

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
	if w.d.policy.lane.disputes.disputed[w.config.Model.Key()] {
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

// fingerprints returns the different ones of the cell's machines that may still answer under their version's name.
func (d *Dispatcher) fingerprints() (all wire.Fingerprints) {
	for _, w := range d.workers {
		gone := (w.left || d.draining[w.config.Name]) && len(w.batches) == 0
		if w.fingerprint == nil || w.machine == nil || w.doubtsItself || gone {
			continue
		}
		if all == nil {
			all = wire.Fingerprints{}
		}
		f, key := *w.fingerprint, w.config.Model.Key()
		f.Type = w.config.Type
		known := all[key]
		isNew := !slices.ContainsFunc(known, func(other wire.Fingerprint) bool { return reflect.DeepEqual(f, other) })
		decides := len(known) == mostFingerprints && slices.ContainsFunc(known, f.Contradicts)
		if decides || (isNew && len(known) < mostFingerprints) {
			all[key] = append(known, f)
		}
	}
	return all
}

// reviewDisputes takes in the machines that have come and gone, and the cells that have fallen silent.
func (d *Dispatcher) reviewDisputes(now time.Duration) {
	s, own := &d.policy.lane.disputes, d.fingerprints()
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
		contradicts := func(f wire.Fingerprint) bool { return slices.ContainsFunc(own, f.Contradicts) }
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
