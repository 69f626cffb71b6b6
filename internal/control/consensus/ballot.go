package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// ballot is one round of a candidate's requests for votes. Recovery relies on a candidate winning only with votes that
// were all given within ballotLife of the request, since a voter may lose its disk soon after.
//
// A voter whose disk is slow can't save its vote in that time. It can repeat a saved vote at once, though. So a vote
// that comes late starts a new ballot in the same term, and Raft is shown the votes only once one ballot has a majority.
// A request and its answer carry the ballot's number in their Commit field, which Raft leaves alone in both.
type ballot struct {
	number uint64 // from 0 in each term
	// opened is when its requests were sent.
	opened time.Duration
	// requests are kept, to be sent again if a new ballot is needed.
	requests []*pb.Message
	votes    map[uint64]*pb.Message // by voter
}

// noteVoteRequest is told of each request that Raft sends.
func (m *Member) noteVoteRequest(request *pb.Message) {
	b := &m.ballot
	if len(b.requests) == 0 || b.requests[0].GetTerm() != request.GetTerm() {
		*b = ballot{opened: m.env.Now(), votes: map[uint64]*pb.Message{}}
	}
	b.requests = append(b.requests, request)
}

// countVote takes a vote that was granted.
func (m *Member) countVote(vote *pb.Message) {
	b, status := &m.ballot, m.raft.BasicStatus()
	if status.RaftState != raft.StateCandidate || vote.GetTerm() != status.GetTerm() || vote.GetCommit() != b.number {
		return
	}
	if now := m.env.Now(); now-b.opened > ballotLife {
		b.number, b.opened = b.number+1, now
		clear(b.votes)
		for _, request := range b.requests {
			request.Commit = new(b.number)
			m.mesh.sendRaft(request)
		}
		return
	}
	b.votes[vote.GetFrom()] = vote
	var counted []*pb.Message
	for _, id := range m.conf.GetVoters() {
		if v := b.votes[id]; v != nil {
			counted = append(counted, v)
		}
	}
	if withOwn := len(counted) + 1; withOwn > len(m.conf.GetVoters())/2 {
		for _, v := range counted {
			m.stepRaft(v)
		}
	}
}
