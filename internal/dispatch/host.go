package dispatch

import (
	"cmp"
	"time"

	"larkspur/internal/outlier"
	"larkspur/internal/wire"
)

// A dispatcher ejects itself, by the rule that it applies to machines, when its host is worse than the other
// dispatchers'. It hands its machines to them, and clients follow the weights. The measure is the share of its clients'
// pings that stalls held up. Pings come with or without machines, so they are also the probe that lets it back.
// The dispatchers compare their shares through the registrars.

// hostRule is slow, because each move costs every machine a handshake.
var hostRule = outlier.Rule{Base: 5 * time.Second, Max: 160 * time.Second}

const (
	// A ping has met a stall if it is stalledPing of the deadline later than its client's quickest.
	stalledPing = 1.0 / 6
	// One review counts for at most maxReviewShare, and stallGain of the average, so it takes several stalls in a few seconds.
	maxReviewShare, stallGain = 0.25, 1.0 / 20
	// A host is an outlier at outlierFactor times the usual share, plus outlierShare. No dispatcher is ejected if the
	// usual share is itself over outlierShare × 2, since the others are then in no state to take more.
	outlierFactor, outlierShare = 2, 0.04
	// It must be one for minWorseReviews in a row, since a trouble that all share may reach one of them first. A starved
	// host, which stalls in most reviews, doesn't wait: the others would have reported as much, and each review costs answers.
	minWorseReviews = 6
	// It hands over a fifth of its machines at each review, so that clients can follow, and the last minWorking together.
	handOverShare = 0.2
)

// host is the dispatcher's own standing.
type host struct {
	outlier.State
	clients, gateways pingCount // since the last review
	share             float64   // of recent pings
	worseFor          int       // reviews in a row
	overloaded        bool      // its pings were late too when its limit on calls engaged
}

type pingCount struct{ all, stalled int }

func (h *host) notePing(fromGateway, stalled bool) {
	count := &h.clients
	if fromGateway {
		count = &h.gateways
	}
	if count.all++; stalled {
		count.stalled++
	}
}

// takePings returns the share of pings that were stalled since the last review. Gateways' pings count only if there were
// no others: a starved dispatcher sends its own late, which would make the hosts that it is compared with look unwell too.
func (h *host) takePings() float64 {
	count := cmp.Or(h.clients, h.gateways)
	h.clients, h.gateways = pingCount{}, pingCount{}
	return float64(count.stalled) / float64(max(count.all, 1))
}

// Shunned reports whether the dispatcher has left all its machines to the others, and its host is still unwell.
func (d *Dispatcher) Shunned() bool {
	return d.host.Ejected() && d.host.worseFor > 0 && d.standing.serving == 0
}

func (d *Dispatcher) reviewHost(now time.Duration) {
	h := &d.host
	latest := min(maxReviewShare, h.takePings())
	starved := h.Note(latest == maxReviewShare)
	// The limit on calls hides the delay that it cures, while the machines that it parks would be of use elsewhere.
	if h.overloaded = d.limit.engaged() && (h.overloaded || latest == maxReviewShare); h.overloaded {
		latest = maxReviewShare
	}
	h.share += stallGain * (latest - h.share)
	usual, inService := d.claimer.UsualStalls()
	worse := inService > 0 && usual < 2*outlierShare && h.share > outlierFactor*usual+outlierShare
	if h.worseFor++; !worse {
		h.worseFor = 0
	}
	all := len(d.view.Roster.Dispatchers)
	switch {
	case !h.Ejected():
		if sure := h.worseFor >= minWorseReviews || (worse && starved); sure && d.standing.serving > 0 && all-inService < max(1, int(outlier.MaxShare*float64(all))) {
			h.Eject(now, hostRule, d.env.Rand())
			d.env.Log().Warn("this host stalls more than the other dispatchers' do, so it leaves its machines to them",
				"stalled_share", h.share, "usual", usual, "for", h.ProbeAt()-now)
		}
	case worse:
		h.Restart(now)
	case now >= h.ProbeAt() || inService == 0:
		h.Readmit(now)
	}
	reported := h.share
	if d.limit.engaged() {
		reported = maxReviewShare // whatever the cause, it has no use for more machines
	}
	d.claimer.SetStalls(reported, !h.Ejected() && !d.standing.stopping)
	if h.Ejected() {
		d.handOver()
	}
}

// handOver asks more machines to move, unless those that were asked before have found no better place yet.
// A cell that holds the whole pool goes at once, since it is too small to be shared.
func (d *Dispatcher) handOver() {
	cell := d.cell()
	n := int(handOverShare * float64(len(cell)))
	if len(cell)-n < minWorking || d.view.Roster.Cells == 1 {
		n = len(cell)
	}
	for _, w := range cell {
		if w.asked != 0 {
			n--
		}
	}
	for _, i := range d.env.Rand().Perm(len(cell)) {
		if w := cell[i]; n > 0 && w.asked == 0 {
			w.askToMove(wire.Offer)
			n--
		}
	}
}
