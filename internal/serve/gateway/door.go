package gateway

import (
	"fmt"
	"math"
	"net/netip"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/serve/hostgate"
)

// An HTTP/1.1 client closes a connection whose answer is late, and opens another. That costs the gateway several times what a
// refusal does. So once a flood has made answers late, it can keep the gateway busy with nothing but connections whose
// clients have gone by the time that they are read, and the shedder never gets to act.
//
// The sign of such a storm is that new connections all wait, and many are given up unanswered. A burst of patient clients
// only waits. In a storm, connections are let in at a rate that rises while the gateway keeps up, and halves when it doesn't. The
// clients' hosts share it equally, so a balancer's probes get in. The rest are turned away as they are accepted.
const (
	// A storm begins once stormRate connections a second have been given up, at stormReviews in a row. A pause causes only one.
	stormRate, stormReviews = 300, 2
	// It ends once none has been turned away for calmReviews.
	calmReviews = 10
	// These rates are connections a second.
	firstRate, leastRate, rateGain = 500, 100, 1.3
	// givenUpWithin is the age up to which a connection that ends unanswered counts.
	givenUpWithin = 2 * time.Second
)

// door decides which new connections are served. It is safe on any goroutine.
type door struct {
	mu       sync.Mutex
	patience time.Duration // the longest wait that is no sign of trouble
	rate     float64       // 0 unless there is a storm
	allowed  int           // for each group of hosts, until the next review
	asked    [senderGroups]int

	reviewed time.Duration
	shortest time.Duration // of the waits since then, or 0 if there was none
	// Since the last review, so many connections have ended unanswered, and so many have been turned away.
	givenUp, refused   int
	accepted, promptly bool // any has been, and any without a wait to speak of
	troubled, settled  int  // reviews in a row
}

// admits reports whether a connection from that group of hosts, which has waited so long to be accepted, should be served.
func (d *door) admits(hosts uint64, waited time.Duration, ended bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.accepted, d.promptly = true, d.promptly || waited <= d.patience/4
	// After a pause too, the backlog is mostly clients that have given up, and new ones wait behind them.
	late := waited > 2*d.patience
	gaveUp := ended && waited > longestStall
	if gaveUp || (late && d.rate > 0) {
		d.noteWait(waited)
		if ended {
			d.givenUp++
		}
		d.refused++
		return false
	}
	if d.rate == 0 {
		return true
	}
	asked := &d.asked[hosts]
	*asked++
	if *asked > d.allowed {
		d.refused++
		return false
	}
	return true
}

func hostGroup(host netip.Addr) uint64 { return xxhash.Sum64(host.AsSlice()) % senderGroups }

// served notes a connection that its front has taken, after such a wait.
func (d *door) served(wait time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.noteWait(wait)
}

func (d *door) noteWait(wait time.Duration) {
	if d.shortest == 0 || wait < d.shortest {
		d.shortest = max(wait, 1)
	}
}

// unanswered notes a connection that has ended at that age, before any query of its was answered.
func (d *door) unanswered(age time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if age > d.patience && age < givenUpWithin {
		d.givenUp++
	}
}

// review takes the usual deadline, and the shedder's lag.
func (d *door) review(now, deadline, lag time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	span := now - d.reviewed
	if span < lookEvery {
		return
	}
	d.patience = max(deadline, hostgate.MinDeadline) / 2
	lagging := lag > d.patience
	d.troubled++
	if float64(d.givenUp) < stormRate*span.Seconds() || (d.shortest <= d.patience && !lagging) {
		d.troubled = 0
	}
	d.settled++
	if d.refused > 0 || d.troubled > 0 {
		d.settled = 0
	}
	switch {
	case d.rate == 0 && d.troubled >= stormReviews:
		d.rate = firstRate
	case d.rate == 0, d.settled >= calmReviews:
		d.rate = 0
	case d.troubled > 0 || lagging || d.keptAllWaiting():
		d.rate = max(d.rate/2, leastRate)
	case d.refused > 0:
		d.rate = min(d.rate*rateGain, math.MaxInt32)
	}
	d.allowed = shareOut(int(d.rate*lookEvery.Seconds()), d.asked[:])
	d.reviewed, d.shortest, d.givenUp, d.refused, d.asked = now, 0, 0, 0, [senderGroups]int{}
	d.accepted, d.promptly = false, false
}

// keptAllWaiting reports whether connections have been accepted since the last review, and none promptly.
func (d *door) keptAllWaiting() bool { return d.accepted && !d.promptly }

// shareOut returns the most that each may have, if they ask as they did: those that ask for more than an equal share divide
// the total. It is at least 2.
func shareOut(total int, asked []int) int {
	groups := 0
	for _, n := range asked {
		groups += min(n, 1)
	}
	heavy := 0
	for _, n := range asked {
		if n*groups > total {
			heavy++
		}
	}
	return max(total/max(heavy, 1), 2)
}

// turnedAway answers a plain REST connection, whose request is never parsed.
var turnedAway = func() []byte {
	body := fmt.Sprintf("{\"error\":%q}\n", unavailable.because(string(causeNoCPU)).Error())
	return fmt.Appendf(nil, "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}()
