package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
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
	withEach(t, []informant{ownFolder, anotherFolder, aDispatcher, noInformant}, expectShadowApartAfterRestore)
}

// knowledge is what each kind of informant knows of one version.
type knowledge struct{ registrar, dispatcher *uplink.Used }

func (r *rig) knowledge() knowledge {
	s := &r.leader().state
	return knowledge{s.ReadKeepsake(s.Keepsake()), new(uplink.UsedOf(s.Published()))}
}

// restoredState restores a backup that hears those informants in turn. Before and after each, the cloud shows the versions that run.
func (r *rig) restoredState(backup []byte, running []string, heard ...*uplink.Used) *store.State {
	start, err := store.Restore(backup, backup, time.UnixMilli(1<<40))
	r.must(err)
	s, err := store.Open(start.Snapshot)
	r.must(err)
	for i := range len(heard) + 1 {
		d := store.NewDraft(&s.Config)
		if i > 0 {
			s.HearInformant(d, heard[i-1])
		}
		for _, id := range running {
			d.ListRunning([]store.Sighting{{ModelID: catalog.ParseModelID(id)}})
		}
		r.must(s.SaveDraft(d))
	}
	return s
}

// mayAnswer returns the versions of the default model that dispatchers may give a query which names none.
func mayAnswer(s *store.State) (versions []string) {
	m := s.ConfigSnapshot().Models[0]
	for _, v := range slices.DeleteFunc(m.Versions, func(v config.ModelVersion) bool { return v.Apart || v.Version == "" }) {
		versions = append(versions, v.Version)
	}
	return slices.Concat(versions, m.Only)
}

func TestOnlyAVersionThatIsKnownToHaveServedAnswersAfterARestore(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	backup := r.leader().Snapshot()
	r.apply(modelsFile.with("v1", "v2"))
	r.RunFor(30 * time.Second)
	served := r.knowledge()
	r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
	r.RunFor(30 * time.Second)
	listsIt := r.leader().Snapshot()
	r.apply(shadowFile)
	r.await("its machines", time.Minute, func() bool { return r.shadowMachines() > 0 && r.steady() })
	shadow := r.knowledge()
	for name, c := range map[string]struct {
		backup  []byte
		heard   []*uplink.Used
		answers bool
	}{
		"nobody":                            {backup, nil, false},
		"nobody, and the backup lists it":   {listsIt, nil, false},
		"a registrar that saw it serve":     {backup, []*uplink.Used{served.registrar}, true},
		"a dispatcher that saw it serve":    {backup, []*uplink.Used{served.dispatcher}, true},
		"a registrar that saw the shadow":   {backup, []*uplink.Used{shadow.registrar}, false},
		"a stale dispatcher, and then that": {backup, []*uplink.Used{served.dispatcher, shadow.registrar}, false},
		"that, and then a stale dispatcher": {backup, []*uplink.Used{shadow.registrar, served.dispatcher}, false},
	} {
		got := mayAnswer(r.restoredState(c.backup, []string{"search/v2"}, c.heard...))
		r.expect(slices.Contains(got, "v2") == c.answers, "with %s, %v may answer", name, got)
	}
}

func TestARestoreFromBeforeTheFirstRolloutTakesNoShadowsMachines(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, plainFile)
	backup := r.leader().Snapshot()
	r.change(edits.Edit{DemandQPS: new(400.0)})
	open := r.knowledge()
	r.change(r.applying(plainFile + "models: [{name: ranker, version: v1, canary: 0, versions: [{name: v2, shadow: 0.5}]}]\n"))
	r.RunFor(time.Minute)
	listed := r.knowledge()
	for i, heard := range [][]*uplink.Used{nil, {open.dispatcher}, {listed.registrar}, {listed.dispatcher}} {
		got := mayAnswer(r.restoredState(backup, nil, heard...))
		r.expect(slices.Contains(got, "1") && slices.Contains(got, "v1") == (i >= 2) && !slices.Contains(got, "v2"), "in case %d, %v may answer", i, got)
	}
	// The registrars confirm the restore, so they know whether a shadow may run.
	for kept, takesAny := range map[*uplink.Used]bool{open.registrar: true, listed.registrar: false} {
		s := r.restoredState(backup, nil, kept)
		s.Restoration.Voters, s.Restoration.Unconfirmed.Witnesses = []string{"r0"}, []string{"r0"}
		d := store.NewDraft(&s.Config)
		s.HearWitnesses(d, nil)
		r.must(s.SaveDraft(d))
		r.expect(!s.Unconfirmed() && (s.ConfigSnapshot().Models[0].Only == nil) == takesAny, "it takes %v", mayAnswer(s))
	}
}

func TestARestoreTakesTheVersionThatAnOpenModelsWorkersRan(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 5))
	r.startOwnRunning("w1", "ranker/7", true)
	r.RunFor(15 * time.Second)
	got := mayAnswer(r.restoredState(r.leader().Snapshot(), nil))
	r.expect(slices.Contains(got, "7"), "%v may answer", got)
}

func TestAShadowKeepsItsOwnProfilesWhoeverTellsARestoreOfItFirst(t *testing.T) {
	t.Parallel()
	r, backup := shadowSinceBackup(t)
	slower := r.initial.Catalog
	slower.Types = catalog.Retagged(slower.TypesOf("search/v1"), "")
	slower.Type("cheap").Slots = 3
	r.change(edits.Edit{Model: "search/v2", Catalog: &slower})
	known := r.knowledge()
	s := r.restoredState(backup, []string{"search/v2"}, known.registrar, known.dispatcher)
	got := s.Settings.Catalog.Find("search/v2:cheap")
	r.expect(got != nil && got.Slots == 3, "its type is %+v", got)
}

// Version 2 was a shadow at the backup, or wasn't listed. It has had every shopper since, and takes more features.
func TestAnyInformantTellsARestoreOfALaterVersionsWeightAndFeatures(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	before, wide := r.leader().Snapshot(), r.initial.Catalog
	wide.Types, wide.Features = catalog.Retagged(wide.TypesOf("search/v1"), ""), 8
	r.apply(modelsFile.with("canary: 0", "canary: 0, versions: [{name: v2, shadow: 0.5}]"))
	withShadow := r.leader().Snapshot()
	r.rollOut("search/v2")
	promoted := r.knowledge()
	third := canaryOf("search/v3", 0, 0)
	third.Rollout.Catalog = &wide
	r.change(third)
	r.RunFor(time.Minute)
	widened := r.knowledge()
	for i, c := range []struct {
		backup   []byte
		heard    *uplink.Used
		version  string
		features int
	}{
		{withShadow, promoted.registrar, "v2", 0}, {withShadow, promoted.dispatcher, "v2", 0},
		{before, widened.registrar, "v3", 8}, {before, widened.dispatcher, "v3", 8},
	} {
		for _, shownFirst := range [][]string{nil, {"search/" + c.version}} {
			m := r.restoredState(c.backup, shownFirst, c.heard).Settings.Model("search")
			v := m.Version(c.version)
			r.expect(v.Weight == config.WholeWeight && m.FeaturesOf(v) == c.features && m.FeaturesOf(m.Version("v1")) == 0, "in case %d, the model is %+v", i, m)
		}
	}
}

func TestAProvenVersionStandsInAgainOnceTheRegistrarsKnowItIsNoShadow(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	r.apply(modelsFile.with("v1", "v2"))
	r.RunFor(30 * time.Second)
	backup, plain := r.leader().Snapshot(), r.knowledge()
	r.apply(modelsFile.with("v1", "v2", "canary: 0", "canary: 0, versions: [{name: v1, shadow: 0.5}]"))
	for kept, answers := range map[*uplink.Used]bool{plain.registrar: true, r.knowledge().registrar: false} {
		s := r.restoredState(backup, nil, kept)
		r.expect(!slices.Contains(mayAnswer(s), "v1"), "it stands in before the confirmation")
		s.Restoration.Voters, s.Restoration.Unconfirmed.Witnesses = []string{"r0"}, []string{"r0"}
		d := store.NewDraft(&s.Config)
		s.HearWitnesses(d, nil)
		r.must(s.SaveDraft(d))
		r.expect(slices.Contains(mayAnswer(s), "v1") == answers, "%v may answer", mayAnswer(s))
	}
}

func TestAProvenVersionStandsInAgainAfterASecondRestoreDuringTheWait(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	r.apply(modelsFile.with("v1", "v2"))
	r.RunFor(30 * time.Second)
	s := r.restoredState(r.restoredState(r.leader().Snapshot(), nil).Snapshot(), nil, r.knowledge().registrar)
	s.Restoration.Voters, s.Restoration.Unconfirmed.Witnesses = []string{"r0"}, []string{"r0"}
	d := store.NewDraft(&s.Config)
	s.HearWitnesses(d, nil)
	r.must(s.SaveDraft(d))
	r.expect(slices.Contains(mayAnswer(s), "v1"), "%v may answer", mayAnswer(s))
}
