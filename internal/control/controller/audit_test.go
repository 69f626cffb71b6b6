package controller

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/store"
	"larkspur/lab/virtual"
)

// format1Disk is a disk whose log has no checksums.
type format1Disk struct{ consensus.MemoryDisk }

func (d *format1Disk) Load() (consensus.State, error) {
	s, err := d.MemoryDisk.Load()
	s.Unverified = true
	return s, err
}

func TestALoneLogOfFormat1NeedsAReasonForItsBudget(t *testing.T) {
	for reason, starts := range map[string]bool{"first settings": false, "budget set to $6.00 an hour": true} {
		s := store.NewState()
		s.Apply(store.Encode(store.Change{Format: 1, Reason: reason, Settings: new(settings(6, 0))}))
		for _, given := range []store.Settings{settings(2, 0), settings(6, 0)} {
			var disk format1Disk
			var failure error
			world := virtual.NewWorld(1)
			err := disk.Save(consensus.Found(1, 1, s.Snapshot()))
			if err == nil {
				_, err = New(world.Start(node.Peer{Role: node.Controller, Name: "c"}), Options{
					Consensus: consensus.Options{Peers: []string{"c"}, Disk: &disk, OnFailure: func(err error) { failure = err }}, Initial: given,
				})
			}
			world.RunFor(time.Second)
			stopped := failure != nil && strings.Contains(failure.Error(), "no saved reason")
			if err != nil || stopped == (starts || given.Budget == s.Settings.Budget) {
				t.Errorf("%q with settings of $%v: %v, %v", reason, given.Budget.USD(), err, failure)
			}
		}
	}
}
