package controller

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/schedule"
	"larkspur/internal/control/consensus"
)

// upgrading returns a rig whose state is in an earlier format, and whose third controller is down, so that its release is unknown.
func upgrading(t *testing.T, earlier int) *rig {
	r := ready(t, settings(100, 3000))
	r.upgradeFrom(earlier)
	return r
}

func (r *rig) upgradeFrom(earlier int) {
	r.killControllers()
	snapshot, _, err := Downgrade(withoutIDs(r, r.controllers[0].Snapshot()), earlier)
	r.must(err)
	r.restartDispatchers(r.dispatchers)
	r.cloudNode.Kill()
	for i := range r.disks {
		r.must(r.disks[i].Save(consensus.Found(3, 1000, snapshot)))
	}
	r.startControllers()
	r.await("the recovery", time.Second, func() bool {
		return !slices.ContainsFunc(r.controllers[:], func(c *Controller) bool { return c.Status().Recovering != "" })
	})
	r.nodes[2].Kill()
}

func withoutIDs(r *rig, snapshot []byte) []byte {
	s, err := open(snapshot)
	r.must(err)
	for _, m := range s.all() {
		m.ID = ""
		s.put(m)
	}
	return s.Snapshot()
}

func TestNothingIsSavedThatSomeControllerWouldDrop(t *testing.T) {
	withStart := settings(100, 3000).Catalog
	withStart.Types[0].Start, withStart.Types[0].InstanceTypes = []string{"serve"}, []string{"c5.large"}
	floor := schedule.Floor{Name: "sale", QPS: 900, From: time.Unix(3600, 0), Until: time.Unix(7200, 0)}
	edits := map[string]Edit{
		"settings.protocol":                     {Protocol: new(catalog.Protocol(1))},
		"settings.catalog.types.instance_types": {Catalog: &withStart},
		"settings.in_time":                      {InTime: new(0.9995)},
		"settings.floors":                       {Floor: &floor, Auto: true},
		"settings.tenants":                      {Tenant: &TenantEdit{Name: "web", Add: true}},
		"settings.catalog.types.start":          {Catalog: &withStart},
	}
	r := upgrading(t, format)
	for _, field := range sortedKeys(edits) {
		_, err := r.try(edits[field], false)
		r.expect(errors.Is(err, ErrInvalid) && strings.Contains(err.Error(), field), "setting %s gave %v", field, err)
	}
	r.change(Edit{Budget: new(90 * catalog.Dollar)})
	r.RunFor(10 * time.Second)
	settled := r.latest()
	r.RunFor(10 * time.Second)
	r.expect(r.latest() == settled, "what is held back is saved again and again")
	log, err := r.disks[0].Load()
	r.must(err)
	for _, e := range log.Entries {
		var ch change
		if len(e.Data) > 0 {
			r.must(decode(e.Data, &ch, &ch.Format))
			_, later := within(&ch, format)
			r.expect(ch.Format == format && len(later) == 0, "%s was saved", e.Data)
		}
	}

	r.start(2)
	r.await("the latest format", 5*time.Second, func() bool { return r.leader().Config().Upgraded() })
	for _, field := range sortedKeys(edits) {
		r.change(edits[field])
	}
	old := r.leader()
	old.member.Yield()
	r.await("another leader", 10*time.Second, func() bool { return r.leader() != old })
	r.change(Edit{Budget: new(80 * catalog.Dollar)})
	_, kept := within(&change{Settings: r.saved()}, format)
	for field := range edits {
		r.expect(slices.Contains(kept, field), "%s is gone", field)
	}
}

func TestTheFieldsOfAReleaseShowThatEveryControllerReadsThem(t *testing.T) {
	s, err := open([]byte(`{"format":2,"config":{"settings":{"in_time":0.9995}}}`))
	if err != nil || s.format != modelsFormat {
		t.Fatalf("got format %d, %v", s.format, err)
	}
	r := upgrading(t, modelsFormat)
	r.change(Edit{InTime: new(0.9995)})
	r.expect(!r.leader().Config().Upgraded() && r.leader().Config().Cluster == "", "the format was raised with a controller unheard")
}

func TestAFieldThatNoReleaseKnowsNeedsTheLatestFormat(t *testing.T) {
	whole := change{Format: modelsFormat, Settings: &Settings{Budget: 7, SoleModel: "ranker"}, Key: "k"}
	part, dropped := within(&whole, modelsFormat)
	if want := (change{Format: modelsFormat, Settings: &Settings{Budget: 7}}); !reflect.DeepEqual(*part, want) ||
		!slices.Equal(dropped, []string{"key", "settings.sole_model"}) || whole.Settings.SoleModel == "" {
		t.Fatalf("got %+v without %q", part, dropped)
	}
}

func TestABackupFromBeforeTheUpgradeIsRestoredUnderTheUpgradesName(t *testing.T) {
	r := upgrading(t, modelsFormat)
	backup := r.leader().Snapshot()
	r.start(2)
	r.await("the latest format", 5*time.Second, func() bool { return r.leader().Config().Upgraded() })
	start, err := Restore(backup, r.leader().Snapshot(), time.UnixMilli(1<<40))
	r.must(err)
	s, err := open(start.Snapshot)
	r.must(err)
	r.expect(s.Cluster == r.leader().Config().Cluster && !start.OtherCluster, "it is named %s", s.Cluster)
}

func TestGoingBackNeverRevivesTheClientToken(t *testing.T) {
	r := ready(t, settings(100, 3000))
	r.change(Edit{Tenant: &TenantEdit{Name: "web", Add: true}})
	r.change(Edit{Tenant: &TenantEdit{Name: "default", Revoke: true}})
	_, _, err := Downgrade(withoutIDs(r, r.leader().Snapshot()), format)
	r.expect(err != nil && strings.Contains(err.Error(), "revoked client token"), "got %v", err)
}
