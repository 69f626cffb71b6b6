package gateway

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/httploop"
	"larkspur/internal/base/node"
)

// Stock requests carry no time, and another attempt of one that has waited may have been answered and forgotten since.
// So each is dated by the earliest that it can have been sent: when its first byte can have reached this host, less the
// silence of its connection before that. Only registrars that remember a whole ID window before then count for it.
//
// A request that waited out a partition isn't accepted at all. Idle connections are probed to find those: by TCP's
// keep-alive, which can't see past a proxy, and on HTTP/2 by pings too. A connection is spoiled once a keep-alive has been
// lost, a ping has waited for maxSilence, or this process has stood still for longestStall. Its requests are then refused,
// and it is closed.
//
// HTTP/2 and gRPC connections stay spoiled, since their backlog can take any time to drain. HTTP/1.1 has no backlog,
// so it is spoiled only while a held request could still come. And it is closed only with an answer, since a client may be
// reusing it at any moment.
const (
	lookEvery    = 50 * time.Millisecond
	longestStall = 400 * time.Millisecond
	// maxSilence leaves a second of registrar.MaxAge for the request to be read.
	maxSilence = 1900 * time.Millisecond
	// keepAliveAfter is the silence after which TCP probes. It allows no less. The answer comes within keepAliveWithin of the
	// silence's start, beside the round trip.
	keepAliveAfter, keepAliveWithin = time.Second, 1300 * time.Millisecond
	// pingAfter is the silence after which an HTTP/2 connection is pinged. The ping has left within pingWithin.
	pingAfter, pingWithin = 200 * time.Millisecond, 300 * time.Millisecond
	// pingTimeout is how long a client may leave a ping, or any other bytes, unacknowledged. It is grpc-go's default.
	pingTimeout = 20 * time.Second
	// shortestCut is the least wait of a ping, beyond the round trip, that counts as a partition. TCP takes 200 ms to make good one lost packet.
	shortestCut = 300 * time.Millisecond
	// readWithin is ample time for the requests that were held up together to arrive.
	readWithin = time.Second
	// afterStall is how long every request is refused after a stall, since clients bring their backlogs on new connections
	// too. It is also how long a connection's are after a cut that is too short to spoil it.
	afterStall = 250 * time.Millisecond
)

// watchSilence watches for the peer's host to stop answering TCP's keep-alive probes.
func (c *conn) watchSilence() {
	loop := c.front.loop
	var timer node.Timer
	timer = loop.NewTimer(func() {
		info := tcpInfo(c.served.FD())
		if info == nil {
			return
		}
		c.measure(info)
		if c.http1.Load() {
			c.RoundTrip(c.quickest)
		}
		nextScreen := c.screen(info)
		silence := time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
		next := c.vouched - silence
		if next <= 0 {
			// While the client's window is closed, TCP probes that instead, and on older kernels ever more seldom.
			// Two probes may lack an answer: Linux gives one in half a second, and the latest may be on its way.
			next = readWithin / 4
			if info.Notsent_bytes == 0 || info.Unacked > 0 || info.Probes > 2 {
				c.wasCut(silence)
			}
		}
		timer.Set(loop.Now() + min(next, nextScreen))
	})
	c.vouched = keepAliveWithin
	if c.listener.tls != nil && time.Since(c.born) > shortestCut {
		c.handshake = time.Since(c.born)
	}
	timer.Set(loop.Now())
}

// measure takes the round trip from TCP.
func (c *conn) measure(info *unix.TCPInfo) {
	c.quickest = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
	c.vouched = min(keepAliveWithin+c.quickest, maxSilence)
}

// wasCut notes a partition that has lasted so long. TCP doubles its wait after each try, so a request may come as long
// after it again.
func (c *conn) wasCut(length time.Duration) {
	c.heldUntil.Store(max(c.heldUntil.Load(), int64(time.Since(c.born)+length+readWithin)))
}

// held reports whether a request that comes now may be one that a partition held up.
func (c *conn) held(now time.Time) bool {
	until := time.Duration(c.heldUntil.Load())
	return until > 0 && now.Sub(c.born) < until
}

// Heard implements httploop.Handler. It notes how long the connection was silent.
func (c *conn) Heard() {
	c.hear(time.Since(c.born), c.mostHidden())
	c.unscreen()
}

// hear takes the connection's age, and the most of the silence before it that can have held up a request.
func (c *conn) hear(age, most time.Duration) {
	if silence := min(age-c.heard, most); silence > c.silence || age-c.silenceEnded > readWithin {
		c.silence, c.silenceEnded = silence, age
	}
	c.heard = age
}

// unseen is the longest that a request which begins now can have waited before it reached this host. That is the silence
// before it, unless TCP vouches for the path, and on HTTP/2 the longest that a ping has waited.
func (c *conn) unseen(longestPing time.Duration) time.Duration {
	if c.http1.Load() {
		return c.silence
	}
	return max(c.silence, pingWithin+longestPing)
}

// date notes when a job's request, which is that old at most, can have been sent, and whether a partition held it up.
func (c *conn) date(j *Job, oldest time.Duration) {
	now, pings := time.Now(), c.served.Silence()
	age, waited := now.Sub(c.born), max(pings.Longest, pings.Queued)
	j.began, j.unseen = now.Add(-min(oldest+waited, age)), c.unseen(waited)-waited
	if c.handshake > 0 && age < 2*c.handshake+readWithin { // it may have been held up with the end of that
		j.unseen = max(j.unseen, min(c.handshake, j.began.Sub(c.born)))
	}
	if age < c.opening+readWithin {
		j.unseen = max(j.unseen, c.opening)
	}
	j.cut = c.held(now) || c.justCut(pings, c.front.loop.Now())
	if pings.Longest+pingWithin > maxSilence {
		c.silent.Store(true)
	}
}

// justCut reports whether a short partition has only now ended.
func (c *conn) justCut(pings httploop.Silence, now time.Duration) bool {
	return pings.Cut-c.quickest >= shortestCut && now-pings.CutEnded < afterStall
}

// stalls notices when the loop has stood still, and closes spoiled connections.
type stalls struct {
	env              node.Env
	conns            func() []*conn
	looked, waryTill time.Duration
	woke             time.Time     // from the last stall
	slept            time.Duration // when the host last woke from a sleep
	retiring         []*conn
}

func (s *stalls) notice() {
	now := s.env.Now()
	if now-s.looked > longestStall {
		s.wake(now)
	}
	s.looked = now
}

// noticeSleep follows a pause in which the host's clocks stood still too. To its clients that was a partition.
func (s *stalls) noticeSleep(woke, length time.Duration) {
	if woke != s.slept && length > longestStall {
		for _, c := range s.conns() {
			c.wasCut(length)
		}
		s.wake(s.env.Now())
	}
	s.slept = woke
}

func (s *stalls) wake(now time.Duration) {
	s.woke, s.waryTill = time.Now(), now+afterStall
	for _, c := range s.conns() {
		if !c.http1.Load() {
			s.spoiled(c)
		}
	}
}

func (s *stalls) wary() bool { return s.looked < s.waryTill }

// spoiled reports whether the connection's requests may have waited unseen, and if so retires it.
func (s *stalls) spoiled(c *conn) bool {
	beforeStall, held := c.born.Before(s.woke), c.held(time.Now())
	switch {
	case c.retiring.Load():
	case c.http1.Load():
		if held || (beforeStall && min(time.Since(s.woke), time.Since(c.accepted)) < readWithin) {
			c.retiring.Store(true)
		}
	case beforeStall || held || c.silent.Load():
		c.retiring.Store(true)
		c.answered, s.retiring = s.env.Now(), append(s.retiring, c)
	}
	return c.retiring.Load()
}

// sweep ends the retired connections whose answers have all left.
func (s *stalls) sweep() {
	s.retiring = slices.DeleteFunc(s.retiring, func(c *conn) bool {
		done := c.open.Load() == 0 && !s.wary() && s.looked-c.answered >= afterStall
		if done {
			go c.hangUp((*httploop.Conn).End) // which may wait for a handshake
		}
		return done
	})
}
