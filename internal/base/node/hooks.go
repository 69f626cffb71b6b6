package node

import "slices"

// Hooks is what an Env keeps for EachTurn. A hook may add or remove hooks, which takes effect from the next turn.
type Hooks struct{ list []*func() }

// Add adds a hook, and returns the function that removes it.
func (h *Hooks) Add(hook func()) (remove func()) {
	h.list = append(h.list, &hook)
	return func() {
		h.list = slices.DeleteFunc(slices.Clone(h.list), func(other *func()) bool { return other == &hook })
	}
}

// All yields the hooks in the order in which they were added.
func (h *Hooks) All(yield func(func()) bool) {
	for _, hook := range h.list {
		if !yield(*hook) {
			return
		}
	}
}
