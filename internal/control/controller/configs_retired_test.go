package controller

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/configs"
	"larkspur/internal/control/store"
	"larkspur/lab/known"
)

func TestNoRetiredVersionTakesAnotherConfigurationAfterARestore(t *testing.T) {
	t.Parallel()
	r := withFile(t)
	r.runOnly("41")
	backup := r.leader().Snapshot()
	later, err := store.Open(backup)
	r.must(err)
	d := store.NewDraft(&later.Config)
	for i := range 40 {
		d.EditSettings().RememberConfigs("ranker", configs.Saved{wire.ConfigKey(fmt.Sprint(i+1), "cpu"): firstFile}, nil)
	}
	d.Note("40 versions have come and gone")
	r.must(later.SaveDraft(d))
	r.restoreWith(noInformant, backup)
	r.RunFor(30 * time.Second)
	takes := func(version, digest string) bool {
		restored, id, key := &r.leader().state, catalog.ModelID{Model: "ranker", Version: version}, wire.ConfigKey(version, "cpu")
		d := store.NewDraft(&restored.Config)
		restored.HearInformant(d, restored.ReadKeepsake(later.Keepsake()))
		d.RecallConfigs(id)
		saved, _ := d.Settings().ConfigsOf(id)
		return configs.Judge{Version: version}.Settle(saved, []configs.Report{{Copy: configs.Copy{Key: key, Digest: digest}}})[key].Has(digest)
	}
	r.expect(takes("40", firstFile) && !takes("40", changedFile), "the informant wasn't heard")
	r.expect(!takes("1", changedFile), "the oldest version takes whichever configuration its machines then have")
	r.expect(takes("42", changedFile), "a version that never ran takes no configuration")
}

func TestKnownIssueAVersionThatLeftLongAgoKeepsItsConfiguration(t *testing.T) {
	known.Issue(t, "the settings keep the digests of 4,096 versions that have left the list")
	var s store.Settings
	for i := range 4097 {
		s.RememberConfigs("ranker", configs.Saved{wire.ConfigKey(fmt.Sprint(i), "cpu"): firstFile}, nil)
	}
	if !s.Remembers(catalog.ModelID{Model: "ranker", Version: "0"}) {
		t.Error("the oldest version would take whichever configuration its machines then have")
	}
}
