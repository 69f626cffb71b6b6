package consensus

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Roster lists the members. Until it is first changed, the log holds only their number, and Options.Peers gives their addresses.
// From then on it is saved: each of Raft's membership changes carries the whole roster, and so does each snapshot.
// Its slices are never changed in place.
type Roster struct {
	// Index is that of the log's entry which made it, or 0 if it isn't saved.
	Index   uint64 `json:"index"`
	Cluster string `json:"cluster,omitempty"`
	Peers   []Peer `json:"peers"`
	// Epoch is the Identity.Epoch of the log when the roster was proposed.
	Epoch uint64 `json:"epoch,omitempty"`
	// LastID is the highest that any member has had. None is used twice, so a removed member's votes never pass for another's.
	LastID uint64 `json:"last_id"`
	// Former has the addresses of the members that were removed last.
	Former []string `json:"former,omitempty"`
}

// Peer is one member.
type Peer struct {
	// ID is the member's in Raft. It is never 0.
	ID   uint64 `json:"id"`
	Addr string `json:"addr"`
	// Learner says that it gets the log, and counts towards no majority.
	Learner bool `json:"learner,omitempty"`
}

// givenRoster returns the roster of a cluster that has saved none.
func givenRoster(addrs []string) Roster {
	r := Roster{LastID: uint64(len(addrs))}
	for i, addr := range addrs {
		r.Peers = append(r.Peers, Peer{ID: raftID(i), Addr: addr})
	}
	return r
}

func (r Roster) saved() bool { return r.Index > 0 }

func (r Roster) same(other Roster) bool {
	return r.Index == other.Index && slices.Equal(r.Peers, other.Peers)
}

// find returns the first member that matches, or the zero Peer.
func (r Roster) find(match func(Peer) bool) Peer {
	if i := slices.IndexFunc(r.Peers, match); i >= 0 {
		return r.Peers[i]
	}
	return Peer{}
}

func (r Roster) at(addr string) Peer { return r.find(func(p Peer) bool { return p.Addr == addr }) }

func (r Roster) withID(id uint64) Peer { return r.find(func(p Peer) bool { return p.ID == id }) }

func (r Roster) has(addr string) bool { return r.at(addr).ID != 0 }

// Addrs returns the addresses of all members.
func (r Roster) Addrs() (addrs []string) {
	for _, p := range r.Peers {
		addrs = append(addrs, p.Addr)
	}
	return addrs
}

// Voters returns the addresses of the members that aren't learners.
func (r Roster) Voters() []string {
	return slices.DeleteFunc(r.Addrs(), func(addr string) bool { return r.at(addr).Learner })
}

func (r Roster) confState() *pb.ConfState {
	c := &pb.ConfState{AutoLeave: new(false)}
	for _, p := range r.Peers {
		if p.Learner {
			c.Learners = append(c.Learners, p.ID)
		} else {
			c.Voters = append(c.Voters, p.ID)
		}
	}
	return c
}

// voters returns Raft's list of so many members, in a cluster that has saved no roster.
func voters(members int) *pb.ConfState { return givenRoster(make([]string, members)).confState() }

func (r Roster) encode() []byte {
	b, _ := json.Marshal(r) // strings and integers, which can't fail
	return b
}

func decodeRoster(data []byte) (r Roster, err error) {
	err = json.Unmarshal(data, &r)
	if err == nil && (!r.saved() || len(r.Voters()) == 0) {
		err = errors.New("a roster has no index or no voter")
	}
	return r, err
}

// rosterIn returns the roster that a membership change makes, and the change.
func rosterIn(e *pb.Entry) (Roster, *pb.ConfChange, error) {
	change := new(pb.ConfChange)
	if err := proto.Unmarshal(e.GetData(), change); err != nil {
		return Roster{}, nil, err
	}
	r, err := decodeRoster(change.GetContext())
	return r, change, err
}

func changesRoster(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange }

// rosterMark begins the data of a snapshot that has a saved roster. That fills the first line, and the machine's state follows.
const rosterMark = "roster "

// joinSnapshot puts a saved roster ahead of a machine's snapshot, and splitSnapshot takes the two apart.
func joinSnapshot(r Roster, machine []byte) []byte {
	if !r.saved() {
		return machine
	}
	return slices.Concat([]byte(rosterMark), r.encode(), []byte{'\n'}, machine)
}

func splitSnapshot(s *pb.Snapshot) (r Roster, machine []byte, err error) {
	rest, hasRoster := bytes.CutPrefix(s.GetData(), []byte(rosterMark))
	if !hasRoster {
		return r, rest, nil
	}
	line, machine, _ := bytes.Cut(rest, []byte{'\n'})
	r, err = decodeRoster(line)
	return r, machine, err
}

// rostersFrom returns the roster that is in force at an index, and then each later one. The first is zero if none was saved by then.
func (s *State) rostersFrom(index uint64) []Roster {
	first, _, _ := splitSnapshot(s.Snapshot) // check has read this and the entries
	rosters := []Roster{first}
	for _, e := range s.Entries {
		if !changesRoster(e) {
			continue
		}
		if e.GetIndex() <= index {
			rosters = nil
		}
		r, _, _ := rosterIn(e)
		rosters = append(rosters, r)
	}
	return rosters
}

// snapshotAt returns a snapshot of the log at an index, given the machine's state there.
func (s *State) snapshotAt(index uint64, machine []byte) *pb.Snapshot {
	end, roster := new(s.upTo(index)).end(), s.rostersFrom(index)[0]
	meta := &pb.SnapshotMetadata{Term: &end.Term, Index: &end.Index, ConfState: s.Snapshot.GetMetadata().GetConfState()}
	if roster.saved() {
		meta.ConfState = roster.confState()
	}
	return &pb.Snapshot{Data: joinSnapshot(roster, machine), Metadata: meta}
}

// Members is the number of voters at the end of the log, or 0 if it is empty.
func (s *State) Members() int {
	if last := s.rostersFrom(s.end().Index)[0]; last.saved() {
		return len(last.Voters())
	}
	return len(s.Snapshot.GetMetadata().GetConfState().GetVoters())
}
