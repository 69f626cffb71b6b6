package controller

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
)

// awaitSettings waits until some order lists a version, and all that do give it those settings.
func (r *rig) awaitSettings(id string, want wire.ModelSettings) {
	r.t.Helper()
	r.await(id+"'s settings in every order", time.Minute, func() (listed bool) {
		for _, h := range r.holdings {
			for _, w := range h.Order.Versions {
				if w.String() == id && w.Settings != want {
					return false
				}
				listed = listed || w.String() == id
			}
		}
		return listed
	})
}

func (r *rig) awaitRollout(model string) {
	r.t.Helper()
	r.await("the rollout's end", 2*time.Minute, func() bool { return r.model(model).Rollout.Phase == rollout.Done })
}

func TestAVersionKeepsItsOwnSettingsOnEveryMachine(t *testing.T) {
	t.Parallel()
	first := sharedFile.with("share: 3,", "share: 3, per_row: '*', per_query: history,")
	settings := wire.ModelSettings{PerRow: "*", PerQuery: "history"}
	r := foundedFrom(t, first)
	r.awaitSettings("search/v1", settings)
	r.awaitSettings("ads/1", wire.ModelSettings{})

	r.refuses(first.with("per_query: history", "per_query: age"), edits.ErrInvalid, "need a new version")
	r.refuses(first.with("{name: ads,", "{name: ads, per_row: x,"), edits.ErrInvalid, "need a new version")
	r.apply(first.with("share: 3,", "share: 3, sample_file: new.json,"))
	settings.SampleFile = "new.json"
	r.awaitSettings("search/v1", settings)

	r.apply(sharedFile.with("version: v1", "version: v2"))
	r.awaitSettings("search/v2", wire.ModelSettings{})
	r.awaitRollout("search")
	r.change(edits.Edit{Rollback: &edits.RollbackEdit{Model: "search"}})
	r.awaitSettings("search/v1", settings)
	r.RunFor(time.Minute)

	_, err := r.try(rolloutOf("search/v3"), false)
	r.expect(errors.Is(err, edits.ErrInvalid) && strings.Contains(err.Error(), "roll it out by a file"), "a command that gives no settings got %v", err)
	r.change(rolloutOf("ads/2"))
	r.awaitSettings("ads/2", wire.ModelSettings{})
	r.awaitRollout("ads")
	r.expectFaithfulExport()
}

func TestTheVersionAfterARollbackHasItsFilesSettingsAndSize(t *testing.T) {
	t.Parallel()
	for _, overwrites := range []bool{false, true} {
		r := foundedFrom(t, sharedFile.with("share: 3,", "share: 3, per_row: '*',"))
		r.apply(sharedFile.with("v1, memory_gb: 2", "v2, memory_gb: 3"))
		r.awaitRollout("search")
		r.change(edits.Edit{Rollback: &edits.RollbackEdit{Model: "search"}})
		r.RunFor(time.Minute)
		third := r.applying(sharedFile.with("v1, memory_gb: 2", "v3, memory_gb: 3"))
		if overwrites {
			third.Apply.Overwrite = []string{"models.search.version"}
		} else {
			r.refuses(sharedFile, edits.ErrInvalid, "search/v1 has {per_row: *}")
			r.apply(sharedFile.with("share: 3,", "share: 3, per_row: '*',"))
		}
		r.expect(len(r.change(third).Report.Kept) == 0, "it kept something")
		r.awaitSettings("search/v3", wire.ModelSettings{})
		r.expect(r.model("search").Version("v3").MemoryGB == 3, "it is %+v", r.model("search").Version("v3"))
	}
}

func TestAVersionReturnsWithItsOwnSettings(t *testing.T) {
	t.Parallel()
	first, whole := sharedFile.with("share: 3,", "share: 3, per_row: [],"), wire.ModelSettings{PerRow: wire.NoRows}
	r, perRow := foundedFrom(t, first), first.with("[],", "'*',")
	for _, version := range []string{"v2", "v3"} {
		r.apply(perRow.with("v1, memory_gb: 2", version+", memory_gb: 3"))
		r.awaitRollout("search")
		r.RunFor(time.Minute)
		r.refuses(perRow, edits.ErrInvalid, "search/v1 has {per_row: []}")
	}
	r.expect(r.model("search").Version("v1") == nil, "it is still listed")
	r.change(rolloutOf("search/v1"))
	r.awaitSettings("search/v1", whole)
	r.expect(r.model("search").Version("v1").MemoryGB == 2, "it is %+v", r.model("search").Version("v1"))
	r.awaitRollout("search")
	r.expectFaithfulExport()
}

func TestNoMixOfFilesAndCommandsGivesAVersionAnothersSettings(t *testing.T) {
	t.Parallel()
	keys := []string{"", ", per_row: '*'", ", per_row: []", ", per_row: x, per_query: y"}
	r, listings := foundedFrom(t, sharedFile), 0
	for seed := range uint64(150) {
		draw, story := rand.New(rand.NewPCG(seed, 0)), ""
		s, err := store.Open(r.leader().Snapshot())
		r.must(err)
		ed, fixed := edits.NewEditor(s, host{r.leader().leader.copy(false)}), map[string]wire.ModelSettings{"search/v1": {}, "ads/1": {}}
		for step := range 25 {
			n := draw.IntN(5)
			version := fmt.Sprint("v", 1+n)
			if draw.IntN(4) == 0 { // the other files give a version the same keys each time
				n++
			}
			f := sharedFile.with("v1", version+keys[n%len(keys)], "name: ads", "name: ads, version: "+version+keys[(n+1)%len(keys)]) +
				settingsFile(fmt.Sprint("revision: ", step))
			d, e := store.NewDraft(&s.Config), r.applying(f, []string{"models.search.version", "models.ads.version"}[:draw.IntN(3)]...)
			given := map[string]wire.ModelSettings{}
			switch draw.IntN(3) {
			case 0:
				e = randomCommand(draw, &e.Apply.File.Catalog)
			case 1:
				endRollouts(draw, d)
			}
			if e.Apply != nil {
				for _, m := range e.Apply.File.Models {
					given[m.Name+"/"+version] = m.ModelSettings
				}
			}
			if d.Empty() && ed.Write(d, e) != nil {
				continue
			}
			r.must(s.SaveDraft(d))
			story += s.Version.Reason + "\n"
			s.Settings.EachVersion(func(m *store.Model, v *store.ModelVersion) {
				if _, known := fixed[m.ID(v)]; !known {
					fixed[m.ID(v)], listings = given[m.ID(v)], listings+1
				}
				r.expect(v.Settings == fixed[m.ID(v)], "seed %d: %s has %+v for %+v, after\n%s", seed, m.ID(v), v.Settings, fixed[m.ID(v)], story)
			})
		}
	}
	r.expect(listings > 450, "only %d versions were listed", listings)
}

func TestVersionsThatShareTheShoppersMayDifferInTheirSettings(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	r.apply(sharedFile.with("{name: ads,", "{name: ads, per_row: x,"))
	r.await("the shared pool", 2*time.Minute, r.allShared)
	r.awaitSettings("ads/1", wire.ModelSettings{PerRow: "x"})
	r.apply(sharedFile.with("{name: ads,", "{name: ads, per_row: x,", "version: v1", "version: {v1: 0.3, v2: 0.7}, versions: [{name: v2, per_row: y}]"))
	r.awaitSettings("search/v2", wire.ModelSettings{PerRow: "y"})
	r.awaitSettings("search/v1", wire.ModelSettings{})
	r.awaitRollout("search")
	r.expectFaithfulExport()
}

func TestAVersionThatABackupLacksKeepsItsSettings(t *testing.T) {
	withEach(t, []informant{ownFolder, aDispatcher, noInformant}, func(t *testing.T, who informant) {
		r := foundedFrom(t, sharedFile.with("share: 3,", "share: 3, per_row: '*',"))
		backup := r.leader().Snapshot()
		r.apply(sharedFile.with("version: v1", "version: v2, per_query: history"))
		r.awaitRollout("search")
		r.RunFor(time.Minute)
		r.restoreWith(who, backup)
		r.await("the version", 30*time.Second, func() bool { return r.leading() >= 0 && r.model("search").Version("v2") != nil })
		got := r.model("search").Version("v2").Settings
		r.expect(got == wire.ModelSettings{PerQuery: "history"}, "its settings are %+v", got)
	})
}

func TestAVersionThatARestoreFindsGoesWholeUntilItsSettingsAreKnown(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sharedFile.with("share: 3,", "share: 3, per_row: '*',"))
	s, err := store.Open(r.leader().Snapshot())
	r.must(err)
	sight := func(version string, memoryGB float64, settings wire.ModelSettings) wire.ModelSettings {
		d := store.NewDraft(&s.Config)
		d.ListRunning([]store.Sighting{{ModelID: catalog.ModelID{Model: "search", Version: version}, MemoryGB: memoryGB, Settings: settings}})
		r.must(s.SaveDraft(d))
		return s.Settings.Model("search").Version(version).Settings
	}
	own := wire.ModelSettings{PerQuery: "history"}
	for _, version := range []string{"v2", "v3"} {
		got := sight(version, 0, wire.ModelSettings{})
		r.expect(got == wire.ModelSettings{PerRow: wire.UnknownRows}, "with no word of its settings, it has %+v", got)
	}
	r.expect(sight("v2", 2, own) == own, "a later informant's word was dropped")

	d := store.NewDraft(&s.Config)
	r.must(edits.NewEditor(s, host{r.leader().leader.copy(false)}).Write(d, r.applying(sharedFile.with("v1", "v3, per_query: history"))))
	r.expect(d.Settings().Model("search").Version("v3").Settings == own, "a file's word was dropped")
}
