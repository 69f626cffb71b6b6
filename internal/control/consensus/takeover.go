package consensus

// OutOfTouch returns a bit for each member, by index, that this one has no working link to.
func (m *Member) OutOfTouch() (members uint64) {
	for peer, l := range m.mesh.out {
		if l != nil && (!l.welcomed || l.checks > 1) {
			members |= 1 << peer
		}
	}
	return members
}

// AskToLead asks the leader to hand the leadership to this member. It does nothing while no leader is known.
func (m *Member) AskToLead() {
	if m.raft != nil {
		m.raft.TransferLeader(raftID(m.opts.Index))
		m.work.Set(m.env.Now())
	}
}
