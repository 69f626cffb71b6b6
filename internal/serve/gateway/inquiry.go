package gateway

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
)

// An inquiry asks for statistics, the index of models, a configuration or an explanation. It may take milliseconds of CPU or wait for
// a worker, so it is answered away from its front.

// maxInquiries bounds those that are open.
const maxInquiries = 1024

// inquiries lets one inquiry at a time use the CPU, so that a flood of them takes one core at most.
type inquiries struct {
	turns
	count atomic.Int64
}

// inquire runs encode on another goroutine, and then gives its result to answer on the call's front, unless the call has ended.
func (c *call) inquire(encode func() ([]byte, *failure), answer func([]byte, *failure)) {
	front, a := c.conn.front, account{c.tenant, c.conn.sender}
	all := &front.g.inquiries
	f := unavailable.because("too many requests for statistics, configurations, explanations or the index are open")
	if !a.fits(openInquiries, 1, all.count.Load(), maxInquiries) {
		answer(nil, f)
		return
	}
	all.count.Add(1)
	a.add(openInquiries, 1)
	t := all.join(c.tenant, 1)
	all.process.Go(func() {
		var body []byte
		if all.take(t, all.process.Now().Add(transferTimeout)) {
			if !c.done.Load() {
				body, f = encode()
			}
			all.give()
		}
		all.leave(t)
		front.loop.Post(func() {
			all.count.Add(-1)
			a.add(openInquiries, -1)
			if c.exchange.Answered() {
				return
			}
			if f == nil && len(body) > maxOtherBytes { // the answer may never be read
				c.passTo(c.tenant)
				f = c.grow(int64(len(body)))
			}
			answer(body, f)
		})
	})
}

// idle lets other inquiries work while this one waits.
func (all *inquiries) idle(wait func()) {
	all.give()
	wait()
	for !all.take(new(turn), all.process.Now().Add(transferTimeout)) {
	}
}

// inquireJSON answers a REST inquiry with a value.
func (c *restCall) inquireJSON(value func() (any, *failure)) {
	c.inquire(func() ([]byte, *failure) {
		v, f := value()
		body, _ := json.Marshal(v) // it holds nothing that JSON can't
		return append(body, '\n'), f
	}, func(body []byte, f *failure) {
		if f != nil {
			c.fail(f)
			return
		}
		c.Header()["Content-Type"] = jsonType
		c.respond(http.StatusOK, body)
	})
}
