package consensus

import (
	"bytes"
	"encoding/json"
	"errors"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// answer is what a member tells a recovering one.
type answer struct {
	Round   uint64 `json:"round"`   // the question's
	Settled bool   `json:"settled"` // the question's
	// Term is the highest that it has seen. The flags that follow are as in Status and State.
	Term       uint64 `json:"term"`
	Recovering bool   `json:"recovering"`
	Leading    bool   `json:"leading"`
	Empty      bool   `json:"empty"`
	Damaged    bool   `json:"damaged"`
	Unverified bool   `json:"unverified"`
	Founding   bool   `json:"founding"`
	// LossTerm is its Member.lossTerm.
	LossTerm  uint64 `json:"doubt"`
	Restoring bool   `json:"restoring,omitempty"`
	Rostered  bool   `json:"rostered,omitempty"` // it knows of a saved roster
	// Lacks says that its log lacks the latest committed roster that it has heard of. The asker has told it its own.
	Lacks bool `json:"lacks,omitempty"`
	// Flags are its Options.Peers.
	Flags []string `json:"flags,omitempty"`
	// End is where its log ends, whether or not Log is sent.
	End position `json:"end"`
	// Idle is how long its disk has had the log up to IdleEnd, at the least.
	Idle    time.Duration `json:"idle,omitempty"`
	IdleEnd position      `json:"idle_end"`
	heardAt time.Duration // by the asker
	Identity
	Log *State `json:"-"` // only if the asker has a use for it
}

// encode returns an answer as a line of JSON, which any log follows as protobuf. That is little more than a copy, however large it is.
func (a *answer) encode() ([]byte, error) {
	line, err := json.Marshal(a)
	if s := a.Log; s != nil && err == nil {
		log := &pb.Message{Term: &s.Term, Vote: &s.Vote, Commit: &s.Commit, Snapshot: s.Snapshot, Entries: s.Entries}
		return proto.MarshalOptions{}.MarshalAppend(append(line, '\n'), log)
	}
	return line, err
}

func decodeAnswer(data []byte) (a answer, err error) {
	line, rest, hasLog := bytes.Cut(data, []byte{'\n'})
	log := new(pb.Message)
	if err := errors.Join(json.Unmarshal(line, &a), proto.Unmarshal(rest, log)); err != nil || !hasLog {
		return a, err
	}
	a.Log = &State{
		Term: log.GetTerm(), Vote: log.GetVote(), Commit: log.GetCommit(), Founding: a.Founding, Restoring: a.Restoring,
		Snapshot: log.GetSnapshot(), Entries: log.GetEntries(),
	}
	return a, nil
}

func (a *answer) mayBeCopied() bool { return !a.Unverified && !a.Restoring && !a.Lacks }

// survey is the answers to one round of a recovering member's questions, by member. The asker's own is among them, and a
// silent member's is nil.
type survey []*answer

// of returns the answer at a place, or nil if that place was added after the survey.
func (s survey) of(place int) *answer {
	if place >= len(s) {
		return nil
	}
	return s[place]
}

func (s survey) count(match func(*answer) bool) (n int) {
	for _, a := range s {
		if a != nil && match(a) {
			n++
		}
	}
	return n
}

func (s survey) majority(match func(*answer) bool) bool { return s.count(match) > len(s)/2 }

// complete reports whether every member has answered, recovering or not.
func (s survey) complete() bool { return s.count(func(*answer) bool { return true }) == len(s) }

// term returns the highest term that anyone has reported.
func (s survey) term() (term uint64) {
	for _, a := range s {
		if a != nil && !a.Unverified && !a.Restoring {
			term = max(term, a.Term)
		}
	}
	return term
}

// best returns the most up-to-date log that has been received and can be trusted.
func (s survey) best() (best State) {
	for _, a := range s {
		if a == nil || a.Log == nil {
			continue
		}
		if a.mayBeCopied() && a.Log.end().after(best.end()) {
			best = *a.Log
		}
	}
	return best
}

// vouched reports whether a working majority has answered, with the leader of the highest term that the asker knows.
//
// The answers must be settled. Of five members, one that hasn't answered may be a candidate that holds our forgotten
// vote, and could complete its majority with a member that has just told us of no such term. After ballotWait that
// election is either dead, or won and so known to someone in every majority.
func (s survey) vouched(term uint64) bool {
	working := func(a *answer) bool { return a.Settled && !a.Recovering }
	leads := func(a *answer) bool { return working(a) && a.Leading && a.Term == term }
	return s.majority(working) && s.count(leads) > 0
}

// lossTerm returns the value of Member.lossTerm for a member that joins in a term.
func (s survey) lossTerm(term uint64) (lossTerm uint64) {
	if s.majority(func(a *answer) bool { return a.Recovering }) {
		return term
	}
	for _, a := range s {
		if a != nil {
			lossTerm = max(lossTerm, a.LossTerm)
		}
	}
	return lossTerm
}
