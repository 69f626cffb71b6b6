package dispatch

import (
	"cmp"
	"math"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/outlier"
)

// A dispatcher ejects itself when its host stalls more than the other dispatchers' hosts do. It hands its machines to
// them, and clients follow the weights. Its measure of stalls is the share of its clients' pings that took long (see
// health.LongTrip). Pings come with or without machines, so they also tell when it may come back. Each dispatcher reports its
// share to the registrars, which answer with the usual share among all of them.
//
// A host that is slow, and doesn't stall, turns its pings around in time by refusing queries. So once the dispatcher has lost queries
// for want of CPU for a second, that counts as stalling. It leaves only if the others have the CPU for its load.
//
// The others must be able to carry the machines. So an ejected dispatcher comes back at once if the stalls follow its
// machines to them, or if most of them reach their concurrency limit or have no CPU for more, which a dispatcher reports as a share of 1.

// hostBackoff sets how long a dispatcher stays ejected. That is long, because each move costs every machine a handshake.
var hostBackoff = outlier.Rule{Base: 5 * time.Second, Max: 160 * time.Second}

// starvedBackoff is longer still. Only a load shows whether a host is still slow, and each try that fails loses queries for half a second.
var starvedBackoff = outlier.Rule{Base: 40 * time.Second, Max: 320 * time.Second}

const (
	// maxReviewShare caps the share of long pings that one review adds to the average, so that an ejection takes several
	// stalls within a few seconds.
	maxReviewShare = 0.25
	// A host is an outlier if its share of long pings is over outlierFactor × the usual share + outlierShare. No
	// dispatcher is ejected if the usual share is itself over outlierFactor × outlierShare, since the others are then in
	// no state to take more.
	outlierFactor, outlierShare = 2, 0.04
	// Where clients use subsets, fewer pings than minSubsetPings in a review don't count. They come from a few small clients,
	// which most other dispatchers don't hear, so a stall of such a client would be taken for this host's.
	minSubsetPings = 4
	// A dispatcher is starved if it loses over starvedShare of its queries while its loop is full.
	starvedShare = 0.02
	// Its host is slow once that has lasted for slowAfter reviews. The start of a load, or a collection, is over sooner.
	slowAfter = 10
	// The others have room if they would be under roomyBusy with its load. Their CPU grows as the square root of that: see carry.go.
	// A slow one comes back if they are over neededBusy after all.
	roomyBusy, neededBusy = 0.75, 0.9
)

// host is the outlier detection that a dispatcher applies to itself.
type host struct {
	outlier.State
	clients, gateways pingCount // since the last review
	share             float64   // of recent pings that took long: a moving average
	worse             bool
	overloaded        bool // its pings were long too when its concurrency limit engaged
	starved           bool // it lacked CPU at its last review in service, or since. Without a load, nothing shows whether it still would
	starvedFor        int  // reviews in service that found it so, less those that didn't, from 0 to twice slowAfter
	ejectedAt         time.Duration
	notBefore         time.Duration // of the next ejection, after one that the others couldn't carry, or a change of path
}

func (h *host) noteStarved(starved bool) {
	switch {
	case h.Ejected():
		h.starved = h.starved || starved
	case starved:
		h.starved, h.starvedFor = true, min(h.starvedFor+1, 2*slowAfter)
	default:
		h.starved, h.starvedFor = false, max(h.starvedFor-1, 0)
	}
}

func (h *host) isSlow() bool { return h.starved && h.starvedFor >= slowAfter }

func (h *host) backoff() outlier.Rule {
	if h.isSlow() {
		return starvedBackoff
	}
	return hostBackoff
}

type pingCount struct{ all, long int }

func (c *pingCount) note(long bool) {
	c.all++
	if long {
		c.long++
	}
}

// takePings returns the share of long pings since the last review. Gateways' pings count only if there were no others.
func (h *host) takePings(subsets bool) float64 {
	if subsets && h.clients.all < minSubsetPings {
		h.clients = pingCount{}
	}
	count := cmp.Or(h.clients, h.gateways)
	h.clients, h.gateways = pingCount{}, pingCount{}
	return float64(count.long) / float64(max(count.all, 1))
}

// Ejected reports whether callers would do better elsewhere: the dispatcher has left all its machines to the others and its host is
// still unwell, or it is cut off from others that lack a model.
func (d *Dispatcher) Ejected() bool {
	unwell := d.host.Ejected() && (d.host.worse || d.host.starved) && d.readiness.serving == 0
	return unwell || d.readiness.reach.Shunned()
}

// reviewHost decides whether the dispatcher ejects itself, or comes back. cellsUsual is the share of long trips that is
// usual among this cell's machines.
func (d *Dispatcher) reviewHost(now time.Duration, cellsUsual float64) {
	h, membership := &d.host, &d.snapshot.Membership
	latest := min(maxReviewShare, h.takePings(membership.Subsetted()))
	// The concurrency limit hides the delay that it cures. But if the cell refuses queries meanwhile, its parked machines
	// would do more good on another host, so that counts as stalling.
	h.overloaded = d.congestion.Engaged() && (h.overloaded || latest == maxReviewShare)
	if h.overloaded && d.recent.refused > 0 {
		latest = maxReviewShare
	}
	survey := d.ingress.Survey()
	usual, inService := survey.UsualStalls()
	othersHaveRoom := d.othersHaveRoom(survey.UsualBusy(), inService)
	h.noteStarved(d.isStarved())
	if h.isSlow() && othersHaveRoom && !h.Ejected() {
		latest = maxReviewShare
	}
	h.share += fastGain * (latest - h.share)
	// Set the share that machines are judged against. It is at least this host's own, whose stalls are not the machines'
	// fault. The registrars' figure is of no use if it is 1, or if it comes from idle standby dispatchers.
	d.network.UsualLong = max(usual, h.share)
	if usual == 1 || (membership.Cells > 0 && 2*membership.Cells <= inService) {
		d.network.UsualLong = max(cellsUsual, h.share)
	}
	othersWell := inService > 0 && usual < outlierFactor*outlierShare
	bar := outlierFactor*usual + outlierShare
	if h.Ejected() {
		bar = usual + outlierShare/2 // or a host that is just over the bar would keep coming back
	}
	h.worse = othersWell && h.share > bar
	othersCantCarry := inService == 0 || usual == 1 || (h.isSlow() && survey.UsualBusy() > neededBusy)
	stallsFollowed := !othersWell && now < h.ejectedAt+hostBackoff.Base/2
	switch sure, all := h.Note(h.worse), len(membership.Dispatchers); {
	case !h.Ejected(): // the average lags, so a review without a long ping may be the end of the trouble
		stalls := sure && latest > 0
		spare := h.isSlow() || all-inService < max(1, int(outlier.MaxShare*float64(all)))
		if stalls && spare && othersHaveRoom && now >= h.notBefore && d.readiness.serving > 0 {
			h.Eject(now, h.backoff(), d.env.Rand())
			h.ejectedAt = now
			d.env.Log().Warn("this host stalls more than the other dispatchers' do, so it leaves its machines to them",
				"stalled_share", h.share, "usual", usual, "short_of_cpu", h.starved, "for", h.ProbeAt()-now)
		}
	case h.worse:
		h.Restart(now)
	case now >= h.ProbeAt() || othersCantCarry || stallsFollowed:
		h.notBefore = h.ProbeAt()
		h.Readmit(now)
	}
	reported := max(h.share, cellsUsual)
	if d.congestion.Engaged() || d.congestion.carry.isFull() {
		reported = 1
	}
	survey.SetBusy(max(d.congestion.own, d.congestion.latestOwn))
	survey.SetStalls(reported, !h.Ejected() && !d.readiness.stopping)
	if h.Ejected() {
		d.shrink(0, wire.Offer)
	}
}

func (d *Dispatcher) isStarved() bool {
	r := &d.recent
	return d.congestion.latestOwn >= boundsFully && float64(r.shed+r.missed) > starvedShare*float64(r.queries)
}

// othersHaveRoom reports whether the dispatchers in service, which are usually that busy, could do without this one. Its load would
// fall on those of its own zone, if there are any.
func (d *Dispatcher) othersHaveRoom(busy float64, inService int) bool {
	inZone := 0
	for _, x := range d.snapshot.Membership.Dispatchers {
		if x.Zone == d.opts.Zone {
			inZone++
		}
	}
	sharing := inService
	if inZone > 1 {
		sharing = min(sharing, inZone)
	}
	sharing = max(sharing, 2)
	return busy*math.Sqrt(float64(sharing)/float64(sharing-1)) < roomyBusy
}
