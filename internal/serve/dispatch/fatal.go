package dispatch

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// A caller whose query has failed may well send it again, under a new ID. So suspicion (suspect.go) is remembered by a
// query's content, and told to the other dispatchers. Content that the same version has scored lately is allowed one more crash.
const (
	// After one crash the content is a suspect for suspectFor. After a second it is refused for twice as long, and so on,
	// and is then a suspect until it is scored, or until rememberFor has passed without a crash.
	suspectFor, rememberFor = 30 * time.Second, time.Hour
	// Machines are lost by themselves far more often than servers crash. So one query's losses count only for lostFor, which is within
	// the 10 s that a fault excuses. Content counts as scored lately for as long.
	lostFor = 8 * time.Second
	// After mostDoubted servers have gone under one content, that is no coincidence, however they went.
	mostDoubted = 4
	// These bound the memory: the contents that servers went down under, and those that were scored.
	maxCrashes, maxScored = 1 << 12, 1 << 16
	// The other dispatchers are told of crashes at most every tellEvery, on connections that last for tellWait.
	tellEvery, tellWait = 50 * time.Millisecond, time.Second
)

// crashRecords is what a dispatcher remembers of contents, by their hashes.
type crashRecords struct {
	crashes map[uint64]crashRecord
	scored  *[maxScored]scoredMark // the latest in each place
	untold  wire.Crashes
	toldAt  time.Duration
}

type crashRecord struct {
	count int
	at    time.Duration // of the latest
	on    *worker
	// lost says that all that is known is that workers went under one query, as they do together in a partition or with their
	// host. The last of them had last been heard that long before at.
	lost   bool
	silent time.Duration
	// doubted names the last two machines, if either may only have been draining or busy. The content is then refused only
	// while both are away.
	doubted []string
}

type scoredMark struct {
	key uint64
	at  time.Duration
}

// holds reports whether the record is recent enough to make its content a suspect, or with two crashes the culprit.
func (r crashRecord) holds(now time.Duration) bool {
	if r.lost {
		return now-r.at+r.silent < lostFor
	}
	return r.count > 0 && now-r.at < suspectFor<<min(r.count-1, 10)
}

// scoredKey stands for a content on the machine's version.
func (w *worker) scoredKey(q *query) uint64 { return q.content ^ w.version.target() }

// recognise makes a new query a suspect, or the culprit, if servers have gone down under its content.
func (q *query) recognise(now time.Duration, rows *wire.Rows) {
	const odd = 0x9e3779b97f4a7c15
	q.content = xxhash.Sum64(rows.Data)
	if q.ranking { // otherwise the model doesn't get the shopper
		q.content += odd * rows.Shopper
	}
	if q.track != nil {
		q.content ^= q.track.target
	}
	r, known := q.d.batches.records.crashes[q.content]
	if !known || now-r.at >= rememberFor {
		return
	}
	// A cell that passes a query on knows best whether it is still a suspect: it may have found the culprit since it told us.
	isBack := func(w *worker) bool { return w.serving && slices.Contains(r.doubted, w.config.Name) }
	q.culprit = r.holds(now) && r.count > 1 && (r.doubted == nil || !slices.ContainsFunc(q.d.workers, isBack))
	if q.culprit || (!q.client.relay && (r.holds(now) || r.count > 1)) {
		q.crashed = r.on
	}
}

// noteCrash remembers that a server has gone down under a query, which may have been on an earlier one that did.
func (d *Dispatcher) noteCrash(now time.Duration, q *query, w, earlier *worker, how loss) {
	c := &d.batches.records
	r, count := c.crashes[q.content], 1
	if now-r.at < rememberFor {
		count = r.count
		if r.on != w {
			count++
		}
	}
	if q.culprit { // the first crash may have been in another cell
		count = max(count, 2)
	}
	resent := r.count > 0 && r.at <= q.Arrived // and so has had its allowance
	if key := w.scoredKey(q); !resent && c.scored != nil && c.scored[key%maxScored].key == key && now-c.scored[key%maxScored].at < lostFor {
		count--
	}
	if q.content == 0 || count < 1 {
		return
	}
	var doubted []string
	if (how == perhapsCrashed || r.doubted != nil) && count <= mostDoubted {
		doubted = []string{w.config.Name}
		if earlier != nil && earlier != inAnotherCell {
			doubted = append(doubted, earlier.config.Name)
		} else if r.on != nil {
			doubted = append(doubted, r.on.config.Name)
		}
	}
	lost, silent := how == workerLost && (count == 1 || !resent && (r.lost || r.count == 0)), now-w.heard
	r = crashRecord{count, now, w, lost, silent, doubted}
	c.keep(q.content, r)
	if r.lost {
		count = 0
	} else if doubted != nil {
		count = 1
	}
	d.tellSoon(now, q.content, uint8(min(count, wire.Cleared-1)))
}

func (d *Dispatcher) tellSoon(now time.Duration, content uint64, count uint8) {
	c := &d.batches.records
	if c.untold == nil {
		c.untold = wire.Crashes{}
		d.env.NewTimer(d.tellCrashes).Set(max(now, c.toldAt+tellEvery))
	}
	c.untold[content] = count
}

func (c *crashRecords) keep(content uint64, r crashRecord) {
	if len(c.crashes) >= maxCrashes {
		maps.DeleteFunc(c.crashes, func(_ uint64, old crashRecord) bool { return old.count < 2 || r.at-old.at >= rememberFor })
	}
	if c.crashes == nil || len(c.crashes) >= maxCrashes {
		c.crashes = map[uint64]crashRecord{}
	}
	c.crashes[content] = r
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

func (t teller) Opened(c node.Conn) { wire.Crashes(t).Send(c) }

// hearCrashes takes what another dispatcher tells.
func (c *client) hearCrashes(now time.Duration, body []byte) error {
	if !c.gateway {
		return errors.New("only a dispatcher may tell of crashes")
	}
	told, err := wire.ParseCrashes(body)
	records, elsewhere := &c.d.batches.records, new(worker)
	for _, content := range slices.Sorted(maps.Keys(told)) {
		if r, count := records.crashes[content], int(told[content]); count == wire.Cleared {
			delete(records.crashes, content)
		} else if count > r.count || (r.count < 2 && !r.holds(now)) || now-r.at >= rememberFor {
			records.keep(content, crashRecord{max(1, count), now, elsewhere, count == 0, 0, nil})
		}
	}
	return err
}

// noteScored clears a query's content, at the other dispatchers too. They would otherwise add up crashes that only coincided with it.
func (c *crashRecords) noteScored(now time.Duration, w *worker, q *query) {
	if q.content == 0 {
		return
	}
	if c.scored == nil {
		c.scored = new([maxScored]scoredMark)
	}
	key := w.scoredKey(q)
	c.scored[key%maxScored] = scoredMark{key, now}
	if _, known := c.crashes[q.content]; known {
		delete(c.crashes, q.content)
		w.d.tellSoon(now, q.content, wire.Cleared)
	}
}

// forget clears the contents whose one crash a culprit explains.
func (c *crashRecords) forget(culprit *query, explained ...*worker) {
	maps.DeleteFunc(c.crashes, func(content uint64, r crashRecord) bool {
		return content != culprit.content && r.count == 1 && slices.Contains(explained, r.on)
	})
}
