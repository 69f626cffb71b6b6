package fleet

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/holdings"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/store"
)

// Fleet is what one leader has learnt of its machines. The next leader starts a new one.
type Fleet struct {
	env node.Env
	// These are its sources: the saved version, the dispatchers, the cloud, and the copies on shared machines.
	state    *store.Config
	presence *presence.Tracker
	ledger   *ledger.Ledger
	holdings *holdings.Tracker // nil in a dry run
	hasCloud bool

	firstVersion uint64 // that this term began on
	// entered is when this leader first saw each passing machine in its present stage.
	entered map[string]*entry
	// news names the machines whose instance changed in a way that no round has dealt with yet.
	news     map[string]struct{}
	troubles troubles
	cut      cutProgress
	outages  plan.Outages
	retrials map[string]*retrial // by type
	profiles catalog.Catalog     // as of the previous round
	// vacatingSince is when this leader first saw each machine in Settings.Vacating.
	vacatingSince map[string]time.Duration
}

// New returns the fleet of a leader whose term begins on the saved version. It only reads that version.
func New(env node.Env, saved *store.Config, serving *presence.Tracker, bill *ledger.Ledger, held *holdings.Tracker, hasCloud bool) *Fleet {
	return &Fleet{
		env: env, state: saved, presence: serving, ledger: bill, holdings: held, hasCloud: hasCloud,
		firstVersion: saved.Version.Number, entered: map[string]*entry{}, news: map[string]struct{}{},
		retrials: map[string]*retrial{}, profiles: saved.Settings.Catalog,
	}
}

// ForDryRun returns a fleet that reads a copy of the saved version, and moves no model's copies. It may be counted and surveyed.
// It must not be advanced or reviewed, since it shares its maps with f.
func (f *Fleet) ForDryRun(saved *store.Config) *Fleet {
	other := *f
	other.state, other.holdings = saved, nil
	return &other
}

// InstanceChanged has the next Advance look at a machine, though it may seem to be simply serving.
func (f *Fleet) InstanceChanged(name string) { f.news[name] = struct{}{} }

// Outages returns what the machines' deaths and failed boots say of each zone.
func (f *Fleet) Outages() *plan.Outages { return &f.outages }

// OwnMachine returns a worker of the operator's as a version would list it, if a dispatcher has reported it.
func (f *Fleet) OwnMachine(name string) (store.Machine, bool) {
	own, known := f.presence.OwnMachine(name)
	return store.Machine{Name: name, Type: own.Type, Own: true}, known
}

// cloudAnswers reports whether some call to the cloud has lately succeeded, or been throttled.
func (f *Fleet) cloudAnswers() bool { return f.ledger.Answers() }

// ended reports whether the cloud has said that a machine has ended.
func (f *Fleet) ended(m store.Machine) bool { return f.ledger.Ended(m.CloudID()) }
