package store

import (
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// upgraded returns the first draft on a state whose catalog says version 7, and whose only version is saved as 1.
func upgraded(format int, setIn map[string]uint64) *Draft {
	s := NewState()
	s.format, s.Settings.RealModel, s.SetIn = format, true, setIn
	s.Settings.Catalog = catalog.Catalog{Version: "7", Types: []catalog.Type{{Name: "cpu", Start: []string{"serve", catalog.VersionPlace}}}}
	s.Settings.Models = []Model{{Name: "ranker", Versions: []ModelVersion{{Version: "1", Weight: config.WholeWeight}}}}
	d := NewDraft(&s.Config)
	s.DoubtFirstVersion(d)
	return d
}

func TestAFirstVersionThatWasSavedAs1IsOrderedByTheNameThatItLoads(t *testing.T) {
	for format, want := range map[int]string{6: "7", LatestFormat: "1"} {
		if runs := upgraded(format, nil).Settings().Runs("cpu"); runs == nil || runs.Version != want {
			t.Errorf("from format %d, machines are told to run %+v, and not version %s", format, runs, want)
		}
	}
}

func TestAFirstVersionKeepsItsSavedNameIfItsMachinesCatalogHasMovedOn(t *testing.T) {
	d := upgraded(6, map[string]uint64{CatalogSetting: 5})
	m := d.EditModel("ranker")
	m.Versions = append(m.Versions, ModelVersion{Version: "8", Tag: "ranker/8"})
	d.ConfirmFirstVersion("8")
	if runs := d.Settings().Runs("cpu"); runs == nil || runs.Version != "1" {
		t.Errorf("machines are told to run %+v", runs)
	}
}

func TestALaterCatalogDoesNotSayWhatTheFirstVersionLoads(t *testing.T) {
	for _, setting := range []string{CatalogSetting, AnySetting} {
		for _, loaded := range []string{"1", "3", "7"} {
			d := upgraded(6, map[string]uint64{setting: 5})
			if runs := d.Settings().Runs("cpu"); runs != nil {
				t.Errorf("machines are told to run %+v, and not what their own catalog describes, as before the upgrade", runs)
			}
			d.ConfirmFirstVersion(loaded)
			d.ConfirmFirstVersion("9")
			if runs := d.Settings().Runs("cpu"); runs == nil || runs.Version != loaded {
				t.Errorf("the first machine loaded version %s, and the next are told to run %+v", loaded, runs)
			}
		}
	}
}
