package mixed

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/lab/cut"
)

// Two registrars of three are cut off during a budget cut, and only they answer the restore. The account fails the test at any overspend.
func TestRegistrarsThatMissedACutDoNotOutweighTheCloud(t *testing.T) {
	for name, endWait := range map[string]func(*cluster){
		"the third registrar": func(c *cluster) { c.nodes[c.registrars[0]].Heal(0) },
		"the operator": func(c *cluster) {
			c.expect(c.send(edits.Edit{Budget: new(c.budget)}) && c.send(edits.Edit{ConfirmRestore: true}), "an edit has failed")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := found(t, 9)
			c.restoreAfterACutThatIsMissedBy(c.registrars[1:])
			endWait(c)
			c.await("the end of the wait", 20*time.Second, func() bool { return c.leader().Config().Counted() })
			c.expectNothingLost()
		})
	}
}

// Every registrar is cut off during a budget cut, so they all confirm the restore. Only the cloud shows that they have missed a version.
func TestTheCloudReopensAWaitThatEveryRegistrarHasEnded(t *testing.T) {
	t.Parallel()
	c := found(t, 9)
	c.restoreAfterACutThatIsMissedBy(c.registrars)
	c.expect(c.send(edits.Edit{Budget: new(c.budget)}) && c.send(edits.Edit{ConfirmRestore: true}), "an edit has failed")
	c.await("the end of the wait", 20*time.Second, func() bool { return c.leader().Config().Counted() })
	c.expectNothingLost()
}

// restoreAfterACutThatIsMissedBy restores a backup from before a cut. Only the registrars that missed the cut answer the restore.
func (c *cluster) restoreAfterACutThatIsMissedBy(missed []string) {
	c.RunFor(time.Second)
	backup := c.leader().Snapshot()
	for _, name := range missed {
		c.nodes[name].Cut(cut.Rule{})
	}
	c.RunFor(10 * time.Second) // so that the leader gives up its connections, which would deliver the cut late
	c.expect(c.send(edits.Edit{Budget: new(catalog.Dollar)}), "the cut has failed")
	c.expectNothingLost()

	for _, name := range c.members {
		c.kill(name)
	}
	for _, name := range c.registrars {
		c.nodes[name].Cut(cut.Rule{})
	}
	for _, name := range missed {
		c.nodes[name].Heal(0)
	}
	c.keepOnly(witnesses{registrars: true})
	c.restoreFolder(c.hosts[0], backup)
	for _, h := range c.hosts {
		c.startController(h)
	}
	c.acknowledged = nil
	c.RunFor(40 * time.Second)
	waits := c.leader().Status().Unconfirmed
	c.expect(strings.Contains(waits, "the cloud shows") && strings.Contains(waits, "confirm-restore"), "the status says %q", waits)
}
