package consensus

import (
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A member replaces its applied entries with a snapshot when there are snapshotEvery of them, or they hold maxLogBytes.
//
// To encode and write a state of over largeState bytes would keep it silent for a good part of an election timeout. So that is done
// on another goroutine, from a replay of the log, and only once the entries also hold 1/replayRatio as much as the state.
const (
	snapshotEvery = 256
	maxLogBytes   = 4 << 20
	largeState    = 1 << 20
	replayRatio   = 8
)

func (m *Member) isLarge() bool { return m.snapshotBytes > largeState && m.opts.Audit != nil }

// compact replaces the applied entries with a snapshot, or starts to, if they have grown past a limit.
func (m *Member) compact() error {
	switch first, _ := m.log.FirstIndex(); {
	case m.compacting:
	case m.isLarge():
		if m.logBytes >= max(maxLogBytes, m.snapshotBytes/replayRatio) {
			m.compactAside()
		}
	case m.applied.Index >= first+snapshotEvery || m.logBytes >= maxLogBytes:
		m.logBytes = 0
		return m.install(new(m.state()).snapshotAt(m.applied.Index, m.opts.Machine.Snapshot()))
	}
	return nil
}

// compactAside makes a snapshot on another goroutine, and installs it unless a later one has come meanwhile.
func (m *Member) compactAside() {
	storage, log := m.log, m.appliedLog()
	m.compacting, m.logBytes = true, 0
	var snapshot *pb.Snapshot
	var err error
	m.env.Go(func() {
		var data []byte
		data, err = m.audit(&log)
		if err == nil {
			snapshot = log.snapshotAt(log.end().Index, data)
			err = m.opts.Disk.Prepare(snapshot)
		}
	}, func() {
		m.compacting = false
		if first, _ := m.log.FirstIndex(); m.raft == nil || m.log != storage || first > log.end().Index {
			return
		}
		if err == nil {
			err = m.install(snapshot)
		}
		if err != nil {
			m.fail(fmt.Errorf("writing a snapshot: %w", err))
		}
	})
}

func (m *Member) appliedLog() State { return new(m.state()).upTo(m.applied.Index) }

// install puts a snapshot in the place of the entries that it covers.
func (m *Member) install(snapshot *pb.Snapshot) error {
	meta := snapshot.GetMetadata()
	if _, err := m.log.CreateSnapshot(meta.GetIndex(), meta.GetConfState(), snapshot.GetData()); err != nil {
		return err
	}
	err := m.log.Compact(meta.GetIndex())
	s := m.state()
	s.Snapshot, m.snapshotBytes = snapshot, len(snapshot.GetData())
	return errors.Join(err, m.save(s))
}

// WithSnapshot gives use a snapshot of the machine as it is now, and then calls done. If the state is large, use runs on another
// goroutine. Otherwise both run at once.
func (m *Member) WithSnapshot(use func(snapshot []byte), done func(error)) {
	if !m.isLarge() {
		use(m.opts.Machine.Snapshot())
		done(nil)
		return
	}
	var err error
	log := m.appliedLog()
	m.env.Go(func() {
		var data []byte
		data, err = m.audit(&log)
		if err == nil {
			use(data)
		}
	}, func() { done(err) })
}
