package gateway

import (
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"

	"larkspur/internal/base/memory"
)

// An inquiry asks for statistics, the index of models or a configuration. It may take milliseconds of CPU or wait for a worker,
// so it is answered away from its front.

// maxInquiries bounds those that are open.
const maxInquiries = 1024

// inquiries lets one inquiry at a time use the CPU, so that a flood of them takes one core at most.
type inquiries struct {
	open    atomic.Int64
	working sync.Mutex
}

// inquire runs encode on another goroutine, and then gives its result to answer on the call's front, unless the call has ended.
func (c *call) inquire(encode func() ([]byte, *failure), answer func([]byte, *failure)) {
	front := c.conn.front
	all := &front.g.inquiries
	if all.open.Add(1) > maxInquiries {
		all.open.Add(-1)
		answer(nil, unavailable.because("too many requests for statistics, configurations or the index are open"))
		return
	}
	go func() {
		defer all.open.Add(-1)
		all.working.Lock()
		body, f := encode()
		all.working.Unlock()
		front.loop.Post(func() {
			if c.exchange.Answered() {
				return
			}
			if f == nil && c.payer != nil { // the answer may never be read
				f = c.grow(int64(len(body)), memory.Bound[int64](maxStreamBytes))
			}
			answer(body, f)
		})
	}()
}

// idle lets other inquiries work while this one waits.
func (all *inquiries) idle(wait func()) {
	all.working.Unlock()
	defer all.working.Lock()
	wait()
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
