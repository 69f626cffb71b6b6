package members

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/serve/registrar"
)

// Cluster is what a Driver needs of the latest saved version.
type Cluster interface {
	KeepsakeName() string
	Version() uint64
	Epoch() uint64
	Lists() Lists
	Dispatchers() []config.Dispatcher
	// MarkPool has the version marked on its machines at the cloud, and reports whether that is done for this State.Generation.
	MarkPool() bool
}

// silentAfter is when a dispatcher or a registrar that says nothing counts as silent.
const silentAfter = 2 * time.Second

// reportsKeptFor outlasts a silent dispatcher's stay in the membership.
const reportsKeptFor = time.Hour

// Driver carries out changes of the members for one term of leadership. The next leader's learns all that it holds afresh.
type Driver struct {
	env     node.Env
	member  *consensus.Member
	cluster Cluster
	began   time.Duration
	closed  bool

	contacts []*contact        // one for each registrar of the lineup, and each dismissed one
	reports  map[string]report // by dispatcher
	// lineup is the saved one, since is a version that has it, and spread says that half of the dispatchers have had it,
	// and that no earlier one has a majority.
	lineup config.Lineup
	since  uint64
	spread bool
	// controllers is where the saved version has dispatchers look for the leader, and controllersSince is a version that says so.
	controllers      []string
	controllersSince uint64
	keepsake         registrar.Keepsake // the latest
	// waitsFor says what holds up the change that is under way.
	waitsFor string
}

// report is what a dispatcher last said.
type report struct {
	at         time.Duration
	version    uint64
	registrars []config.RegistrarReport
	cutOff     bool // from a majority of them
}

// NewDriver starts a leader's driver.
func NewDriver(env node.Env, member *consensus.Member, cluster Cluster) *Driver {
	d := &Driver{env: env, member: member, cluster: cluster, began: env.Now(), reports: map[string]report{}}
	d.Saved()
	return d
}

// Close ends the driver, with its term.
func (d *Driver) Close() {
	d.closed = true
	d.keepContacts(nil)
}

// Saved is told of each new version.
func (d *Driver) Saved() {
	maps.DeleteFunc(d.reports, func(_ string, r report) bool { return d.env.Now()-r.at > reportsKeptFor })
	if d.closed {
		return
	}
	l := d.cluster.Lists()
	if addrs := l.ControllerAddrs(); !slices.Equal(addrs, d.controllers) {
		d.controllers, d.controllersSince = addrs, d.cluster.Version()
	}
	isNew := d.since == 0 || l.Handover.Number != d.lineup.Number
	if isNew {
		d.lineup, d.since, d.spread = l.lineup(), d.cluster.Version(), false
	}
	hasNewIdentities := !slices.Equal(d.lineup.Identities, l.Handover.Identities)
	d.lineup.Identities = l.Handover.Identities
	if addrs := union(d.lineup.All(), l.Dismissed); isNew || hasNewIdentities || len(addrs) != len(d.contacts) {
		d.keepContacts(addrs)
	}
}

// Hear takes a dispatcher's summary.
func (d *Driver) Hear(dispatcher string, s *config.Summary) {
	d.reports[dispatcher] = report{d.env.Now(), s.Version, s.Registrars, s.NoRegistrars}
}

// Step returns the lists that are to be saved next, with a note for the version. The note is empty if there are none.
func (d *Driver) Step() (next Lists, note string) {
	l := d.cluster.Lists()
	if len(l.Dismissed) > 0 && len(d.registrarsNot(l.Dismissed, (*contact).isTold)) == 0 {
		l.Dismissed = nil
		return l, "the registrars that the restore left out grant no more IDs"
	}
	if next, note := d.stepIdentities(l); note != "" {
		return next, note
	}
	switch {
	case l.NextControllers != nil:
		d.waitsFor = d.approachControllers(l)
	case l.Handover.Step != "":
		d.waitsFor = cmp.Or(d.oldVotersWaitFor(l), d.handoverWaitsFor())
	case l.Succession.Untold:
		d.waitsFor = d.successionWaitsFor()
	default:
		d.waitsFor = ""
		return l, ""
	}
	if d.waitsFor != "" {
		return l, ""
	}
	return l.stepped(d.cluster.Epoch())
}

// stepped returns the lists after the step that is under way, which ends in that epoch.
func (l Lists) stepped(epoch uint64) (next Lists, note string) {
	switch {
	case l.NextControllers != nil:
		return l.succeeded(epoch), "the controllers are now " + strings.Join(l.NextControllers, ", ")
	case l.Handover.Step == config.Connecting:
		return l.atStep(config.Copying), "the next registrars record IDs, and copy the older ones"
	case l.Handover.Step == config.Copying:
		return l.atStep(config.Switching), "the next registrars vote"
	case l.Handover.Step == config.Switching:
		return l.endedWith(l.Handover.Next), "the registrars are now " + strings.Join(l.Handover.Next, ", ")
	}
	l.Succession.Untold = false
	return l, "the change of the controllers is known outside their log"
}
