package controller

import (
	"maps"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
	"larkspur/lab/cloud"
)

// takenBackSinceBackup returns a cluster that has gone from v2 to an earlier version, and a backup from while v2 had every shopper.
func takenBackSinceBackup(t *testing.T, goBack func(*rig)) (r *rig, backup []byte) {
	r = foundedFrom(t, modelsFile)
	r.apply(modelsFile.with("v1", "v2"))
	r.RunFor(30 * time.Second)
	backup = r.leader().Snapshot()
	goBack(r)
	r.RunFor(30 * time.Second)
	return r, backup
}

func rollBack(r *rig) { r.change(edits.Edit{Rollback: &edits.RollbackEdit{}}) }

func (r *rig) expectOnly(version string) {
	r.t.Helper()
	m := r.model("search")
	r.expect(maps.Equal(m.Aims(), map[string]int{version: config.WholeWeight}) && m.Heaviest().Version == version && !m.Rollout.Active() &&
		r.leader().Config().ModelRating(m) > 0, "the model is %+v", m)
}

func TestARollbackOutlivesABackupThatWantsTheVersion(t *testing.T) {
	for version, goBack := range map[string]func(*rig){
		"v1": rollBack,
		"v3": func(r *rig) { rollBack(r); r.RunFor(30 * time.Second); r.rollOut("search/v3") },
	} {
		t.Run(version, func(t *testing.T) {
			withEach(t, informants, func(t *testing.T, who informant) {
				r, backup := takenBackSinceBackup(t, goBack)
				r.restoreWith(who, backup)
				for range 300 {
					r.RunFor(100 * time.Millisecond)
					for _, d := range r.dispatchers {
						for i := 0; d.snapshot != nil && i < len(d.snapshot.Models[0].Versions); i++ {
							v := d.snapshot.Models[0].Versions[i]
							r.expect(v.Version != "v2" || v.Weight == 0, "dispatchers are told %+v", v)
						}
					}
				}
				r.apply(modelsFile.with("v1", "v2")) // the backup's last file
				r.RunFor(10 * time.Second)
				r.expectOnly(version)
				r.rollOut("search/v2")
				r.RunFor(15 * time.Second)
				r.expectOnly("v2")
			})
		})
	}
}

func TestALateRegistrarRepeatsARollbackUnlessACommandHasComeSince(t *testing.T) {
	t.Parallel()
	for _, want := range []string{"v1", "v4"} {
		r, backup := takenBackSinceBackup(t, rollBack)
		keepsake := r.leader().state.Keepsake()
		r.restoreWith(noInformant, backup)
		r.RunFor(time.Minute)
		r.expectOnly("v2")
		if want == "v4" {
			r.change(canaryOf("search/v4", 0, 0))
		}
		r.leader().leader.vetKeepsake("r0", keepsake)
		r.RunFor(time.Minute)
		r.expectOnly(want)
	}
}

func TestARestoreKeepsItsBackupsOwnLatestRollback(t *testing.T) {
	t.Parallel()
	r, _ := takenBackSinceBackup(t, rollBack)
	r.apply(modelsFile)
	backup := r.leader().Snapshot()
	r.rollOut("search/v3")
	r.restoreWith(aDispatcher, backup)
	r.RunFor(time.Minute)
	r.refuses(modelsFile.with("v1", "v2"), edits.ErrConflict, "it has been rolled back")
}

// The backup has a canary, and the other version's machines are lost with the controllers.
func TestARestoreGivesACanaryNoMoreShoppersBecauseOnlyItsMachinesAreLeft(t *testing.T) {
	t.Parallel()
	r := newRigOn(t, 1, quick(40, 1500), &cloud.Habits{ListLag: 40 * time.Second})
	r.await("the first pool", 10*time.Second, r.steady)
	r.change(canaryOf("ranker/2", 10, time.Hour))
	r.await("the canary's shoppers", time.Minute, func() bool { return r.weight("2") == 10 })
	r.RunFor(time.Minute)
	backup := r.leader().Snapshot()
	maps.DeleteFunc(r.running, func(_ string, m cloud.Machine) bool { return runs(m).Version != "2" })
	r.restoreWith(noInformant, backup)
	for range 200 {
		r.RunFor(100 * time.Millisecond)
		r.expect(r.weight("2") <= 10, "it has a weight of %d", r.weight("2"))
	}
}

// A restore, like a wait on old disks, takes numbers above the informant's without having heard it.
func TestASecondRestoreRepeatsARollbackUnlessACommandHasComeSince(t *testing.T) {
	t.Parallel()
	r, backup := takenBackSinceBackup(t, rollBack)
	known := r.knowledge()
	again := r.restoredState(r.restoredState(backup, nil).Snapshot(), nil, known.registrar)
	r.expect(again.Settings.Model("search").Aims()["v1"] == config.WholeWeight, "the rollback is lost")

	r.restoreWith(noInformant, backup)
	r.rollOut("search/v3", "search/v2")
	again = r.restoredState(r.restoredState(r.leader().Snapshot(), nil).Snapshot(), nil, known.registrar)
	r.expect(again.Settings.Model("search").Aims()["v2"] == config.WholeWeight, "the later rollout is lost")
}

func TestAnEndedArmStaysEndedThoughTheBackupHasARollbackOfIt(t *testing.T) {
	t.Parallel()
	r := armWithStepRolledBack(t)
	backup := r.leader().Snapshot()
	r.stepArm(0)
	aims := r.restoredState(backup, nil, r.knowledge().dispatcher).Settings.Model("search").Aims()
	r.expect(aims["v2"] == 0, "it aims for %v", aims)
}

func TestARollbackDuringTheWaitStillHearsWhichVersionServes(t *testing.T) {
	t.Parallel()
	for later, want := range map[string]string{"search/v3": "v3", "": "v1"} {
		r, backup := takenBackSinceBackup(t, func(r *rig) {
			if later == "" { // so the registrar knows of no rollback
				r.change(edits.Edit{DemandQPS: new(400.0)})
				return
			}
			rollBack(r)
			r.RunFor(30 * time.Second)
			r.rollOut(later)
		})
		keepsake := r.leader().state.Keepsake()
		r.unconfirmed = true
		r.restoreWith(noInformant, backup)
		r.RunFor(10 * time.Second)
		r.change(edits.Edit{Rollback: &edits.RollbackEdit{Now: true}})
		r.leader().leader.vetKeepsake("r0", keepsake)
		r.RunFor(10 * time.Second)
		m := r.model("search")
		r.expect(m.Aims()["v2"] == 0 && (m.Version(want).Weight == config.WholeWeight || m.Aims()[want] == config.WholeWeight), "the model is %+v", m)
		r.expect(later == "" || r.leader().Config().ModelRating(m) > 0, "it isn't rated")
	}
}

func TestALateRegistrarUndoesNoRolloutThoughALaterOneWasRolledBack(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	backup := r.leader().Snapshot()
	r.rollOut("search/v2")
	rollBack(r)
	r.RunFor(30 * time.Second)
	keepsake := r.leader().state.Keepsake()
	r.restoreWith(noInformant, backup)
	r.RunFor(time.Minute)
	r.rollOut("search/v2", "search/v3")
	rollBack(r)
	r.RunFor(30 * time.Second)
	r.leader().leader.vetKeepsake("r0", keepsake)
	r.RunFor(time.Minute)
	r.expectOnly("v2")
}

// armWithStepRolledBack returns a cluster in which v2 has a weight of 20, after a step to more was rolled back.
func armWithStepRolledBack(t *testing.T) *rig {
	r := foundedFrom(t, modelsFile)
	r.stepArm(20)
	r.stepArm(100)
	rollBack(r)
	r.RunFor(20 * time.Second)
	return r
}

func (r *rig) stepArm(weight int) {
	arm := canaryOf("search/v2", 0, 0)
	arm.Rollout.Weight = weight
	r.change(arm)
	r.RunFor(20 * time.Second)
}

func TestARestoreTakesNoLaterRolloutForARollbackThatItsBackupHas(t *testing.T) {
	t.Parallel()
	r := armWithStepRolledBack(t)
	backup := r.leader().Snapshot()
	r.rollOut("search/v3")
	aims := r.restoredState(backup, nil, r.knowledge().dispatcher).Settings.Model("search").Aims()
	r.expect(aims["v2"] == 20 && aims["v3"] == 0, "it aims for %v", aims)
}

func TestAnArmThatWasTakenBackTwiceStaysEndedAfterALaterRollout(t *testing.T) {
	t.Parallel()
	r := armWithStepRolledBack(t)
	backup := r.leader().Snapshot()
	r.stepArm(0)
	r.rollOut("search/v3")
	aims := r.restoredState(backup, nil, r.knowledge().dispatcher).Settings.Model("search").Aims()
	r.expect(aims["v2"] == 0, "it aims for %v", aims)
}
