package consensus

import (
	"encoding/json"
	"fmt"
	"slices"
)

// Terms and indexes mean something only within one cluster, so a recovering member first settles which cluster's log to
// take. Every other log counts as an empty disk. A member whose own disk is another cluster's never takes part.

// Identity says whose a log is. The state machine keeps it. It is zero until a command has named the cluster.
type Identity struct {
	Cluster string `json:"cluster,omitempty"`
	// Becomes is the name that a log without one would be given, if that is settled.
	Becomes string `json:"becomes,omitempty"`
	// Epoch starts at the time of the founding, and rises with each restore, and with the first command after a majority's restart.
	Epoch uint64 `json:"epoch,omitempty"`
	// Restored is 0, or what the log's indexes jumped to, at the least, at its latest restore.
	Restored uint64 `json:"restored,omitempty"`
	// Restores identifies the restores that the log has been through or has overruled, the latest last.
	Restores []uint64 `json:"restores,omitempty"`
	// Replaces names the clusters whose disks were there at the latest restore, and so are to be overwritten.
	Replaces []string `json:"replaces,omitempty"`
	// Notes is what a restore on another member should know of this log.
	Notes json.RawMessage `json:"notes,omitempty"`
	// Unsure says that the command which gave the name may not be committed.
	Unsure bool `json:"unsure,omitempty"`
}

// name returns the cluster that the log is sure to belong to, or "".
func (id *Identity) name() string {
	if id.Unsure {
		return ""
	}
	return id.Cluster
}

// otherCluster reports whether two names are known to differ. An empty one may be either.
func otherCluster(a, b string) bool { return a != b && a != "" && b != "" }

// identify returns the identity of a log, or with nil that of the machine.
func (m *Member) identify(log *State) (id Identity) {
	if m.opts.Identify == nil {
		return id
	}
	id = m.opts.Identify(log)
	if log != nil && id.Cluster != "" {
		id.Unsure = m.opts.Identify(new(log.upTo(log.Commit))).Cluster == ""
	}
	return id
}

// cluster returns the name of the member's cluster, if it is sure of one.
func (m *Member) cluster() string {
	if m.recovery != nil {
		return m.recovery.identity.name()
	}
	return m.named
}

// noteName saves the commit index once the cluster has a name, so that the disk is known to be that cluster's.
func (m *Member) noteName() error {
	if m.named != "" {
		return nil
	}
	m.named = m.identify(nil).Cluster
	if m.named == "" {
		return nil
	}
	return m.save(m.stored)
}

// replaced reports whether a restore that one of the answers has been through was told to overwrite a log.
func (s survey) replaced(a *answer) bool {
	return s.count(func(by *answer) bool {
		return !by.Restoring && by.Epoch > a.Epoch && slices.Contains(by.Replaces, a.Cluster)
	}) > 0
}

// cluster returns the name of the cluster to join: that of the leader, or else of the most logs.
func (s survey) cluster(self int) (name string) {
	most := 0
	for _, a := range slices.Concat(s[self:], s[:self]) {
		if a == nil || s.replaced(a) {
			continue
		}
		same := func(b *answer) bool { return b.name() == a.name() }
		if a.Leading && s.majority(same) {
			return a.name()
		}
		if n := s.count(same); a.name() != "" && n > most {
			name, most = a.name(), n
		}
	}
	return name
}

// strangers returns a test for the answers of members that are sure to be another cluster's than the named one.
func (s survey) strangers(cluster string) func(*answer) bool {
	return func(a *answer) bool {
		named := a != nil && a.name() != ""
		return named && a.name() != cluster && !s.replaced(a)
	}
}

// within returns the answers as one cluster takes them. A log without its name holds nothing that the named ones lack,
// but its disk isn't lost if it may merely have missed the naming.
func (s survey) within(cluster string) survey {
	all := s
	s = slices.Clone(s)
	for i, a := range s {
		if a == nil {
			continue
		}
		mayBeOurs := a.Cluster == cluster || (cluster == "" && a.Unsure)
		if mayBeOurs {
			continue
		}
		unnamedLog := !a.Empty && a.Cluster == ""
		behind := unnamedLog && !otherCluster(a.Becomes, cluster) &&
			all.count(func(named *answer) bool { return named.Cluster == cluster && named.End.after(a.End) }) > 0
		s[i] = &answer{Settled: a.Settled, Recovering: true, Empty: !behind, Damaged: a.Damaged}
		if a.name() == "" { // it may be ours, and have voted
			s[i].Term = a.Term
		}
	}
	return s
}

// strangerObstacle says why another cluster keeps the member from joining, or returns "".
func (r *recovery) strangerObstacle(cluster string, ours survey, e electorate) string {
	stranger := r.answers.strangers(cluster)
	switch self := r.answers[r.m.opts.Index]; {
	case r.answers.count(stranger) == 0:
	case stranger(self):
		return fmt.Sprintf("this controller's folder is from another cluster (%s) than the others'. "+
			"Empty it if theirs is the right one, and otherwise run 'larkspur restore' on it", self.Cluster)
	case e.vouched(ours):
	case e.mostlyEmpty() != nil, r.answers.count(func(a *answer) bool { return stranger(a) && !a.Recovering }) > 0:
		return fmt.Sprintf("the folder of %s is from another cluster than %s. Restore a backup, or the folder that is right", r.names(stranger), cluster)
	}
	return ""
}
