package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/long"
)

// limitsStory is a state without controllers, and what its operator last said.
type limitsStory struct {
	*testing.T
	*rand.Rand
	state   *store.State
	backups []limitsBackup
	now     time.Time
	told    string

	budget  catalog.Money
	revoked bool     // the default tenant
	void    []string // the tokens that were replaced
	// said counts the operator's budgets, words on the default tenant, and tokens. heard is the latest of each in the state's history.
	said, heard [3]int
}

type limitsBackup struct {
	snapshot []byte
	heard    [3]int
}

func (s *limitsStory) must(err error) {
	if err != nil {
		s.Fatalf("%v, after:%s", err, s.told)
	}
}

func (s *limitsStory) open(snapshot []byte) *store.State {
	opened, err := store.Open(snapshot)
	s.must(err)
	return opened
}

func (s *limitsStory) edit(kind int) {
	d := store.NewDraft(&s.state.Config)
	switch kind {
	case 0:
		s.budget = catalog.Money(1 + s.IntN(6))
		d.EditSettings().Budget, d.Change.Set = s.budget, []string{store.BudgetSetting}
		d.Note("budget %d", s.budget)
	case 1:
		s.revoked, d.Change.Set = !defaultRevoked(d.Settings().Tenants), []string{store.TenantSetting + config.DefaultTenant}
		s.must(edits.WriteTenant(d, &edits.TenantEdit{Name: config.DefaultTenant, Revoke: s.revoked, Add: !s.revoked}))
	default:
		s.void, d.Change.Set = append(s.void, d.Settings().Tenants[1].TokenHash), []string{store.TenantSetting + "web"}
		s.must(edits.WriteTenant(d, &edits.TenantEdit{Name: "web", TokenHash: tokenHash(1 + len(s.void))}))
	}
	s.must(s.state.SaveDraft(d))
	s.said[kind]++
	s.heard[kind], s.told = s.said[kind], s.told+s.state.Version.Reason
}

// restore restores any backup beside the latest folder and any other. An earlier release's folders don't say where their
// limits come from, so with those a restore need only be safe.
func (s *limitsStory) restore(exact bool) {
	from, old := s.IntN(len(s.backups)), s.IntN(len(s.backups))
	folders, first := [][]byte{s.state.Snapshot(), s.backups[old].snapshot}, s.IntN(2)
	start, err := store.Restore(s.backups[from].snapshot, folders[first], s.now)
	s.must(err)
	s.state, s.heard = s.open(start.Snapshot), s.backups[from].heard
	s.must(s.state.SaveDraft(s.state.HearFolders([]consensus.Identity{s.open(folders[1-first]).Identity()})))
	if d := store.NewDraft(&s.state.Config); d.KeepCut() {
		s.must(s.state.SaveDraft(d))
	}
	got, source := &s.state.Settings, &s.open(s.backups[from].snapshot).Settings
	s.told += fmt.Sprintf("%d restored beside folder %d: budget %d, %+v", from, old, got.Budget, got.Tenants)
	token, kept := got.Tenants[1].TokenHash, source.Tenants[1].TokenHash
	if got.Budget > s.budget || (s.revoked && !defaultRevoked(got.Tenants)) || (token != "" && slices.Contains(s.void, token)) {
		s.Fatalf("a cut or a revocation was undone:%s", s.told)
	}
	for kind, same := range []bool{got.Budget == source.Budget, defaultRevoked(got.Tenants) == defaultRevoked(source.Tenants), token == kept} {
		if exact && !same && s.heard[kind] == s.said[kind] {
			s.Fatalf("the operator's latest word was undone:%s", s.told)
		}
	}
}

func TestAnyRestoresInARowKeepTheOperatorsLatestLimits(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(1000) {
		s := &limitsStory{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), now: time.UnixMilli(1 << 40), budget: 5}
		s.state = store.NewState()
		d, latest := store.NewDraft(&s.state.Config), seed%2 == 0
		*d.EditSettings() = store.Settings{Budget: s.budget, Tenants: config.Tenants{{Name: config.DefaultTenant, Weight: 1}, {Name: "web", Weight: 1, TokenHash: tokenHash(1)}}}
		if latest {
			d.Change.Lineage = store.Lineage{Cluster: "shop", Epoch: 1}
		}
		d.Note("first settings")
		s.must(s.state.SaveDraft(d))
		for i := range 16 {
			if s.state.Cluster == "" {
				s.state = s.open(inFormat4(s.state.Snapshot()))
			}
			s.backups = append(s.backups, limitsBackup{s.state.Snapshot(), s.heard})
			s.now, s.told = s.now.Add(time.Hour), s.told+fmt.Sprintf("\nbackup %d; ", i)
			if kind := s.IntN(5); kind < len(s.said) {
				s.edit(kind)
			} else {
				s.restore(latest)
			}
		}
	}
}
