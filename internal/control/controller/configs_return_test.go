package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/configs"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/known"
)

// fileRig is a cluster of the operator's own machines. Each keeps the configuration that the file had when it started.
type fileRig struct {
	*rig
	file    string
	digests map[string]string // by machine
}

func withFile(t *testing.T) *fileRig {
	r := &fileRig{rig: ready(t, quick(100, 5)), file: firstFile, digests: map[string]string{}}
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.edit = func(s *config.Summary) {
		for i := range s.Machines {
			if m := &s.Machines[i]; m.Own {
				m.Config = wire.SoleConfig{Scope: wire.ConfigKey(m.Model.Version, "cpu"), Digest: r.digests[m.Name]}
			}
		}
	}
	return r
}

// runOnly starts a machine with a version of the ranker, and then stops the others.
func (r *fileRig) runOnly(version string) {
	name := fmt.Sprint("w", len(r.digests))
	r.digests[name] = r.file
	r.startOwnRunning(name, "ranker/"+version, true)
	r.RunFor(15 * time.Second)
	for other := range r.digests {
		if other != name {
			delete(r.running, other)
		}
	}
	r.RunFor(time.Minute)
}

func (r *fileRig) rollTo(version string) {
	r.change(canaryOf("ranker/"+version, 0, 0))
	r.runOnly(version)
}

// firstVersionsDigests returns those that the dispatchers are told for version 1.
func (r *fileRig) firstVersionsDigests() (digests wire.Digests) {
	for _, v := range r.leader().Config().ConfigSnapshot().Models[0].Versions {
		digests = digests.With(v.Configs["1 cpu"].All()...)
	}
	return digests
}

func TestAVersionThatHasLeftTheListComesBackWithItsConfiguration(t *testing.T) {
	t.Parallel()
	for how, leave := range map[string]func(*fileRig){
		"retired": func(r *fileRig) {
			r.rollTo("2")
			r.change(edits.Edit{Retire: "ranker/1"})
			r.RunFor(15 * time.Second)
		},
		"beyond a rollback's reach":   func(r *fileRig) { r.rollTo("2"); r.rollTo("3"); r.rollTo("4") },
		"replaced before any rollout": func(r *fileRig) { r.runOnly("2"); r.rollTo("3") },
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			r := withFile(t)
			r.runOnly("1")
			r.file = changedFile
			leave(r)
			r.expect(r.model("").Version("1") == nil, "version 1 is still listed")
			r.killControllers()
			r.startControllers()
			r.RunFor(10 * time.Second)
			r.rollTo("1")
			r.expect(r.firstVersionsDigests() == firstFile && len(r.leader().OtherConfigs()) == 1, "its digests are %q", r.firstVersionsDigests())
		})
	}
}

func TestARestoreHearsOfTheConfigurationOfAVersionThatHasLeftTheList(t *testing.T) {
	withEach(t, []informant{ownFolder, aDispatcher}, func(t *testing.T, who informant) {
		r := withFile(t)
		backup := r.leader().Snapshot()
		r.runOnly("1")
		r.file = changedFile
		r.rollTo("2")
		r.change(edits.Edit{Retire: "ranker/1"})
		r.RunFor(15 * time.Second)
		r.restoreWith(who, backup)
		r.RunFor(15 * time.Second)
		r.runOnly("1")
		r.expect(r.firstVersionsDigests() == firstFile, "its digests are %q", r.firstVersionsDigests())
	})
}

func TestAWordOnAConfigurationOutlastsALateInformant(t *testing.T) {
	t.Parallel()
	r := withFile(t)
	backup := r.leader().Snapshot()
	r.runOnly("1")
	keepsake := r.leader().state.Keepsake()
	r.restoreWith(noInformant, backup)
	r.RunFor(30 * time.Second)
	r.change(edits.Edit{AcceptConfig: &edits.AcceptConfig{ModelID: catalog.ParseModelID("ranker/1"), Digest: changedFile}})
	got := r.configsAfterHearing(&r.leader().state, keepsake, "ranker/1")["1 cpu"]
	r.expect(slices.Equal(got.All(), []string{firstFile, changedFile}), "after a registrar's return, the digests are %q", got)
}

func TestControllersThatMayBeOnOldDisksGiveNoVersionItsFirstConfiguration(t *testing.T) {
	t.Parallel()
	r := withFile(t)
	r.runOnly("1")
	state, err := store.Open(r.leader().Snapshot())
	r.must(err)
	d := store.NewDraft(&state.Config)
	state.Settings.Registrars, state.Restoration.RegistrarsRan = []string{"r0"}, true
	state.AwaitRegistrars(d, nil)
	r.must(state.SaveDraft(d))
	r.expect(historyOfConfigs(state, time.Hour) == configs.Awaited, "the next machine to report would decide")
}

func TestKnownIssueATypesFirstMachineTakesNoEditedRuntime(t *testing.T) {
	known.Issue(t, "an edit of the backend looks like a file that was written that way for the type")
	r, _ := reportLaterType(t, false, otherBackend)
	r.expect(!r.savedConfigs()["1 gpu"].Has(otherBackend), "the edited backend is taken for the version's")
}

func TestARestoreThatNobodyInformsTakesNoChangedConfiguration(t *testing.T) {
	t.Parallel()
	r := withFile(t)
	backup := r.leader().Snapshot()
	r.runOnly("1")
	r.killControllers()
	delete(r.running, "w0")
	r.file = changedFile
	r.restoreWith(noInformant, backup)
	r.RunFor(15 * time.Second)
	r.runOnly("1")
	r.expect(!r.firstVersionsDigests().Has(changedFile), "the changed file is taken for the version's")
}
