package consensus

import (
	"encoding/json"
	"errors"
	"time"

	"larkspur/internal/base/node"
)

// StateMachine is what the log replicates. It is called on the Env's goroutine.
type StateMachine interface {
	// Apply runs a command that a majority has on disk, in log order, on every member. Its result goes to the proposer.
	// After a restart the commands since the last snapshot are applied again.
	Apply(command []byte) any
	// Snapshot encodes the state.
	Snapshot() []byte
	// Restore replaces the state with a snapshot. A new cluster starts from the machine's initial state, with no call.
	Restore(snapshot []byte) error
}

// Options configures one member.
type Options struct {
	// Peers are the addresses of all members, this one included, in the same order everywhere. Once the log has a Roster, they
	// are only this member's address, and those that it asks first.
	Peers []string
	// Index is this member's place in Peers.
	Index int
	// Listen is the address to bind. The default is Peers[Index].
	Listen string
	// Disk holds this member's log. Saves run on the Env's goroutine, so the member is silent during one. See slack.go.
	Disk Disk
	// NewCluster lets this member found a cluster if every member's disk is empty. It does nothing otherwise.
	NewCluster bool
	Machine    StateMachine
	// Reads is the latest format of commands that Machine reads. See AllRead.
	Reads int
	// Audit replays a log on a machine of its own, and returns that machine's snapshot. Its error wraps ErrDamaged if
	// the log can't be what was saved. It may be nil.
	Audit func(*State) ([]byte, error)
	// DiskIdle is how long ago the disk was last written, if that is known. OnIdleLog, if set, is told when the log that the member
	// joins with has lain on some member's disk for that long.
	DiskIdle  time.Duration
	OnIdleLog func(log *State, idle time.Duration)
	// CheckAlone is given a log of format 1 that no other member's could be compared with. Its error stops the member.
	CheckAlone func(*State) error
	// Identify returns the identity of a log, or with nil that of Machine.
	Identify func(*State) Identity
	// FinishRestore amends a restored snapshot with what the other members' logs know. These three may be nil.
	FinishRestore func(snapshot []byte, others []Identity) ([]byte, error)
	// CheckRestart, if set, is given the best log when a majority is recovering at once. Their disks may all be from before a change
	// of the members, which only nodes outside the log can show. The member joins only once obstacle returns "". For a founding, the
	// log is empty.
	CheckRestart func(log *State) (obstacle func() string)
	// Accept gets the connections of peers that aren't controllers. If it is nil they are turned away.
	Accept func(node.Conn) node.Handler
	// Serve answers a request from CallLeader, once.
	Serve func(request json.RawMessage, reply func(json.RawMessage))
	// OnChange is called whenever Status changes.
	OnChange func(Status)
	// OnFailure is called once if the disk fails or a snapshot can't be restored. The member has stopped by then.
	OnFailure func(error)

	unguarded bool // trust the disk as plain Raft does, so that a test can show what the recovery prevents
}

// NoLeader is Status.Leader while no leader is known.
const NoLeader = -1

// Status is a member's view of the leadership.
type Status struct {
	// Term only goes up, and has at most one leader, so it can fence a deposed one.
	Term uint64 `json:"term"`
	// Leader is NoLeader, or the leader's ID less 1. For a member that the cluster began with, that is its index in Peers.
	Leader int `json:"leader"`
	// Leading says that this member leads Term, and has applied every command of the earlier terms.
	Leading bool `json:"leading"`
	// Recovering says what a restarted member is waiting for. It is empty once the member takes part.
	Recovering string `json:"recovering,omitempty"`
}

// The ways in which Propose and Confirm fail.
var (
	ErrNotLeader = errors.New("not saved: this controller doesn't lead a majority")
	ErrInDoubt   = errors.New("the leader lost its majority while saving: the change may or may not be saved")
)
