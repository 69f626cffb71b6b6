package controller

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/long"
)

func TestACutAmongManyModelsWaitsForNoPlanner(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := founded(t, 200)
	r.slowness = time.Minute
	r.leader().Change(edits.Edit{DemandQPS: new(21000.0)}, false, func(edits.Outcome, error) {}) // which has every pool planned again
	r.RunFor(100 * time.Millisecond)
	began, cut := r.Now(), r.latest().Spend/2
	r.change(edits.Edit{Budget: &cut})
	r.expect(r.Now()-began < 3*time.Second, "the cut took %v to save", r.Now()-began)
	r.await("the cut", 10*time.Second-(r.Now()-began), func() bool { return r.billed <= cut })
}

func TestTheFirstPoolsOfManyModelsAreAskedForTogetherWithinTheQuota(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := founded(t, store.MaxModels) // which is steady in less than a boot
	c := r.leader().Config()
	for i := range c.Settings.Models {
		m := &c.Settings.Models[i]
		r.expect(c.ModelRating(m) >= c.Settings.TrafficOf(m).DemandQPS, "%s is rated for %.0f", m.Name, c.ModelRating(m))
	}
	r.expect(!strings.Contains(r.story(), "refused") && r.count(cloud.Released) == 0, "machines were asked for in vain")

	another := rolloutOf("another/1")
	another.DemandQPS = new(1.0)
	_, err := r.try(another, false)
	r.expect(errors.Is(err, edits.ErrInvalid) && strings.Contains(err.Error(), "may have 1000 models"), "one more gave %v", err)
}

func TestAVersionCarriesOnlyWhatItChanges(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, canary := founded(t, 200), canaryOf("m7/2", 0, 0)
	s := &r.leader().state
	const most = 4000 // bytes, where one model's types take 2,000 and the whole configuration 500,000
	for _, e := range []edits.Edit{{Prices: map[string]catalog.Money{"dearer-3": 50 * catalog.Dollar}}, {Model: "m5/1", DemandQPS: new(9.0)}, canary} {
		saved, sent := s.Config, s.Published()
		r.change(e)
		logged := saved.Command(&store.Change{Settings: &s.Settings, Rating: &s.Rating, Membership: &s.Membership}, 0)
		update := store.Encode(s.Published().Since(sent))
		t.Logf("%d bytes in the log and %d to a dispatcher, of %d", len(logged), len(update), len(store.Encode(s.Published())))
		r.expect(len(logged) < most && len(update) < most, "%s took\n%.5000s\n%.5000s", store.Encode(e), logged, update)
	}
	r.await("the rollout", 2*time.Minute, func() bool { return r.model("m7").Rollout.Phase == rollout.Done && r.steady() })
	r.change(edits.Edit{Retire: "m9"})
	r.await("the retirement", time.Minute, func() bool { return r.model("m9") == nil && r.steady() })
	for _, d := range r.dispatchers {
		r.expect(bytes.Equal(store.Encode(d.snapshot), store.Encode(s.Published())), "the changes led %s to another snapshot", d.name)
	}
	restored, err := store.Open(s.Snapshot())
	r.must(err)
	r.expect(bytes.Equal(store.Encode(restored.Config), store.Encode(s.Config)), "a snapshot opens as another configuration")
	r.expect(bytes.Count(s.Snapshot(), []byte(":50000000}")) == 1, "a snapshot doesn't have the new price once")
}

func TestTheLeadersOwnVersionsPushNoEditOutOfTheHistory(t *testing.T) {
	r := ready(t, settings(100, 500))
	edit := r.change(edits.Edit{Budget: new(90 * catalog.Dollar)}).Version
	c := &Controller{}
	s, err := store.Open(r.leader().Snapshot())
	r.must(err)
	for range 2 * store.HistoryLength {
		d := store.NewDraft(&s.Config)
		d.Note("the load has changed")
		r.must(s.SaveDraft(d))
	}
	s, err = store.Open(s.Snapshot())
	r.must(err)
	c.state = *s
	history := c.History()
	r.expect(len(history) == store.HistoryLength+1 && history[0] == edit && history[store.HistoryLength] == s.Version, "the history starts with %+v", history[0])
}

func TestEditsOfACommonDemand(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := founded(t, 3) // with 6, 3 and 2 elevenths of it
	expect := func(shared float64, auto bool, demands ...float64) {
		t.Helper()
		s := &r.leader().Config().Settings
		r.expect(math.Abs(s.Demand()-shared) < 1e-6 && s.Auto == auto, "the common demand is %v, and automatic: %v", s.Demand(), s.Auto)
		for i, want := range demands {
			r.expect(math.Abs(s.TrafficOf(&s.Models[i]).DemandQPS-want) < 1e-6, "model %d has %+v", i, s.TrafficOf(&s.Models[i]))
		}
	}
	r.change(edits.Edit{DemandQPS: new(1100.0)})
	expect(1100, false, 600, 300, 200)
	r.change(edits.Edit{Model: "m1", DemandQPS: new(50.0)})
	expect(800, false, 600, 50, 200)
	r.change(edits.Edit{DemandQPS: new(400.0), Auto: true})
	expect(400, true, 300, 50, 100)
	r.expect(r.model("m2").Traffic.Auto && !r.model("m1").Traffic.Auto, "the wrong models follow their loads")
	_, err := r.try(edits.Edit{DemandQPS: new(0.0)}, false)
	r.expect(errors.Is(err, edits.ErrInvalid), "no rate gave %v", err)
}

func TestARestoreFindsEveryModelsMachines(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := founded(t, 200)
	was := r.latest()
	r.restoreAll(r.leader().Snapshot())
	r.await("the rebuilt pools", time.Minute, func() bool { return r.steady() && r.latest().Number > 1<<40 && !r.leader().Config().Rebuilding })
	r.expect(r.count(cloud.Released) == 0 && r.latest().Spend == was.Spend, "%d machines were released", r.count(cloud.Released))
}
