package main

import (
	"math"
	"math/rand/v2"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/registrar"
)

// A handle is an ID's number, with this bit if it is resent.
const resent = 1 << 63

// sender runs some of the reservers on one loop. Its IDs are numbered in the order of their first sending, at a steady rate.
type sender struct {
	loop      *netloop.Loop
	rig       *rig
	salt      uint64
	reservers []*registrar.Reserver
	hold      registrar.Hold
	timer     node.Timer

	began   time.Duration // as the first ID was due
	next    uint64
	resends uint64
	// won has a bit for each ID that has won. wonLater has when, if a resend did.
	won      []uint64
	wonLater map[uint64]time.Duration
	tally    tally
}

func newSender(loop *netloop.Loop, r *rig, lineup config.Lineup, index int) *sender {
	s := &sender{loop: loop, rig: r, salt: r.salts[index], wonLater: map[uint64]time.Duration{}}
	version := &config.Snapshot{}
	version.Registrars, version.Handover = lineup.Addrs, lineup.Handover
	for i := index; i < r.Dispatchers; i += r.Loops {
		c := registrar.NewReserver(loop, lineup.Addrs, s.hear)
		c.Config = func() *config.Snapshot { return version }
		c.UnusedAt(loop.Now())
		s.reservers = append(s.reservers, c)
	}
	s.timer = loop.NewTimer(s.send)
	return s
}

func (s *sender) begin() {
	since := s.loop.WallClock() - s.rig.firstDue
	s.began, s.next = s.loop.Now()-since, s.rig.dueBy(since) // those of the time that starting took are left to resends
	s.resends, s.won = uint64(s.rig.Resend*float64(s.next)), make([]uint64, (s.next+63)/64)
	stored := s.rig.dueBy(s.rig.Aged)
	for i := range (stored + 63) / 64 {
		s.won[i] = math.MaxUint64 >> (64 - min(stored-64*i, 64))
	}
	s.send()
}

// gap returns the nanoseconds between two of a sender's IDs.
func (o *options) gap() float64 { return float64(time.Second) * float64(o.Loops) / float64(o.Rate) }

// due returns when an ID was first due, from the beginning.
func (s *sender) due(n uint64) time.Duration { return time.Duration(float64(n) * s.rig.gap()) }

// dueBy returns how many of a sender's IDs are due before a time.
func (o *options) dueBy(t time.Duration) uint64 { return uint64(math.Ceil(float64(t) / o.gap())) }

func keyOf(salt, n uint64) registrar.Key {
	var hash rand.PCG
	hash.Seed(salt, n)
	return registrar.Key{Hash: hash.Uint64(), Rest: uint32(hash.Uint64())}
}

func (s *sender) request(n uint64, attempt uint32, now time.Duration) registrar.Request {
	r := registrar.Request{
		Key: keyOf(s.salt, n), Attempt: attempt, Sender: uint32(n), Stock: true,
		SentAfter: now - registrar.LeastCover, By: now + s.rig.Within,
	}
	if s.rig.Timed {
		r.Born = uint32((s.rig.firstDue + s.due(n)) / time.Second)
	}
	return r
}

// send sends what is due. Each reserver gets a row of IDs, as it would from one turn of its own loop.
func (s *sender) send() {
	const inARow, mostAtOnce = 16, 1 << 15
	now := s.loop.Now()
	for end := min(s.next+mostAtOnce, s.rig.dueBy(now-s.began)); s.next < end; s.next++ {
		if s.next%64 == 0 {
			s.won = append(s.won, 0)
		}
		s.reservers[s.next/inARow%uint64(len(s.reservers))].Reserve(s.request(s.next, 0, now), &s.hold, s.next)
	}
	for ; float64(s.resends) < s.rig.Resend*float64(s.next); s.resends++ {
		s.resend(now)
	}
	for i := 0; s.rig.Hurry && i < len(s.reservers); i++ {
		s.reservers[i].Hurry()
	}
	s.rig.counts.take(&s.tally)
	s.timer.Set(now + time.Millisecond)
}

// resend sends an earlier ID as another attempt. Half of them are spread evenly over all ages, and half over the ages' logarithms. Some go as a
// client's own, which reaches the registrars however old its time is.
func (s *sender) resend(now time.Duration) {
	random := s.loop.Rand()
	n := random.Uint64N(s.next)
	if random.IntN(2) == 0 {
		n = s.next - min(uint64(math.Pow(float64(s.next), random.Float64())), s.next)
	}
	const attempts = 1<<27 - 1
	c, r := s.reservers[random.IntN(len(s.reservers))], s.request(n, uint32(1+s.resends%attempts)<<1, now)
	if s.rig.Timed && random.IntN(2) == 0 {
		c.ReserveForClient(r, false, func(v registrar.Verdict) { s.hear(n|resent, v) })
	} else {
		c.Reserve(r, &s.hold, n|resent)
	}
}

// hear takes a verdict.
func (s *sender) hear(handle uint64, v registrar.Verdict) {
	const timeOneIn = 61
	n, t := handle&^resent, &s.tally
	s.hold.Release()
	switch {
	case handle&resent != 0:
		t.resent[v]++
	case v == registrar.Won && n%timeOneIn == 0:
		t.waits[min((s.loop.Now()-s.began-s.due(n))/waitGrain, waitBuckets-1)]++
		fallthrough
	default:
		t.fresh[v]++
	}
	if v != registrar.Won {
		return
	}
	if s.won[n/64]&(1<<(n%64)) != 0 {
		if since := s.loop.Now() - s.began - max(s.due(n), s.wonLater[n]); s.rig.Timed || since < registrar.Keep {
			s.rig.say("ID %d has won again after %v", n, since)
			t.twice++
		}
	}
	s.won[n/64] |= 1 << (n % 64)
	if handle&resent != 0 {
		s.wonLater[n] = s.loop.Now() - s.began
	}
}
