package match

import (
	"math"
	"time"
)

const (
	// dutyMemory is the time over which a machine's duty, the share of time that its slots are busy, is averaged. It is
	// about the shortest time in which a machine can use up a full credit. An average over 2 s missed the knee of a
	// machine that had just started (journal/erratic-models.md).
	dutyMemory = 500 * time.Millisecond
	// maxCooldowns is how many cooldowns a slow machine gets before it is taken to be slow and not throttled. Each is
	// twice as long as the last, and together they refill its credit. See coolDown.
	maxCooldowns = 4
	// A long cooldown is broken by a test within each testEvery, since the slowdown may pass by itself.
	testEvery = 3 * time.Second
	// longRest is how long a machine may pause and still count as working.
	longRest = time.Second
	// kneeMemory is how long a knee counts against a machine. Meeting a real knee again costs about half a second of
	// work, so this keeps that cost under 1%.
	kneeMemory = 3 * time.Minute
	// kneeMargin is how far a machine's duty is kept under the duty at which it was throttled, as a share of that. It
	// allows for the error in that measurement.
	kneeMargin = 0.01
	// steadyNoise is the most noise on a machine that is tested at once for a knee which its profile doesn't list. A noisier
	// one shares its host, and slows down for its neighbours every few seconds (journal/learning.md). Their spells end by
	// themselves, and throttling doesn't while the machine is busy. So it is tested once a slowdown has lasted longestSpell.
	steadyNoise, longestSpell = 0.05, 5 * time.Second
	// It is slow while its recent pace, a running average with recentGain, is slowStep times what it was.
	recentGain, slowStep = 0.2, 1.5
	// A machine that is driven past a real knee meets it again within kneeAgain. Two slowdowns that are further apart say
	// nothing of its share, unless it worked at nearShare of that or more in between.
	kneeAgain, nearShare = 5 * time.Second, 0.9
	// A machine has lost throughput if it scored leastLoss times what it now could, with every slot busy.
	leastLoss = 1.2
)

// knee learns where a machine really starts to throttle, when its profile has that wrong.
//
// A throttled machine looks just like a slow one, but it should stop while a slow one should work on. Only a pause, or
// cooldown, tells them apart. So a busy machine that turns slow gets one, and the next batch is the test:
//
//   - If it is quick again, the machine had met a knee, and its credit is corrected.
//   - If it is still slow, it gets a longer cooldown. After the last, it is simply slow.
//
// Every correction lapses within kneeMemory.
type knee struct {
	listed credit // as the profile has it

	// duty is the share of time that its slots have lately been busy. See dutyMemory.
	duty         float64
	worked, seen time.Duration // the total time of its batches, and when the latest ended
	idled        time.Duration // before the latest
	output       output

	cooldowns     int           // in the present test, or 0 if there is none
	cooldownUntil time.Duration // no batch may start before this
	restLeft      time.Duration // of the present cooldown, after the next test
	latest, cured slowdown      // the latest slowdown, and the latest that a cooldown cured

	// These are for watchNoisy: its pace in the last few batches, and before any slowdown, and when it was last not slow.
	recent, settled      float64
	quickAt, quickWorked time.Duration
	quickNoise           float64
	quickOutput          output

	lowered            float64       // credit.share as it was last corrected
	loweredAt, lapseAt time.Duration // when that was, and when it will be back at the profile's
}

// slowdown is how things stood when a machine turned slow.
type slowdown struct {
	at, worked time.Duration
	spent      time.Duration // of its credit
	pace, duty float64
	// waited is how long it had been slow by then, and waitedWork the time of its batches in that.
	waited, waitedWork time.Duration
	output             output
}

// output is a reading of a machine's work: the products and the time of all its batches, and its recent products a second.
type output struct{ products, seconds, rate float64 }

// noteWork corrects the credit for a finished batch, which was charged as it was booked. It also lets old corrections
// lapse.
func (m *Machine) noteWork(b *booking, started, finished time.Duration) {
	k, c, took := &m.knee, &m.credit, finished-started
	c.balance = max(-k.listed.limit-c.lastBatch, min(c.limit, c.balance+b.takes-took))
	elapsed := max(0, finished-k.seen)
	k.idled = started - k.seen
	k.duty = (k.duty*float64(dutyMemory) + float64(took)/c.slots) / float64(dutyMemory+elapsed)
	o, size := k.output, float64(b.size)
	k.output = output{o.products + size, o.seconds + took.Seconds(), (o.rate*dutyMemory.Seconds() + size) / (dutyMemory + elapsed).Seconds()}
	k.worked, k.seen = k.worked+took, k.seen+elapsed
	if finished >= k.lapseAt {
		c.share, c.limit = k.listed.share, k.listed.limit
		return
	}
	// As in TCP CUBIC, the share climbs slowly at first, so a real knee is seldom met again and a false one is soon gone.
	c.share = k.lowered + (k.listed.share-k.lowered)*math.Pow(float64(finished-k.loweredAt)/float64(k.lapseAt-k.loweredAt), 4)
}

// noteSlowdown notes how things stand as the machine turns slower than its pace before.
func (m *Machine) noteSlowdown(now time.Duration, before float64) {
	k, c := &m.knee, &m.credit
	k.latest = slowdown{now, k.worked, c.limit - c.balance, before, k.duty, 0, 0, k.output}
}

// mayBeThrottled reports whether a knee could be the cause of that slowdown: the machine was busy, has slowed no more than
// throttling would explain, and either has a knee or is otherwise steady. Pausing every machine whose model turned slow would
// empty a cell that had time for all its queries.
func (m *Machine) mayBeThrottled(now time.Duration) bool {
	if m.Loading(now) { // a cooldown would idle it for nothing, and some model may have no other machine
		return false
	}
	s := &m.knee.latest
	looksThrottled := m.pace.mean < maxStep*s.pace && s.duty > m.credit.share/2 && !m.mayBeCrowded(s.output)
	return looksThrottled && (m.Type.Burst != nil || m.isSteady())
}

// mayBeCrowded reports whether a slower pace may only be that of slots which compete for one device. A pause cures that too, so
// each test would find a knee. But a crowded machine scores no fewer products a second than before, and a throttled one does.
func (m *Machine) mayBeCrowded(before output) bool {
	if m.Type.Slots == 1 || m.Type.Burst != nil {
		return false
	}
	now := m.knee.output
	return leastLoss*(now.products-before.products) >= before.rate*(now.seconds-before.seconds)/m.credit.slots
}

// expectsKnee reports whether a slowdown is tested before it has lasted. A whole pool meets a wrongly listed knee at once, and
// can't wait. Once the share has been lowered it can, and each hiccup would otherwise lower it again.
func (m *Machine) expectsKnee() bool {
	return m.Type.Burst != nil && m.credit.share >= m.knee.listed.share
}

// suspectKnee starts the test on a machine that has turned slow, if it may be throttled.
func (m *Machine) suspectKnee(now time.Duration) {
	if !m.mayBeThrottled(now) {
		return
	}
	k, s := &m.knee, &m.knee.latest
	s.waited, s.waitedWork = now-s.at, k.worked-s.worked
	s.at, s.worked = now, k.worked
	m.coolDown(now)
}

// isSteady reports whether two slow batches in a row are news of the machine. Against an estimated profile they may only be two dear
// batches. Every cooldown would then seem to cure a knee, and a lightly loaded machine would be left a twentieth of its share.
func (m *Machine) isSteady() bool { return m.pace.noise <= steadyNoise && !m.estimated }

// watchNoisy starts the test on a noisy machine with no listed knee, once it has been slow and busy for longestSpell, or at
// once if two such tests have shown a knee. In much noise no two batches stand out, so it goes by the mean of the last few.
func (m *Machine) watchNoisy(now, took time.Duration, multiple float64) {
	k, c := &m.knee, &m.credit
	if m.Type.Burst != nil || k.cooldowns > 0 || m.Loading(now) {
		return
	}
	k.recent += recentGain * (min(multiple, maxStep*k.recent) - k.recent)
	if k.recent < slowStep*k.settled || k.recent > maxStep*k.settled || k.duty <= c.share/2 {
		k.settled += (k.recent - k.settled) * min(1, float64(took)/c.slots/float64(longestSpell))
		k.quickAt, k.quickWorked, k.quickNoise, k.quickOutput = now, k.worked, m.pace.noise, k.output
		return
	}
	if shown := now < k.lapseAt && c.share < 1; (shown || now >= k.quickAt+longestSpell) && !m.mayBeCrowded(k.quickOutput) {
		k.latest = slowdown{now, k.worked, c.limit - c.balance, k.settled, k.duty, now - k.quickAt, k.worked - k.quickWorked, k.quickOutput}
		m.pace.mean, m.pace.noise = k.recent, k.quickNoise // it has taken some of the change for noise
		m.pace.refresh()
		m.hiccup = hiccup{}
		m.coolDown(now)
	}
}

// coolDown starts the next cooldown. Cooldowns double in length. All of them together take a machine from its lowest
// balance to the half at which throttling ends, even at half the listed income. They start short because most machines
// need far less, and because a whole pool meets a wrongly listed knee at once.
func (m *Machine) coolDown(now time.Duration) {
	k, c := &m.knee, &m.credit
	if k.cooldowns == 0 || k.restLeft == 0 {
		all := Scale(k.listed.limit, 3/k.listed.income())
		k.restLeft = all >> (maxCooldowns - max(1, k.cooldowns))
		k.cooldowns++
	}
	rest := k.restLeft / (1 + k.restLeft/testEvery)
	k.cooldownUntil, k.restLeft = now+Scale(c.lastBatch, 2/c.share)+rest, k.restLeft-rest
}

// Resting reports whether the machine is in a cooldown that is longer, by longRest, than its latest batches call for. One with
// a large credit can be in it for minutes, and is no part of the capacity meanwhile.
func (m *Machine) Resting(now time.Duration) bool {
	until := m.CooldownUntil()
	return now < until && until-m.knee.seen > longRest+Scale(m.credit.lastBatch, 2/m.credit.share) && len(m.open) == 0
}

// testKnee judges the first batch after a cooldown, given its time as a multiple of the profile's.
func (m *Machine) testKnee(now time.Duration, multiple float64) {
	switch k := &m.knee; {
	case multiple*multiple < k.latest.pace*m.pace.mean: // nearer the old pace than the new
		m.pace.mean, k.cooldowns = k.latest.pace, 0
		k.settle(now, m.pace.mean)
		m.pace.refresh()
		m.lowerKnee(now)
	case k.cooldowns < maxCooldowns || k.restLeft > 0:
		m.coolDown(now)
	default:
		k.cooldowns = 0
		k.settle(now, m.pace.mean)
	}
}

// settle takes a pace for the machine's usual one, against which watchNoisy then looks for a slowdown.
func (k *knee) settle(now time.Duration, pace float64) {
	k.recent, k.settled, k.quickAt, k.quickWorked, k.quickOutput = pace, pace, now, k.worked, k.output
}

// lowerKnee corrects the credit after a cooldown has cured a slowdown.
//
// A single slowdown may have passed by itself, so it lowers only the credit's limit, which costs no throughput. A second
// one, soon after, also lowers the sustainable share. The balance was zero at both, so the machine earned exactly what it worked in
// between. If it idled on a full balance it could have earned more, so its recent duty sets a floor.
func (m *Machine) lowerKnee(now time.Duration) {
	k, c := &m.knee, &m.credit
	s, share := k.latest, c.share
	if s.at < k.lapseAt {
		gap := float64(max(1, s.at-s.waited-k.cured.at))
		earned := float64(s.worked-s.waitedWork-k.cured.worked) / c.slots / gap
		// Knees that are far apart mean that the share was nearly right.
		nearlyRight := min(share, s.duty) * (1 - kneeMargin*float64(kneeMemory)/gap)
		if gap <= float64(kneeAgain) || earned >= nearShare*share {
			share = max(share/2, nearlyRight, (1-kneeMargin)*min(share, earned))
		}
	}
	k.cured = s
	m.correct(now, share, s.spent)
	c.balance, c.at = min(c.balance, c.limit/4), max(c.at, now)
}

// correct sets the sustainable share. It lowers the credit's limit toward the one given, by two thirds at most.
func (m *Machine) correct(now time.Duration, share float64, limit time.Duration) {
	k, c := &m.knee, &m.credit
	c.share, c.limit = share, min(c.limit, max(limit, c.limit/3, Scale(assumedCredit/8, c.slots)))
	// Machines that met their knees together shouldn't meet them together again, so each lapses at its own time.
	k.lowered, k.loweredAt, k.lapseAt = share, now, now+kneeMemory-kneeMemory/8*(k.worked%1009)/1009
}
