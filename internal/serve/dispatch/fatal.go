package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/wire"
)

// A caller whose query has failed may well send it again, under a new ID. So suspicion (suspect.go) is remembered by a
// query's content. Content that a model has scored lately is never held against a later query.
const (
	// After one crash the content is a suspect for suspectFor. After a second it is refused for twice as long, and so on,
	// and is then a suspect until it is scored, or until rememberFor has passed without a crash.
	suspectFor, rememberFor = 30 * time.Second, time.Hour
	// These bound the memory: the contents that servers went down under, and those that were scored.
	maxCrashes, maxScored = 1 << 12, 1 << 16
)

// crashRecords is what a dispatcher remembers of contents, by their hashes.
type crashRecords struct {
	crashes map[uint64]crashRecord
	scored  *[maxScored]uint64 // the latest in each place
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
func (c *crashRecords) noteCrash(now time.Duration, q *query, w *worker) {
	if q.content == 0 || (c.scored != nil && c.scored[q.content%maxScored] == q.content) {
		return
	}
	if len(c.crashes) >= maxCrashes {
		maps.DeleteFunc(c.crashes, func(_ uint64, r crashRecord) bool { return r.count < 2 || now-r.at >= rememberFor })
	}
	if c.crashes == nil || len(c.crashes) >= maxCrashes {
		c.crashes = map[uint64]crashRecord{}
	}
	r := c.crashes[q.content]
	if now-r.at >= rememberFor {
		r.count = 0
	}
	if r.on != w {
		r.count++
	}
	if q.culprit { // the first crash may have been in another cell
		r.count = max(r.count, 2)
	}
	c.crashes[q.content] = crashRecord{r.count, now, w}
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
