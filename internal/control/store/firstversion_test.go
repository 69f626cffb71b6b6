package store

import (
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

func TestAFirstVersionThatWasSavedAs1IsOrderedByTheNameThatItLoads(t *testing.T) {
	for format, want := range map[int]string{6: "7", LatestFormat: "1"} {
		c := NewConfig()
		c.format, c.Settings.RealModel = format, true
		c.Settings.Catalog = catalog.Catalog{Version: "7", Types: []catalog.Type{{Name: "cpu", Start: []string{"serve", catalog.VersionPlace}}}}
		c.Settings.Models = []Model{{Name: "ranker", Versions: []ModelVersion{{Version: "1", Weight: config.WholeWeight}}}}
		d := NewDraft(&c)
		d.RenameFirstVersion()
		if runs := d.Settings().Runs("cpu"); runs == nil || runs.Version != want {
			t.Errorf("from format %d, machines are told to run %+v, and not version %s", format, runs, want)
		}
	}
}
