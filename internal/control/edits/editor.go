package edits

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/members"
	"larkspur/internal/control/store"
)

// Editor writes operators' edits into drafts. It reads the saved state, and reaches the rest of the leader only through Host.
type Editor struct {
	saved *store.State
	Host
	// Loads has the queries a second that each model has lately been sent, as far as that is known.
	Loads map[string]float64
}

// Host is all that an edit needs of the leader.
type Host interface {
	// Time is the time of day, which floors go by.
	Time() time.Time
	HasCloud() bool
	// Rents reports whether machines of a type may be rented at all.
	Rents(*store.Settings, *catalog.Type) bool
	// TypesInUse returns the types that have machines, rented or the operator's.
	TypesInUse(*store.Config) map[string]bool
	HasOwnMachines() bool
	OwnMachine(name string) (store.Machine, bool)
	// ServingVersions returns what the real machines at the dispatchers run, or else the simulated ones.
	ServingVersions(realModel bool) map[catalog.ModelID]bool
	AnyMachineRuns(model string) bool
	// ForgetCanary discards what has been measured of a model's canary.
	ForgetCanary(*store.Model)
	// EditMembers writes the start of a change of the controllers or registrars into a draft, unless it is nil.
	EditMembers(*store.Draft, *members.Vetted) error
}

// NewEditor returns an editor for drafts of a state's next version.
func NewEditor(saved *store.State, h Host) Editor { return Editor{saved: saved, Host: h} }
