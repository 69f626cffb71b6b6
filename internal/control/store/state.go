package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/limits"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/members"
	"larkspur/internal/control/oldformat"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/scale"
	"larkspur/internal/serve/uplink"
)

// HistoryLength is how many of the latest versions are remembered, and how many earlier ones that operators made.
const HistoryLength = 256

// Change is the difference between one version and the next: a command in the log.
type Change struct {
	Format int    `json:"format"`
	Base   uint64 `json:"base"` // the version that it changes
	// Parent is the base's hash. A controller that has another has parted from the rest, and stops.
	Parent string `json:"parent,omitempty"`
	// Lineage is set where it changes.
	Lineage
	// Key is set once, with the first lineage or soon after.
	Key         string       `json:"key,omitempty"`
	Restoration *restoration `json:"restoration,omitempty"`
	// Skip is how many version numbers to leave out.
	Skip uint64 `json:"skip,omitempty"`
	// Loss halts the controllers. A change that has it makes no version.
	Loss *Loss `json:"loss,omitempty"`
	// Nor do Learning and Waits.
	Learning   *Learning          `json:"learning,omitempty"`
	Waits      *Waits             `json:"waits,omitempty"`
	Reason     string             `json:"reason"`
	Settings   *Settings          `json:"settings,omitempty"`
	Rating     *Rating            `json:"rating,omitempty"`
	Membership *config.Membership `json:"roster,omitempty"`
	Retired    []string           `json:"retired,omitempty"` // goes with Membership
	Cutoff     *Cutoff            `json:"cutoff,omitempty"`
	// In a saved change, Patch has what grows with the models in Settings, Rating and Membership.
	Patch *patch `json:"patch,omitempty"`
	// A name appears at most once in Put and Remove together.
	Put    []Machine `json:"put,omitempty"`
	Remove []string  `json:"remove,omitempty"`
	// Requests are saved so that they may be sent. Settled has the tokens of those whose outcome this change saves.
	Requests []provider.Request `json:"requests,omitempty"`
	Settled  []string           `json:"settled,omitempty"`
	// Rebuilt clears Config.Rebuilding, Gathered clears Config.Gathering, and CutUnmet sets Config.CutUnmet.
	Gathered bool `json:"gathered,omitempty"`
	Rebuilt  bool `json:"counted,omitempty"`
	CutUnmet bool `json:"cut_unmet,omitempty"`
	// CutFrom raises Config.CutFrom.
	CutFrom catalog.Money `json:"cut_from,omitempty"`
	// These set the Config's fields of the same names. Limits come from a restore's informants.
	Limits       *limits.Limits       `json:"limits,omitempty"`
	CountedEpoch uint64               `json:"counted_epoch,omitempty"`
	Tag          string               `json:"tag,omitempty"`
	Founding     *bool                `json:"founding,omitempty"`
	OtherTags    *[]string            `json:"other_tags,omitempty"`
	Debts        *[]ledger.Debt       `json:"debts,omitempty"`
	Orphaned     *bool                `json:"orphaned,omitempty"`
	Predecessors *ledger.Predecessors `json:"predecessors,omitempty"`
	// Witnessed raises annals.Witnessed.
	Witnessed uint64 `json:"witnessed,omitempty"`
	// Set names the settings that an operator gave.
	Set []string `json:"set,omitempty"`
	// Undated says that a budget among those may be older than one that this history lacks. See limits.Budget.
	Undated bool `json:"undated,omitempty"`
	// Applied is set if the change applies a file. It has that file's manifest.Patch from the last one.
	Applied *manifest.Fields `json:"applied,omitempty"`
}

// State is the replicated state machine.
type State struct {
	Config
	annals
	describer uplink.Describer
	// OnSaved is called after each version, OnHalted once a loss is saved, and OnWaits after each update of the waits.
	OnSaved, OnHalted, OnWaits func()
	// OnUnreadable is told of a command that this build can't read, or that breaks the hash chain. To skip it would fork the versions.
	OnUnreadable func(error)
}

// NewState returns an empty state that tells nobody of its changes.
func NewState() *State {
	return &State{Config: NewConfig(), OnSaved: func() {}, OnHalted: func() {}, OnWaits: func() {}, OnUnreadable: func(error) {}}
}

// annals is what the state keeps beside the latest version.
type annals struct {
	// History has the latest HistoryLength versions, oldest first.
	History []Version `json:"history"`
	// Edits has the latest versions that operators made, which the leader's own would push out of History within minutes.
	Edits []Version `json:"edits,omitempty"`
	// SetIn gives, by setting, the version in which an operator last set it (order.go).
	SetIn       map[string]uint64 `json:"set_in,omitempty"`
	Restored    uint64            `json:"restored,omitempty"` // the version that the latest restore made
	Restoration restoration       `json:"restoration,omitzero"`
	// Loss is set once the controllers have halted. Only a restore clears it.
	Loss    *Loss                   `json:"loss,omitempty"`
	Learnt  map[string]scale.Memory `json:"learnt,omitempty"` // by stream
	Eras    eras                    `json:"eras,omitempty"`
	Key     string                  `json:"key,omitempty"`  // of the proofs of versions
	Waits   Waits                   `json:"waits,omitzero"` // as a leader last gave them
	Applied AppliedFile             `json:"applied,omitzero"`
	// Tightened is the latest version in which an operator tightened a limit. Witnessed is the latest that most registrars are known to
	// have synced (witnessed.go).
	Tightened uint64 `json:"tightened,omitempty"`
	Witnessed uint64 `json:"witnessed,omitempty"`
	// Successions are the changes of the controllers before the latest.
	Successions []members.Succession `json:"successions,omitempty"`
}

// snapshot is the saved form of a whole State. A backup is one too.
type snapshot struct {
	Format   int       `json:"format"`
	Config   Config    `json:"config"`
	Patch    *patch    `json:"patch,omitempty"`
	Machines []Machine `json:"machines"`
	annals
}

// errStale refuses a change whose base is no longer the latest version.
var errStale = errors.New("another version was saved meanwhile")

// After returns the summary of the version that a change would make, without its hash, or why it can't be saved.
//
// This is where the package's invariant is checked. A change without requests may leave the liability over the budget,
// as a cut does until its evicted machines have been released. It adds nothing to the bill.
func (c *Config) After(ch *Change) (Version, error) {
	v := c.Version
	if ch.Base != v.Number {
		return v, errStale
	}
	v.Number, v.Hash, v.Reason = v.Number+1+ch.Skip, "", ch.Reason
	count := func(m Machine, n int) {
		if m.InPool() {
			v.Machines += n
			v.Spend += m.Price * catalog.Money(n)
		}
	}
	for _, m := range ch.Put {
		count(c.machines[m.Name], -1)
		count(m, 1)
	}
	for _, name := range ch.Remove {
		count(c.machines[name], -1)
	}
	if ch.Settings != nil {
		v.Budget = ch.Settings.Budget
	}
	if ch.Rating != nil {
		v.RatedQPS = ch.Rating.QPS
	}
	if v.Spend > v.Budget {
		return v, fmt.Errorf("a pool of $%.2f an hour is over the budget of $%.2f", v.Spend.USD(), v.Budget.USD())
	}
	if len(ch.Requests) == 0 {
		return v, nil
	}
	counted := c.Counted() || ch.CountedEpoch != 0 || ch.Format <= oldformat.Latest // which saved no proof
	return v, ledger.CheckRequests(ch.Requests, counted, c.LiabilityAfter(ch)+cmp.Or(ch.Predecessors, &c.Predecessors).Bill, v.Budget)
}

// Apply implements consensus.StateMachine. It returns an error or nil.
//
// A command that is refused here stays in the log. Every controller refuses it alike, so it is as if it had never been
// sent.
func (s *State) Apply(command []byte) any {
	var ch Change
	if err := decode(command, &ch, &ch.Format); err != nil {
		s.OnUnreadable(err)
		return err
	}
	if s.Loss == nil && ch.Loss != nil {
		s.Loss = ch.Loss
		if ch.Format <= oldformat.Latest {
			s.Loss.migrate(command)
		}
		s.OnHalted()
	}
	switch {
	case s.Loss != nil:
		return consensus.ErrNotLeader
	case ch.Waits != nil:
		s.Waits = *ch.Waits
		s.OnWaits()
		return nil
	case ch.Learning != nil:
		s.learn(ch.Learning)
		return nil
	}
	ch.unpack(&s.Config)
	v, err := s.After(&ch)
	if err != nil {
		return err
	}
	if ch.Parent != "" && ch.Parent != s.Version.Hash {
		err := fmt.Errorf("the hash chain is %w: version %d has hash %s here, and the next version follows %s",
			consensus.ErrDamaged, ch.Base, s.Version.Hash, ch.Parent)
		s.OnUnreadable(err)
		return err
	}
	sum := sha256.Sum256(append([]byte(s.Version.Hash), command...))
	v.Hash = hex.EncodeToString(sum[:16])
	s.Version = v
	s.format = max(s.format, ch.Format)
	s.Founding = *cmp.Or(ch.Founding, &s.Founding)
	s.Lineage, s.Key = cmp.Or(ch.Lineage, s.Lineage), cmp.Or(s.Key, ch.Key)
	s.Restoration = *cmp.Or(ch.Restoration, &s.Restoration)
	s.noteEra(s.Epoch, v.Number)
	s.Rebuilding, s.Tag = s.Rebuilding && !ch.Rebuilt, cmp.Or(ch.Tag, s.Tag)
	s.Gathering = s.Gathering && !ch.Gathered
	s.OtherTags, s.Debts = *cmp.Or(ch.OtherTags, &s.OtherTags), *cmp.Or(ch.Debts, &s.Debts)
	s.noteUnmetCut(&ch)
	s.Predecessors, s.CountedEpoch = *cmp.Or(ch.Predecessors, &s.Predecessors), cmp.Or(ch.CountedEpoch, s.CountedEpoch)
	s.Limits, s.Orphaned = *cmp.Or(ch.Limits, &s.Limits), *cmp.Or(ch.Orphaned, &s.Orphaned)
	if ch.Format <= oldformat.Latest {
		s.Limits.Merge(oldformat.HeardIn(command))
	}
	s.noteSet(ch.Set)
	s.noteWitnessed(&ch)
	if ch.Applied != nil {
		s.Applied = AppliedFile{manifest.Patched(s.Applied.Fields, *ch.Applied), v.Number, cmp.Or(s.Applied.First, v.Number)}
	}
	if ch.Settings != nil {
		s.noteLimits(&ch)
		s.noteSuccession(&ch)
		s.Settings = *ch.Settings
		maps.DeleteFunc(s.Learnt, func(stream string, _ scale.Memory) bool {
			return stream != "" && s.Settings.Model(stream) == nil && s.Settings.Pipeline(stream) == nil
		})
	}
	s.noteUnidentified(ch.Format)
	s.noteEarlierRestore(ch.Format)
	if ch.Rating != nil {
		s.Rating = *ch.Rating
	}
	if ch.Cutoff != nil {
		s.Cutoff = *ch.Cutoff
	}
	if ch.Membership != nil {
		s.Membership, s.Retired = *ch.Membership, ch.Retired
		s.Membership.Version = v.Number
	}
	for _, m := range ch.Put {
		s.put(m)
	}
	for _, name := range ch.Remove {
		s.remove(name)
	}
	if len(ch.Requests)+len(ch.Settled) > 0 {
		s.setRequests(s.RequestsAfter(&ch))
	}
	s.History = append(s.History[max(0, len(s.History)+1-HistoryLength):], v)
	if repeatsFile := ch.Applied == nil && slices.Contains(ch.Set, FileSetting); len(ch.Set) > 0 && !repeatsFile {
		s.Edits = append(s.Edits[max(0, len(s.Edits)+1-HistoryLength):], v)
	}
	if ch.Format <= oldformat.Latest {
		s.migrate(command)
	}
	s.OnSaved()
	return nil
}

// noteLimits takes the operator's words from the latest change, before its settings replace the previous ones.
func (s *State) noteLimits(ch *Change) {
	here, budget := limits.Stamp{Epoch: s.Epoch, Version: s.Version.Number}, ch.Settings.Budget
	// Neither the first version nor one of format 1 names what it sets.
	if slices.Contains(ch.Set, BudgetSetting) || (budget != s.Settings.Budget && budget != s.Limits.Budget.Amount) {
		if word := s.Limits.Budget.Amount; word > s.Settings.Budget && word != budget && ch.Format > oldformat.Latest { // a restore gave that raise up
			s.Limits.NoteFormer(word)
		}
		s.Limits.Budget = s.nextWord(budget, here, ch.Undated)
	}
	if was := s.Settings.Budget; was != budget && was > 0 && ch.Format > oldformat.Latest {
		s.Limits.NoteFormer(was)
	}
	s.Limits.Revision = max(s.Limits.Revision, ch.Settings.Revision)
	s.Limits.NoteTenants(s.Settings.Tenants, ch.Settings.Tenants, here)
}

// Snapshot implements consensus.StateMachine.
func (s *State) Snapshot() []byte {
	c := s.Config
	ch := (&Change{Settings: &s.Settings, Rating: &s.Rating, Membership: &s.Membership}).packed(new(Config))
	c.Settings, c.Rating, c.Membership = *s.Settings.bare(), *ch.Rating, *ch.Membership
	return snapshot{max(protocolFormat, s.format), c, ch.Patch, s.All(), s.annals}.encode()
}

// Restore implements consensus.StateMachine.
func (s *State) Restore(data []byte) error {
	snap := snapshot{Config: NewConfig()}
	if err := snap.decode(data); err != nil {
		return err
	}
	ch := Change{Settings: &snap.Config.Settings, Rating: &snap.Config.Rating, Membership: &snap.Config.Membership, Patch: snap.Patch}
	ch.unpack(new(Config))
	s.Config, s.annals = snap.Config, snap.annals
	s.Settings = *ch.Settings
	s.format = snap.Format
	s.noteUnidentified(snap.Format)
	s.noteEarlierRestore(snap.Format)
	if len(s.Eras) == 0 {
		for _, v := range s.History {
			s.noteEra(0, v.Number)
		}
	}
	if snap.Format <= oldformat.Latest {
		s.Limits = oldformat.LimitsOf(data)
		s.migrate(data)
		s.Loss.migrate(data)
	}
	s.OnWaits()
	for _, m := range snap.Machines {
		s.put(m)
	}
	s.setRequests(s.Requests)
	if s.Version.Number > 0 {
		s.OnSaved()
	}
	return nil
}

// AppliedFile is the file that was applied last. A cluster that an earlier release founded has none at first.
type AppliedFile struct {
	Fields  manifest.Fields `json:"fields"`
	Version uint64          `json:"version"` // that saved it
	First   uint64          `json:"first"`   // the version that saved the first file of all
}

// Learning is a command that saves what a scaler has learnt. It makes no version, and it has no base, so an earlier
// release skips it as stale.
type Learning struct {
	Stream string `json:"stream,omitempty"`
	scale.Update
}

func (s *State) learn(l *Learning) {
	if s.Learnt == nil {
		s.Learnt = map[string]scale.Memory{}
	}
	memory := s.Learnt[l.Stream]
	memory.Apply(l.Update)
	s.Learnt[l.Stream] = memory
}

// Waits says how long each of the leader's waits has lasted, so that the next leader needn't start them again.
type Waits struct {
	ledger.Waits
	// Missing has the serving machines that have been at no dispatcher for MissingAfter or more.
	Missing map[string]time.Duration `json:"missing,omitempty"`
}
