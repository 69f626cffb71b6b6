package config

// Identity is a registrar's right to vote at one address. It is kept in the registrar's folder, so it outlasts a restart, and a
// process without that folder needs a new one. Package registrar says how one is got.
type Identity struct {
	ID   uint64 `json:"id"` // random, and never 0
	Addr string `json:"addr"`
	Generation
	// First says that it was given at a founding, when no earlier process can have voted.
	First bool `json:"first,omitempty"`
	// AfterLoss says that the operator gave the word for it while some registrar was silent, or none had kept its folder. Its holder
	// then has no full copy of the IDs to wait for.
	AfterLoss bool `json:"after_loss,omitempty"`
}

// Generation orders the identities of one address.
type Generation struct {
	// Since is when the identity was drawn, in nanoseconds since 1970. It is raised above that of every earlier identity that its
	// registrar has heard of, so a wrong clock doesn't reverse the order.
	Since uint64 `json:"since,omitempty"`
	// Starts counts the starts that followed an orderly stop. A folder may move or be copied at such a stop, and the count tells the
	// one that was started from any that was left behind.
	Starts uint64 `json:"starts,omitempty"`
	// Start is drawn at random by the latest of those starts, so that two copies of one stopped folder differ. It is 0 if it isn't known.
	Start uint64 `json:"start,omitempty"`
}

// Supersedes reports whether a registrar with the other identity must no longer vote. Two different identities with the same Since
// supersede each other, and so do two different starts with the same count.
func (i Identity) Supersedes(other Identity) bool {
	if i.ID == other.ID {
		areRivals := i.Starts == other.Starts && i.Start != other.Start && i.Start != 0 && other.Start != 0
		return i.Starts > other.Starts || areRivals
	}
	return i.ID != 0 && i.Since >= other.Since
}

// IsNewsAfter reports whether the identity should take the place of the one that is known for its address.
func (i Identity) IsNewsAfter(known Identity) bool {
	return i.Supersedes(known) && !known.Supersedes(i)
}

// IdentityAt returns the latest identity that a leader has saved for an address, or the zero one.
func (h Handover) IdentityAt(addr string) Identity {
	for _, i := range h.Identities {
		if i.Addr == addr {
			return i
		}
	}
	return Identity{}
}
