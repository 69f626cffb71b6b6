package fleet

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
)

// LossesOf returns what has become of the machines with a tag.
func (f *Fleet) LossesOf(d *store.Draft, tag string) rollout.Losses {
	lost := rollout.Losses{Missing: map[string]bool{}, Excused: f.othersUnwell(tag)}
	for name := range f.presence.Lost() {
		if m := d.Base.Machine(name); m.Stage == store.Serving && catalog.TagOf(m.Type) == tag && f.presence.Unseen(name) >= presence.MissingAfter {
			lost.Missing[name] = true
		}
	}
	for name, m := range d.Moved() {
		old, e := d.Base.Machine(name), f.entered[name]
		givenUp := old.Lasting() && !m.Lasting() && m.Stage != store.Warned
		if givenUp && catalog.TagOf(old.Type) == tag && !lost.Missing[name] {
			t := d.Settings().Catalog.Find(old.Type)
			neverUp := e != nil && t != nil && e.waited > t.Boot+bootGrace
			lost.Ended += sets.OneIf(f.ended(old) || neverUp)
		}
	}
	return lost
}

// othersUnwell reports whether most machines are unwell, those of other versions among them, as in a fault of the network's.
func (f *Fleet) othersUnwell(tag string) bool {
	for name := range f.troubles.machines {
		if f.troubles.shared && catalog.TagOf(f.state.Machine(name).Type) != tag {
			return true
		}
	}
	return false
}
