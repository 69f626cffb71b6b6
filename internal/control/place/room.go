package place

import (
	"cmp"
	"slices"
)

func (p *pool) fits(m *machine, v *version, u urgency) bool {
	_, lacksGB := p.room(m, v.MemoryGB, u)
	return lacksGB <= rounding
}

// room returns the copies that a machine would unload to have some memory free for a need, and how much it would still lack.
func (p *pool) room(m *machine, memoryGB float64, u urgency) (unload []replica, lacksGB float64) {
	lacksGB = memoryGB - m.freeGB
	if lacksGB <= rounding {
		return nil, lacksGB
	}
	var spare []replica
	for _, r := range m.copies {
		if r.state == Held && r.needs[u].spares(&r.held, m) {
			spare = append(spare, r)
		}
	}
	slices.SortStableFunc(spare, func(a, b replica) int {
		return cmp.Or(cmp.Compare(b.meets(m), a.meets(m)), cmp.Compare(a.density(), b.density()))
	})
	hunger := p.hunger(m)
	for _, r := range spare {
		if lacksGB <= rounding {
			break
		}
		if u >= fed && r.busy > 0 && hunger+r.busy > 0 {
			continue
		}
		unload, lacksGB, hunger = append(unload, r), lacksGB-r.MemoryGB, hunger+r.busy
	}
	return unload, lacksGB
}

// meets returns the most urgent need that rests on a held copy, or one past ample.
func (r replica) meets(m *machine) urgency {
	u := present
	for u <= ample && r.needs[u].spares(&r.held, m) {
		u++
	}
	return u
}

// makeRoom is for a version that fits nowhere, though the pool may have the memory in pieces. It has one machine's smaller copies
// loaded elsewhere, which makes them spare for a later step. It reports whether room is on its way. Room is made for one copy at a time.
func (p *pool) makeRoom(v *version, helps func(*machine) bool) bool {
	// The machines that lack least are the likeliest, and a full pool must not cost a search of them all.
	const tries = 8
	if p.moving {
		return true
	}
	var hosts []*machine
	lacks := map[*machine]float64{}
	for _, m := range p.staying {
		if helps(m) && !v.on[m] && m.MemoryGB+rounding >= v.MemoryGB {
			hosts, lacks[m] = append(hosts, m), v.MemoryGB-m.soonFreeGB()
		}
	}
	slices.SortStableFunc(hosts, func(a, b *machine) int { return cmp.Compare(lacks[a], lacks[b]) })
	p.moving = slices.ContainsFunc(hosts[:min(tries, len(hosts))], func(m *machine) bool { return p.moveOff(m, v.MemoryGB) })
	return p.moving
}

// soonFreeGB returns the memory that a machine could safely free once the loads under way have ended.
func (m *machine) soonFreeGB() float64 {
	free := m.freeGB
	for _, r := range m.copies {
		if r.state != Failed && r.needs[safe].spares(&r.listed, m) {
			free += r.MemoryGB
		}
	}
	return free
}

// moveOff has enough of a machine's smaller copies loaded elsewhere to free some memory. If it can't, it changes nothing.
func (p *pool) moveOff(from *machine, memoryGB float64) bool {
	before := map[*machine][]replica{}
	enough := func() bool { return from.soonFreeGB()+rounding >= memoryGB }
	for _, r := range from.copies {
		n := r.needs[safe]
		if enough() || r.state != Held || !r.spreads() || r.MemoryGB >= memoryGB || n.spares(&r.listed, from) {
			continue
		}
		standsIn := func(to *machine) bool {
			r.listed.count(to, 1)
			defer r.listed.count(to, -1)
			_, taken := before[to]
			return !taken && n.spares(&r.listed, from)
		}
		if to := p.best(r.version, safe, standsIn); to != nil {
			before[to] = slices.Clone(to.copies)
			p.load(to, r.version, safe)
		}
	}
	if enough() {
		return true
	}
	for _, m := range p.staying {
		if copies, changed := before[m]; changed {
			p.reset(m, copies)
		}
	}
	return false
}

func (p *pool) reset(m *machine, copies []replica) {
	for len(m.copies) > 0 {
		p.remove(m, m.copies[0])
	}
	for _, r := range copies {
		p.add(m, r)
	}
}
