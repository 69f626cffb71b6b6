package edits

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/store"
)

func TestRetiringAVersionLeavesTheOthersUnearnedWeights(t *testing.T) {
	for retired, want := range map[string][]int{"idle": {0, 0, -300, 300}, "drained": {0, 0, -200, 200}} {
		c := store.NewConfig()
		c.Settings.Models = []store.Model{{Name: "ranker", Versions: []store.ModelVersion{
			{Version: "idle"}, {Version: "drained"}, {Version: "1", Weight: config.WholeWeight / 2, Ahead: -300}, {Version: "2", Weight: config.WholeWeight / 2, Ahead: 300},
		}}}
		if v := c.Settings.Models[0].Versions; retired == "drained" {
			v[1].Ahead, v[2].Ahead = -100, -200
		}
		d := store.NewDraft(&c)
		err := retireModel(d, catalog.ModelID{Model: "ranker", Version: retired})
		var got []int
		for _, v := range d.Settings().Model("").Versions {
			got = append(got, v.Ahead)
		}
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("retiring %s left %v, %v", retired, got, err)
		}
	}
}

func TestAForgottenNameStillStopsALateEdit(t *testing.T) {
	s := store.NewState()
	for i := range 2 * store.MaxSettings {
		d := store.NewDraft(&s.Config)
		d.Change.Set = []string{fmt.Sprint(store.WorkerSetting, i), fmt.Sprint(store.EditID, i)}
		d.Note("drained")
		if err := s.SaveDraft(d); err != nil {
			t.Fatal(err)
		}
	}
	if n := len(s.SetIn); n > store.MaxSettings+store.MaxEditIDs+1 {
		t.Errorf("%d names are remembered", n)
	}
	if checkBase(s, &Edit{Base: new(uint64(5)), Drain: "7"}) == nil || checkBase(s, &Edit{Base: new(s.Version.Number - 5), Drain: "7"}) != nil {
		t.Error("a forgotten name is judged wrongly")
	}
}

func TestOnlyTheLeaderCanSayThatAnEditIsVetted(t *testing.T) {
	var e Edit
	if err := json.Unmarshal([]byte(`{"members": {}, "vetted": {}}`), &e); err != nil || e.Vetted != nil {
		t.Errorf("the edit was read as %+v, %v", e, err)
	}
}
