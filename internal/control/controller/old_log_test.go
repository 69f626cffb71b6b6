package controller

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/store"
)

// oldLog returns a log of release 0.5.0, with more changes as that release saved them: the disk shows all but the last as committed.
// A digit sets the budget, d is another change, x revokes the default tenant, and o lets it in again. "lost" is an empty folder.
func oldLog(t *testing.T, changes string) consensus.State {
	if changes == "lost" {
		return consensus.State{}
	}
	s := newStored(t, "format6-shared")
	disk, err := consensus.OpenDisk(s.dirs[0])
	s.must(err)
	log, err := disk.Load()
	s.must(err)
	s.must(disk.Close())
	for _, c := range changes {
		state, err := store.StateOf(&log)
		s.must(err)
		ch := store.Change{Format: 6, Base: state.Version.Number, Parent: state.Version.Hash, Reason: string(c), Settings: &state.Settings}
		switch c {
		case 'd':
			ch.Settings = nil
		case 'x', 'o':
			ch.Settings.Tenants[ch.Settings.Tenants.Index(config.DefaultTenant)].Revoked = c == 'x'
		default:
			ch.Settings.Budget, ch.Set = catalog.Money(c-'0')*catalog.Dollar, []string{store.BudgetSetting}
		}
		last := log.Entries[len(log.Entries)-1]
		log.Commit = last.GetIndex()
		log.Entries = append(log.Entries, &pb.Entry{Term: last.Term, Index: new(log.Commit + 1), Data: store.Encode(ch)})
	}
	return log
}

// startOldLogs restores the first of three such logs that many times, starts the controllers, and returns the first.
func startOldLogs(t *testing.T, times int, logs string) *Controller {
	s := newStored(t, "format6-shared")
	for i, changes := range strings.Fields(logs) {
		log := oldLog(t, changes)
		for ; i == 0 && times > 0; times-- {
			start, err := store.Restore(store.Source(&log), store.Witness(&log).Snapshot(), time.UnixMilli(1<<42-int64(times)))
			s.must(err)
			log = consensus.Refound(3, start.Version.Number, start.Snapshot)
		}
		s.dirs[i] = t.TempDir()
		if log.Snapshot != nil {
			disk, err := consensus.OpenDisk(s.dirs[i])
			s.must(err)
			s.must(errors.Join(disk.Save(log), disk.Close()))
		}
	}
	s.run()
	if s.controllers[0].Config().Version.Number == 0 {
		t.Fatalf("the restore didn't end: %s", s.controllers[0].Status().Recovering)
	}
	return s.controllers[0]
}

// restoreOldLogs says what limits they then keep.
func restoreOldLogs(t *testing.T, times int, logs string) string {
	c := startOldLogs(t, times, logs).Config()
	access := map[bool]string{true: "x", false: "o"}[c.Settings.Tenants[c.Settings.Tenants.Index(config.DefaultTenant)].Revoked]
	return fmt.Sprint(min(c.Settings.Budget, c.Limits.Budget.Amount).USD(), access)
}

func TestARestoreFromAnEarlierReleasesLogKeepsJustWhatWasSaved(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, logs, want string }{
		{"a raise that the others lack", "3d8 3d 3d", "3o"},
		{"one after a saved raise", "358 35 35", "5o"},
		{"one whose number another change has", "3d8 3dd lost", "3o"},
		{"one that another log has gone on without", "3d8 3dddd lost", "3o"},
		{"a tenant's return that the others lack", "3xo 3x 3x", "3x"},
		{"a return that another log has gone on without", "3xo 3xdd lost", "3x"},
		{"a cut that has the number of an unsaved change", "5dd 5d3 5d3", "3o"},
		{"a revocation that has it", "5dd 5dx lost", "5x"},
		{"a saved raise", "38 38 38", "8o"},
		{"one that a cut-off leader lacks", "38 38 3d", "8o"},
		{"one that a follower lacks", "38 3 lost", "8o"},
		{"one that old disks lack", "3dd8 3 3", "8o"},
		{"one that no other folder is left of", "38 lost lost", "8o"},
		{"one that another log has gone on from", "38 38d lost", "8o"},
		{"a return that another log has gone on from", "3xo 3xod lost", "3o"},
	} {
		for times := 1; times <= 2; times++ {
			if got := restoreOldLogs(t, times, c.logs); got != c.want {
				t.Errorf("%s, restored %d times: the limits are %s, and not %s", c.name, times, got, c.want)
			}
		}
	}
}

// That log is the same whether or not its last raise was saved, so the operator must look at the budget before it buys anything.
func TestAnEarlierReleasesOnlyLogGivesNoUnsavedRaise(t *testing.T) {
	t.Parallel()
	c := startOldLogs(t, 1, "3d8 lost lost") // the lost ones ended before the raise
	if !c.state.Unconfirmed() || c.state.Counted() || c.state.Restoration.Fallback == nil {
		t.Errorf("the raise can be spent, or no late informant could take it back: %+v", c.state.Restoration)
	}
}

func TestARaiseInOnlyOneLogOfAnEarlierReleaseIsDroppedAtTheWord(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		last      string
		inAdvance bool
	}{{"8", false}, {"8", true}, {"o", false}, {"o", true}} {
		last, inAdvance := c.last, c.inAdvance
		s := &startOldLogs(t, 1, "3x"+last+" lost lost").state
		s.Restoration.Unheard = inAdvance
		d := store.NewDraft(&s.Config)
		s.ConfirmRestore(d)
		if inAdvance {
			s.EndFallback(d) // as the roll call does
		}
		budget, tenants := min(d.Settings().Budget, cmp.Or(d.Change.Limits, &s.Limits).Budget.Amount), d.Settings().Tenants
		if budget > 3*catalog.Dollar {
			t.Errorf("the budget is $%v, though no other log shows that raise", budget.USD())
		}
		if !defaultRevoked(tenants) {
			t.Error("the default tenant is back")
		}
	}
}
