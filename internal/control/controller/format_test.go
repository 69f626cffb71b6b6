package controller

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/store"
)

// asReleased lays a snapshot's models, types and ratings out as formats 1 to 5 did. It is the inverse of state.migrate.
func asReleased(snapshot []byte) []byte {
	fieldsOf := func(data []byte) (fields map[string]json.RawMessage) {
		if err := json.Unmarshal(data, &fields); err != nil {
			panic(err)
		}
		return fields
	}
	s, err := store.Open(snapshot)
	if err != nil {
		panic(err)
	}
	fields, config := fieldsOf(snapshot), fieldsOf(store.Encode(s.Config))
	settings, rating := fieldsOf(store.Encode(s.Settings)), fieldsOf(store.Encode(s.Rating.Rating))
	if m := s.Settings.Model(""); m != nil && m.Open() {
		delete(settings, "models")
		settings["sole_model"] = store.Encode(m.Name)
	} else {
		versions := map[string]pool.Rating{}
		s.Settings.EachVersion(func(m *store.Model, v *store.ModelVersion) { versions[m.ID(v)] = s.VersionRating(v) })
		rating["versions"] = store.Encode(versions)
	}
	config["settings"], config["rating"] = store.Encode(settings), store.Encode(rating)
	fields["config"] = store.Encode(config)
	delete(fields, "patch")
	delete(fields, "edits")
	return store.Encode(fields)
}

// inFormat4 returns a snapshot without what later formats have added to say whose it is, and where its limits come from.
func inFormat4(snapshot []byte) []byte {
	var fields, config map[string]json.RawMessage
	if json.Unmarshal(asReleased(snapshot), &fields) != nil || json.Unmarshal(fields["config"], &config) != nil {
		panic("not a snapshot")
	}
	for _, later := range []string{"eras", "origins", "limits", "key", "restoration", "waits", "cluster", "adopted", "epoch", "counted_epoch", "predecessors"} {
		delete(fields, later)
		delete(config, later)
	}
	fields["format"], fields["config"] = store.Encode(4), store.Encode(config)
	return store.Encode(fields)
}

// startOnFormat4 stops every node, and starts them on disks that hold a snapshot in that format.
func (r *rig) startOnFormat4(snapshot []byte) {
	r.killControllers()
	r.restartDispatchers(r.dispatchers)
	for i := range r.disks {
		r.must(r.disks[i].Save(consensus.Found(3, 1000, inFormat4(snapshot))))
	}
	r.startControllers()
	r.await("the recovery", 3*time.Second, func() bool {
		return !slices.ContainsFunc(r.controllers[:], func(c *Controller) bool { return c.Status().Recovering != "" })
	})
}

// upgrading returns a rig whose state is in format 4, and whose third controller went down before anything was saved.
func upgrading(t *testing.T) *rig {
	r := ready(t, settings(100, 3000))
	r.cloudNode.Kill()
	r.startOnFormat4(r.leader().Snapshot())
	r.nodes[2].Kill()
	return r
}

func TestTheFirstLeaderRaisesTheFormatThoughAControllerIsDown(t *testing.T) {
	r := upgrading(t)
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true}})
	c := r.leader().Config()
	r.expect(c.Format() == store.LatestFormat && c.Cluster != "", "the format is %d, and the name %q", c.Format(), c.Cluster)
}

func TestABackupFromBeforeTheUpgradeIsRestoredUnderTheUpgradesName(t *testing.T) {
	r := upgrading(t)
	backup := r.controllers[2].Snapshot()
	start, err := store.Restore(inFormat4(backup), r.leader().Snapshot(), time.UnixMilli(1<<40))
	r.must(err)
	s, err := store.Open(start.Snapshot)
	r.must(err)
	r.expect(s.Cluster == r.leader().Config().Cluster && !start.OtherCluster, "it is named %s", s.Cluster)
}
