package members_test

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/serve/registrar"
)

// The backup and the flags both name the first registrars. Two of those have been replaced, and still run.
func TestARestoreOfAnEarlierBackupKeepsTheRegistrarsThatHaveTheIDs(t *testing.T) {
	for _, witness := range []string{"c0", "c1", "d0"} {
		t.Run(witness, func(t *testing.T) {
			c := newCluster(t, 1, 5, 1)
			backup := c.controllers[c.leader()].Snapshot()
			c.change("r0", "r3")
			c.change("r1", "r4")
			c.RunFor(time.Second)
			c.expect("d0", 7, won)

			folder := backup
			if witness == "c0" {
				folder = c.controllers["c0"].Snapshot()
			}
			c.kill(firstControllers...)
			delete(c.disks, "c2")
			if witness != "c1" {
				delete(c.disks, "c1")
			}
			if witness != "d0" {
				c.start("d0")
			}
			restored, err := controller.Restore(backup, folder, time.Unix(1000, 0))
			c.must(err)
			c.must(c.disks["c0"].Save(consensus.Refound(3, restored.Version.Number, restored.Snapshot)))
			c.start(firstControllers...)
			c.RunFor(10 * time.Second)

			c.start("d0")
			c.cut("d0", "r2") // the only one of the first three that has the key
			c.RunFor(10 * time.Second)
			c.expect("d0", 7, duplicate)
			c.expect("d0", 8, won)
			if got := c.saved.Settings.Registrars; !slices.Equal(got, []string{"r3", "r4", "r2"}) {
				t.Errorf("the registrars are %v", got)
			}
		})
	}
}

func TestARestoreThatNamesOtherRegistrarsGrantsNoIDAgain(t *testing.T) {
	defer func(flags []string) { firstRegistrars = flags }(firstRegistrars)
	for _, given := range [][]string{{"r3", "r4", "r5"}, {"r0", "r4", "r5"}, {"r0", "r1", "r5"}} {
		firstRegistrars = names("r", 3)
		c := newCluster(t, 1, 6, 1)
		c.cut("d0", "r1")
		c.expect("d0", 7, won)
		c.kill(firstControllers...)
		c.restore("c0", 3)
		firstRegistrars = given
		c.start("c0", "c1", "c2", "d0")
		c.cut("d0", "r0") // the only one of any new list that has the key
		c.RunFor(3 * time.Second)
		c.expect("d0", 7, duplicate, unknown)
		c.RunFor(registrar.LookBack)
		c.expect("d0", 8, won)
	}
}
