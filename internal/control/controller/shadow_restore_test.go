package controller

import (
	"testing"
	"time"

	"larkspur/internal/control/store"
	"larkspur/lab/known"
)

// shadowSinceBackup returns a cluster whose shadow has machines, and a backup that lacks it.
func shadowSinceBackup(t *testing.T) (r *rig, backup []byte) {
	r = foundedFrom(t, modelsFile)
	backup = r.leader().Snapshot()
	r.apply(shadowFile)
	r.await("its machines", time.Minute, func() bool { return r.shadowMachines() > 0 && r.steady() })
	return r, backup
}

func expectShadowApartAfterRestore(t *testing.T, who informant) {
	r, backup := shadowSinceBackup(t)
	r.restoreWith(who, backup)
	listed := false
	for range 300 {
		r.RunFor(100 * time.Millisecond)
		for _, v := range r.leader().Config().ConfigSnapshot().Models[0].Versions {
			if v.Version == "v2" {
				listed = true
				r.expect(v.Apart && v.Weight == 0 && v.Shadow == 0, "dispatchers are told %+v", v)
			}
		}
	}
	r.expect(listed && r.shadowMachines() == 0 && r.latest().RatedQPS > 0, "listed is %v, it has %d machines, and the rating is %v", listed, r.shadowMachines(), r.latest().RatedQPS)
}

func TestARestoreKeepsAShadowThatItsBackupLacksFromCallers(t *testing.T) {
	withEach(t, []informant{ownFolder, anotherFolder, aDispatcher}, expectShadowApartAfterRestore)
}

func TestARegistrarTellsARestoreOfAShadow(t *testing.T) {
	t.Parallel()
	r, backup := shadowSinceBackup(t)
	latest := &r.leader().state
	start, err := store.Restore(backup, backup, time.UnixMilli(1<<40))
	r.expect(err == nil, "%v", err)
	restored, err := store.Open(start.Snapshot)
	r.expect(err == nil, "%v", err)
	d := store.NewDraft(&restored.Config)
	restored.HearInformant(d, latest.ReadKeepsake(latest.Keepsake()))
	m := d.Settings().Model("search")
	r.expect(m.Version("v2") != nil && m.IsApart(m.Version("v2")), "the versions are %+v", m.Versions)
}

func TestKnownIssueARestoreThatNobodyInformsKeepsAShadowFromCallers(t *testing.T) {
	known.Issue(t, "neither the cloud nor a worker knows that a version was a shadow")
	t.Parallel()
	expectShadowApartAfterRestore(t, noInformant)
}
