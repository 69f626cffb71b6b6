package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// A member is silent while it saves, and an election or a commit waits for several saves in a row. With fixed timeouts,
// slow disks would therefore depose every leader and outlast every election. So members tell each other how long their
// saves take, and add slack to their timeouts: savesPerWait times what the quickest majority needs for a save.
// One slow disk among quick ones earns no slack, so a leader that has it is replaced. See journal/slow-disks.md.
const (
	// savesPerWait covers the longest silence in a healthy cluster. That is a voter's wait: for the other voters' saves,
	// and then for the winner's first entry. The third is to spare.
	savesPerWait = 3
	// quickSave is the longest save that the fixed timeouts have room for.
	quickSave = heartbeat / 2
	// maxSlack bounds how much later a frozen leader is replaced. It allows for saves of 10 s.
	maxSlack = 30 * time.Second
	// slowSaveLife is how long a slow save counts: long enough for a run of changes, and short enough that one hiccup
	// of shared storage doesn't slow failover for good.
	slowSaveLife = time.Minute
)

// slowSave is a member's latest slow save.
type slowSave struct{ took, until time.Duration }

func (s slowSave) at(now time.Duration) time.Duration {
	if now >= s.until {
		return 0
	}
	return s.took
}

// save writes to the disk, and tells the other members at once if that was slow.
func (m *Member) save(change State) error {
	began := m.env.Now()
	err := m.opts.Disk.Save(change)
	m.savedAt = m.env.Now()
	// A quick save among slow ones doesn't replace them.
	if took, slowest := m.savedAt-began, m.slowSave.at(m.savedAt); took > quickSave && took > slowest/2 {
		m.slowSave = slowSave{took, m.savedAt + slowSaveLife}
		m.mesh.pingAll()
	}
	return err
}

// tryDisk times a save before a follower campaigns. Its leader may be silent only because it is the first to find that the
// disks have slowed, and an election would then take several times as long as waiting does.
func (m *Member) tryDisk() {
	m.suspectsDisks = false
	switch err := m.save(m.stored); {
	case err != nil:
		m.fail(fmt.Errorf("writing the log: %w", err))
	case m.slowSave.at(m.env.Now()) > 0:
		m.electAfter(electionTimeout) // to hear how the others' disks are
	default:
		m.pulse.Set(m.env.Now())
	}
}

// saveTimeReport is the body of a ping or a welcome: the member's slow save in nanoseconds, or nothing.
func (m *Member) saveTimeReport() []byte {
	if took := m.slowSave.at(m.env.Now()); took > 0 {
		return binary.AppendUvarint(nil, uint64(took))
	}
	return nil
}

func (l *link) readSaveTime(report []byte) {
	took, _ := binary.Uvarint(report) // 0 if it is empty
	l.slowSave = slowSave{time.Duration(min(took, uint64(maxSlack))), l.mesh.m.env.Now() + slowSaveLife}
}

// Slack is how much longer than usual this member waits for the others, because a majority's disks are slow.
func (m *Member) Slack() time.Duration {
	now := m.env.Now()
	times := []time.Duration{m.slowSave.at(now)}
	voters := m.Roster().Voters()
	for _, addr := range voters {
		if l := m.mesh.link(addr); l != nil && (l.welcomed || l.slowSave.at(now) > 0) { // a peer that is slow may be too busy to answer a dial
			times = append(times, l.slowSave.at(now))
		}
	}
	slices.Sort(times)
	return min(savesPerWait*times[min(len(voters)/2, len(times)-1)], maxSlack)
}
