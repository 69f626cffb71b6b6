package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/members"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/cloud"
)

func (p tapped) Mark(ids []string, done func(error)) {
	var names []string
	for _, id := range ids {
		names = append(names, strings.TrimPrefix(id, idPrefix))
	}
	p.Provider.(provider.Marker).Mark(names, done)
}

// removeFollower takes a controller out, and waits until that change is complete.
func (r *rig) removeFollower() {
	r.change(edits.Edit{Members: &members.Edit{Role: node.Controller, Remove: peers[(r.leading()+1)%len(peers)]}})
	r.await("the change", 10*time.Second, func() bool {
		change := r.leader().state.Settings.Members.Succession
		return change.Lineup > 0 && !change.Untold
	})
}

// There are no registrars, the dispatchers restart too, and nothing has been launched or released since the disks were copied.
func TestControllersFromBeforeAChangeRentNothingThoughOnlyTheCloudIsLeft(t *testing.T) {
	r := ready(t, withoutReserve(settings(100, 2000)))
	var old []consensus.MemoryDisk
	for i := range r.disks {
		old = append(old, *r.disks[i].Copy())
	}
	calls := r.count(cloud.Rented) + r.count(cloud.Released)
	r.removeFollower()
	r.change(edits.Edit{Budget: new(90 * catalog.Dollar)})
	r.killControllers()
	copy(r.disks[:], old)
	r.restartDispatchers(r.dispatchers)
	r.cloudNode.Kill()
	r.startCloud()
	r.startControllers()
	r.RunFor(30 * time.Second)
	r.expect(r.count(cloud.Rented)+r.count(cloud.Released) == calls, "the pool has changed")
	for _, c := range r.controllers {
		r.expect(strings.Contains(c.Status().Recovering, "saved versions were lost"), "a controller goes on with a budget of %d", c.state.Settings.Budget)
	}
}

func TestALaunchByReplacedControllersIsReleasedAndHaltsNothing(t *testing.T) {
	r := ready(t, withoutReserve(settings(100, 2000)))
	token := r.leader().state.Mark(2*store.SkippedVersions) + "-0-0"
	r.removeFollower()
	r.stranger().Launch(provider.Request{Token: token, Type: "dear", MaxPrice: 8 * catalog.Dollar, Machines: []provider.Machine{{Name: "theirs"}}},
		node.Never, func(provider.Outcome, error) {})
	r.asked["theirs"], r.pool["theirs"] = true, store.Machine{} // for the rig's checks
	r.await("the launch", time.Second, func() bool { return r.live["theirs"] != "" })
	r.await("its release", 10*time.Second, func() bool { return r.live["theirs"] == "" })
	r.change(edits.Edit{Budget: new(90 * catalog.Dollar)})
}

func TestAVersionOfReplacedControllersHaltsNothingAfterALaterChange(t *testing.T) {
	r := ready(t, withoutReserve(quick(100, 100)))
	theirs := uplink.UsedOf(r.leader().state.Published())
	theirs.Epoch++
	r.removeFollower()
	r.killControllers()
	r.startControllers()
	r.RunFor(10 * time.Second)
	voters := slices.DeleteFunc(r.leader().member.Roster().Voters(), func(addr string) bool { return addr == peers[r.leading()] })
	r.change(edits.Edit{Members: &members.Edit{Role: node.Controller, Remove: voters[0]}})
	r.RunFor(10 * time.Second)
	s := &r.leader().state
	r.expect(s.Settings.Members.Succession.Epoch > theirs.Epoch && s.SavedByReplaced(&theirs), "it would be taken for a lost version")
}
