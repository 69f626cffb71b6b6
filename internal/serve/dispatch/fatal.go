package dispatch

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// A caller whose query has failed may well send it again, under a new ID. So suspicion (suspect.go) is remembered by a
// query's content, and told to the other dispatchers. Content that a model has scored lately is never held against a later query.
const (
	// After one crash the content is a suspect for suspectFor. After a second it is refused for twice as long, and so on,
	// and is then a suspect until it is scored, or until rememberFor has passed without a crash.
	suspectFor, rememberFor = 30 * time.Second, time.Hour
	// These bound the memory: the contents that servers went down under, and those that were scored.
	maxCrashes, maxScored = 1 << 12, 1 << 16
	// The other dispatchers are told of crashes at most every tellEvery, on connections that last for tellWait.
	tellEvery, tellWait = 50 * time.Millisecond, time.Second
)

// crashRecords is what a dispatcher remembers of contents, by their hashes.
type crashRecords struct {
	crashes map[uint64]crashRecord
	scored  *[maxScored]uint64 // the latest in each place
	untold  wire.Crashes
	toldAt  time.Duration
}

type crashRecord struct {
	count int
	at    time.Duration // of the latest
	on    *worker
}

// recognise makes a new query a suspect, or the culprit, if servers have gone down under its content.
func (q *query) recognise(now time.Duration, rows *wire.Rows) {
	const odd = 0x9e3779b97f4a7c15
	if q.content = xxhash.Sum64(rows.Data); q.ranking { // otherwise the model doesn't get the shopper
		q.content += odd * rows.Shopper
	}
	if q.track != nil {
		q.content ^= q.track.target
	}
	r, known := q.d.batches.records.crashes[q.content]
	if !known {
		return
	}
	if recent := now-r.at < suspectFor<<min(r.count-1, 10); now-r.at < rememberFor && (recent || r.count > 1) {
		q.crashed, q.culprit = r.on, recent && r.count > 1
	}
}

// noteCrash remembers that a server has gone down under a query.
func (d *Dispatcher) noteCrash(now time.Duration, q *query, w *worker) {
	c := &d.batches.records
	r, count := c.crashes[q.content], 1
	if now-r.at < rememberFor {
		if count = r.count; r.on != w {
			count++
		}
	}
	if q.culprit { // the first crash may have been in another cell
		count = max(count, 2)
	}
	if q.content == 0 || !c.keep(q.content, crashRecord{count, now, w}) {
		return
	}
	if c.untold == nil {
		c.untold = wire.Crashes{}
		d.env.NewTimer(d.tellCrashes).Set(max(now, c.toldAt+tellEvery))
	}
	c.untold[q.content] = uint8(min(count, math.MaxUint8))
}

// keep stores a record, unless its content has been scored, and reports whether it has stored it.
func (c *crashRecords) keep(content uint64, r crashRecord) bool {
	if c.scored != nil && c.scored[content%maxScored] == content {
		return false
	}
	if len(c.crashes) >= maxCrashes {
		maps.DeleteFunc(c.crashes, func(_ uint64, old crashRecord) bool { return old.count < 2 || r.at-old.at >= rememberFor })
	}
	if c.crashes == nil || len(c.crashes) >= maxCrashes {
		c.crashes = map[uint64]crashRecord{}
	}
	c.crashes[content] = r
	return true
}

// tellCrashes tells the other dispatchers, any of which may get the query next, and may hold the pool's last server.
func (d *Dispatcher) tellCrashes() {
	c, now := &d.batches.records, d.env.Now()
	for _, peer := range d.snapshot.Membership.Dispatchers {
		if peer.Name != d.env.Self().Name {
			d.env.NewTimer(d.env.Dial(peer.Addr, node.Dispatcher, teller(c.untold)).Close).Set(now + tellWait)
		}
	}
	c.untold, c.toldAt = nil, now
}

// teller is the handler of a connection that carries one frame.
type teller wire.Crashes

func (teller) Frame(node.Conn, byte, []byte) {}
func (teller) Closed(node.Conn, error)       {}

func (t teller) Opened(c node.Conn) {
	if c.Peer().Speaks(1) {
		wire.Crashes(t).Send(c)
	}
}

// hearCrashes takes what another dispatcher tells.
func (c *client) hearCrashes(now time.Duration, body []byte) error {
	if !c.gateway {
		return errors.New("only a dispatcher may tell of crashes")
	}
	told, err := wire.ParseCrashes(body)
	records, elsewhere := &c.d.batches.records, new(worker)
	for _, content := range slices.Sorted(maps.Keys(told)) {
		if r := records.crashes[content]; int(told[content]) > r.count || now-r.at >= suspectFor {
			records.keep(content, crashRecord{int(told[content]), now, elsewhere})
		}
	}
	return err
}

// noteScored clears a query's content.
func (c *crashRecords) noteScored(q *query) {
	if q.content == 0 {
		return
	}
	if c.scored == nil {
		c.scored = new([maxScored]uint64)
	}
	c.scored[q.content%maxScored] = q.content
	delete(c.crashes, q.content)
}

// forget clears the contents whose one crash a culprit explains.
func (c *crashRecords) forget(explained []*worker) {
	maps.DeleteFunc(c.crashes, func(_ uint64, r crashRecord) bool { return r.count == 1 && slices.Contains(explained, r.on) })
}
