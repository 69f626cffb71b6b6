package consensus

// OutOfTouch returns a bit for each voter that this member has no working link to.
func (m *Member) OutOfTouch() (members uint64) {
	for _, p := range m.Roster().Peers {
		l := m.mesh.link(p.Addr)
		toVoter := l != nil && !p.Learner
		if toVoter && (!l.welcomed || l.checks > 1) {
			members |= bitOf(p.ID)
		}
	}
	return members
}

// Bit is this member's own, in what OutOfTouch returns on the others.
func (m *Member) Bit() uint64 { return bitOf(m.id) }

func bitOf(id uint64) uint64 { return 1 << ((id - 1) % 64) }

// AskToLead asks the leader to hand the leadership to this member. It does nothing while no leader is known.
func (m *Member) AskToLead() {
	if m.raft != nil {
		m.raft.TransferLeader(m.id)
		m.work.Set(m.env.Now())
	}
}
