package play

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/record"
)

// history is what the roles have reported, with times on the player's clock.
type history struct {
	facts   record.Facts
	known   map[content]int // its place in facts.Versions
	newest  int
	ready   bool              // the newest version's pool
	members Members           // the newest version's
	inUse   map[string]uint64 // by dispatcher
}

// content is a digest of all that a controller reported of a version. The version's own hash would not do: a damaged
// disk can change the content and leave the hash as it was.
type content [sha256.Size]byte

func contentOf(v record.Version) content {
	v.At = 0
	text, _ := json.Marshal(v) // it came through JSON, or is about to
	return sha256.Sum256(text)
}

func newHistory() history { return history{known: map[content]int{}, inUse: map[string]uint64{}} }

// Saving is what a controller reports of a version that a majority has recorded.
type Saving struct {
	record.Version
	// Ready says that the whole pool is up, and in the rating.
	Ready   bool    `json:"ready"`
	Members Members `json:"members,omitzero"`
}

// Describe turns what controller.Options.OnSaved gets into a report.
func Describe(c *store.Config) Saving {
	v := record.Version{
		Version: c.Version.Number, Hash: c.Version.Hash, Reason: c.Version.Reason,
		Budget: c.Settings.Budget, RatedQPS: c.Rating.QPS, Workload: c.Settings.Workload, Prices: map[string]catalog.Money{},
	}
	for _, t := range c.Settings.Catalog.Types {
		v.Prices[t.Name] = t.Price
	}
	for _, m := range c.Pool() {
		v.Add(m.Name, m.Type, m.Price, string(m.Stage))
	}
	for _, r := range c.Requests {
		request := record.Request{Token: r.Token, Price: r.MaxPrice}
		for _, m := range r.Machines {
			request.Machines = append(request.Machines, m.Name)
		}
		v.Requests = append(v.Requests, request)
	}
	v.CutPending = c.CutPending()
	describeModels(&v, c)
	describePipeline(&v, c)
	return Saving{v, c.Ready(), describeMembers(&c.Settings)}
}

// Saved notes that a controller learned of a saved version, at a time on the player's clock.
func (h *history) Saved(controller string, at time.Duration, s Saving) {
	v := s.Version
	v.At = at
	h.facts.Saved = append(h.facts.Saved, record.Sighting{At: at, Node: controller, Version: v.Version, Hash: v.Hash})
	content := contentOf(v)
	if i, ok := h.known[content]; ok {
		h.facts.Versions[i].At = min(h.facts.Versions[i].At, at)
		return
	}
	h.known[content] = len(h.facts.Versions)
	h.facts.Versions = append(h.facts.Versions, v)
	if v.Version >= h.latest().Version {
		h.newest, h.ready, h.members = len(h.facts.Versions)-1, s.Ready, s.Members
	}
}

// Used notes that a dispatcher began to act on a version, at a time on the player's clock.
func (h *history) Used(dispatcher string, at time.Duration, version uint64, hash string) {
	h.facts.Used = append(h.facts.Used, record.Sighting{At: at, Node: dispatcher, Version: version, Hash: hash})
	h.inUse[dispatcher] = version
}

// Stalled notes that noise froze a node, from a time on the player's clock. Only dispatchers and registrars matter to
// the checker, so a stage need not report the others.
func (h *history) Stalled(n node.Peer, at, length time.Duration) {
	if n.Role == node.Dispatcher || n.Role == node.Registrar {
		h.facts.Stalls = append(h.facts.Stalls, record.Stall{At: at, Until: at + length, Node: n.Name})
	}
}

func (h *history) latest() *record.Version { return &h.facts.Versions[h.newest] }

// missing says what keeps the first pool from being ready, or nothing.
func (p *Player) missing() string {
	if len(p.facts.Versions) == 0 {
		return "no version is saved"
	}
	v := p.latest()
	serving, all, current := 0, 0, 0
	for _, g := range v.Pool {
		all += len(g.Machines)
		if g.State == string(store.Serving) {
			serving += len(g.Machines)
		}
	}
	for _, version := range p.inUse {
		if version == v.Version {
			current++
		}
	}
	switch {
	case !p.ready && !p.opts.NoCloud:
		return fmt.Sprintf("%d of %d machines serve", serving, all)
	case current < p.opts.Dispatchers:
		return fmt.Sprintf("%d of %d dispatchers use version %d", current, p.opts.Dispatchers, v.Version)
	case !p.clientsUp:
		return "clients can't reach every dispatcher"
	case p.opts.NoCloud:
		return "" // no worker can join until the addresses have been printed
	}
	return p.missingModel()
}

// conclude adds the facts to an outcome, and ends the play.
func (p *Player) conclude(o *Outcome) {
	p.stage.Ledger(func(entries []cloud.Entry, now time.Duration, err error) {
		if err != nil {
			p.Fail(fmt.Errorf("reading the cloud's ledger: %w", err))
			return
		}
		o.Facts = &record.Facts{Ledger: rentals(entries, now-(p.env.Now()-o.Zero), p.scenario.Cloud), Crossings: o.crossings}
		for _, v := range p.facts.Versions {
			v.At -= o.Zero
			o.Facts.Versions = append(o.Facts.Versions, v)
		}
		o.Facts.Saved, o.Facts.Used = since(o.Zero, p.facts.Saved), since(o.Zero, p.facts.Used)
		o.Facts.Stalls = record.Notable(o.Run, o.Zero, p.facts.Stalls)
		for _, noted := range p.faults {
			f := *noted
			if f.Restarted != 0 {
				f.Restarted -= o.Zero
			}
			f.At, f.Until = spanSince(o.Zero, &f)
			o.Facts.Faults = append(o.Facts.Faults, f)
		}
		for _, m := range p.moves {
			m.At, m.Until = spanSince(o.Zero, m.command)
			o.Facts.Moves = append(o.Facts.Moves, m.Move)
		}
		o.Facts.Replacements = p.replacements.since(o.Zero)
		p.finish(o, nil)
	})
}

func spanSince(zero time.Duration, f *record.Fault) (at, until time.Duration) {
	if f.Until == node.Never {
		return f.At - zero, node.Never
	}
	return f.At - zero, f.Until - zero
}

func since(zero time.Duration, sightings []record.Sighting) []record.Sighting {
	out := make([]record.Sighting, len(sightings))
	for i, s := range sightings {
		s.At -= zero
		out[i] = s
	}
	return out
}

// rentals turns the ledger into a line for each machine. Zero is time 0 on the ledger's clock.
func rentals(entries []cloud.Entry, zero time.Duration, habits *cloud.Habits) []record.Rental {
	var out []record.Rental
	line := map[string]int{}
	for _, e := range entries {
		switch e.Event {
		case cloud.Rented:
			line[e.Name] = len(out)
			out = append(out, record.Rental{Machine: e.Name, Type: e.Type, Price: e.Price, Rented: e.At - zero, Booted: node.Never, Ended: node.Never})
			if e.Cap > e.Price {
				out[line[e.Name]].Cap = e.Cap
			}
		case cloud.SpotPriced:
			for i := range out {
				if r := &out[i]; r.Type == e.Type && r.Ended == node.Never {
					r.Repriced = append(r.Repriced, record.Repricing{At: e.At - zero, Price: min(e.Price, r.MaxPrice())})
				}
			}
		case cloud.Booted:
			out[line[e.Name]].Booted = e.At - zero
		case cloud.Released, cloud.Reclaimed:
			r := &out[line[e.Name]]
			r.Ended = e.At - zero
			if habits != nil {
				r.Overrun = max(0, r.Rented+habits.MinimumBill-r.Ended)
			}
		}
	}
	return out
}
