package wire

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Frame kinds between a client and a dispatcher.
const (
	KindPing        byte = iota + 1 // client: Ping. It is the first frame, and repeats every PingEvery.
	KindQuery                       // client: Query
	KindReservation                 // client: Reservation
	KindReply                       // dispatcher: Reply
	KindStatus                      // dispatcher: Status, in answer to each Ping and whenever its weight moves
	KindMembership                  // dispatcher, to clients and workers: config.Membership as JSON, at first and on each change
	KindVerdict                     // dispatcher: Verdict, in answer to a Reservation
)

// KindModels goes from a dispatcher to gateways, at first and on each change: the []Model that its cell serves, as JSON.
const KindModels byte = 15

// Frame kinds between a worker and a dispatcher. The worker dials.
const (
	KindHello     byte = iota + 16 // worker: Hello as JSON
	KindWelcome                    // dispatcher: a Heartbeat; the worker may attach. A membership comes first, either way.
	KindReject                     // dispatcher: the reason as text; the worker tries its next choice
	KindAttach                     // worker: Attach as JSON; from now on it takes batches from this dispatcher alone
	KindBatch                      // dispatcher: Batch
	KindResult                     // worker: Result
	KindHeartbeat                  // dispatcher: a Heartbeat, after HeartbeatEvery without a batch or result; the worker answers with its own
	KindWarn                       // worker: a Heartbeat that holds the time left until the machine is reclaimed
	KindMove                       // dispatcher, a Move in one byte: please attach elsewhere
	KindLeave                      // worker, the name of its next dispatcher if it has one, or LeavingUnwell: send no more batches
	KindRelease                    // dispatcher, empty, in answer to Leave: no batch follows. Batches already sent still finish.
	KindPark                       // dispatcher: a Heartbeat, which also says that the next frame may be ParkedHeartbeatEvery away
)

// LeavingUnwell says that a worker leaves because its model's server has failed. No dispatcher has that name.
const LeavingUnwell = "\x00"

// Limits on one query.
const (
	MaxProducts = 10_000
	MaxFeatures = 1024
	MaxRowBytes = 16 << 20
	MaxIDBytes  = 256
	MinDeadline = time.Millisecond
	MaxDeadline = time.Minute
)

// The intervals of the liveness checks.
const (
	// PingEvery is how often a client pings a dispatcher. The answers bring it the dispatcher's weight.
	PingEvery = 50 * time.Millisecond
	// HeartbeatEvery is how often a dispatcher checks an idle worker. Three fit in WorkerPatience.
	HeartbeatEvery = 125 * time.Millisecond
	// WorkerPatience is how long a worker waits on a silent dispatcher before it attaches to the next.
	WorkerPatience = 400 * time.Millisecond
	// ParkedHeartbeatEvery is for machines that the concurrency limit has parked, or keeps idle, to spare their hosts'
	// CPU. At the usual interval their heartbeats would still cost a quarter of what their batches did.
	ParkedHeartbeatEvery = time.Second
)

// ErrMalformed means that a frame's length doesn't fit its content.
var ErrMalformed = errors.New("malformed frame")

var le = binary.LittleEndian

// Key is the short form of a query ID, by which traces know it. Two IDs may share one, so it never decides what is a duplicate.
func Key(id string) uint64 { return xxhash.Sum64String(id) }

func putTime(b []byte, t time.Duration) { le.PutUint64(b, uint64(t)) }
func getTime(b []byte) time.Duration    { return time.Duration(le.Uint64(b)) }
