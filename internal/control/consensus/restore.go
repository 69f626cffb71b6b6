package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A restore writes one member's disk, which knows nothing of the others. So that member finishes the restore when it starts:
// it hears from them all, lets the machine keep what it must of their logs, and goes above their terms and indexes. Only
// then do they copy its log.

// Found returns the state that starts a cluster from a snapshot of its state machine. Saved on one member's disk, it is
// copied by all the others as they recover, provided that epoch is above every term and log index that they have seen.
func Found(members int, epoch uint64, snapshot []byte) State {
	return State{Term: epoch, Commit: epoch, Founding: true, Snapshot: &pb.Snapshot{
		Data:     snapshot,
		Metadata: &pb.SnapshotMetadata{Term: &epoch, Index: &epoch, ConfState: voters(members)},
	}}
}

// Refound is like Found, but the others copy the state whatever their disks hold.
func Refound(members int, epoch uint64, snapshot []byte) State {
	s := Found(members, epoch, snapshot)
	s.Restoring = true
	return s
}

// overrules reports whether a log comes from after the restore on this member's disk, which is then merely an old copy.
func (r *recovery) overrules(a *answer) bool {
	own := &r.identity
	if n := len(own.Restores); n > 0 && !a.Restoring && slices.Contains(a.Restores, own.Restores[n-1]) {
		return true
	}
	return !a.Restoring && otherCluster(a.name(), own.Cluster) && a.Epoch > own.Epoch
}

// finishRestore finishes the restore on this member's disk, if there is one. Until then it says what it waits for.
// That is only ever a member in its flags: those that the others' old logs name may be gone for good.
func (r *recovery) finishRestore() (obstacle string, err error) {
	m, s := r.m, r.answers
	if !r.disk.Restoring {
		return "", nil
	}
	if s.count(r.overrules) > 0 {
		r.disk.Restoring = false
		return "", nil
	}
	if running := r.namesAmong(r.flagged(), func(a *answer) bool { return a != nil && !a.Recovering }); running != "" {
		return "this controller was restored, and waits for " + running + " to be restarted", nil
	}
	if silent := r.namesAmong(r.flagged(), isSilent); silent != "" {
		return "waiting to hear from " + silent, nil
	}
	epoch, others := r.disk.Term, []Identity(nil)
	for peer, a := range s {
		if a == nil {
			continue
		}
		later := a.Term > r.disk.Term || a.Term == r.disk.Term && peer < m.opts.Index
		if a.Restoring && later {
			return "waiting for " + r.addrs[peer] + ", which was restored later", nil
		}
		if peer != m.opts.Index {
			epoch, others = max(epoch, a.Term+1, a.End.Index+1), append(others, a.Identity)
		}
	}
	snapshot := r.disk.Snapshot.GetData()
	if m.opts.FinishRestore != nil {
		snapshot, err = m.opts.FinishRestore(snapshot, others)
		if err != nil {
			return "", err
		}
	}
	// The members are those that this one was given. If others know of a saved roster, only a later one can replace it.
	var roster Roster
	if s.count(func(a *answer) bool { return a.Rostered }) > 0 {
		roster = m.given
		roster.Index, roster.Cluster = epoch, r.identity.Cluster
	}
	r.disk = Found(len(m.given.Peers), epoch, joinSnapshot(roster, snapshot))
	r.identity, r.inRestore = m.identify(&r.disk), true
	m.loadedEnd = r.disk.end() // it holds no operator's change that the folder lacked
	if err := m.save(r.disk); err != nil {
		return "", err
	}
	m.learn(roster)
	return "", nil
}
