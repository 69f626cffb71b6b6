package gateway

import (
	"bytes"
	"encoding/json"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
)

// A large body on a slow link takes longer to arrive than the registrars remember. So while it arrives, they are asked now
// and then whether its ID is free, and the query counts as sent when they last said so. That doesn't spend the ID, since
// the body may yet break off, or be invalid.

// checkEvery is also the age at which a request's ID is first checked.
const checkEvery = 500 * time.Millisecond

// checker is a Backend that reserves IDs itself.
type checker interface {
	// check tells whether no attempt that was sent within the ID window of sentAfter, or since, has the key.
	check(key registrar.Key, sentAfter time.Duration, tell func(free bool))
}

// checks are those of one job.
type checks struct {
	key   uint64    // 0 if the start of the body has no ID
	asked time.Time // only the front uses it

	// Only the backend's loop uses these.
	freeAt time.Duration
	asking bool
	then   func() // starts the job, if that waits for the answer
}

// checkID is called as a job's bytes come.
func (f *front) checkID(j *Job, encoding string) {
	c, now, m := j.checks, time.Now(), &j.request.meter
	if j.request.failure != nil || now.Sub(j.began) < checkEvery || (c != nil && now.Sub(c.asked) < checkEvery) {
		return
	}
	if c == nil || c.key == 0 {
		c = new(checks)
		if id := j.request.caller.firstID(startOf(m.first, encoding)); id != "" {
			c.key = j.tenant.Key(wire.Key(id))
		}
	}
	j.checks, c.asked = c, now
	forwarder, key, sent := f.g.forwarder, j.tenant.spaced(c.key), j.began.Add(-j.unseen)
	if backend, ok := forwarder.backend.(checker); ok && c.key != 0 {
		f.g.env.Post(func() { c.ask(backend, key, forwarder.env.Now(), time.Since(sent)) })
	}
}

func (c *checks) ask(backend checker, key registrar.Key, now, age time.Duration) {
	if c.asking {
		return
	}
	c.asking = true
	backend.check(key, max(now-age, c.freeAt), func(free bool) {
		c.asking = false
		if free {
			c.freeAt = now
		}
		if c.then != nil {
			c.then()
		}
	})
}

func (c *inferCall) firstID(start []byte) string { return c.peekID(start) }

func (*restCall) firstID(start []byte) (id string) {
	d := json.NewDecoder(bytes.NewReader(start[:min(len(start), firstBufferBytes)]))
	if _, err := d.Token(); err != nil {
		return ""
	}
	for {
		var value json.RawMessage
		name, err := d.Token()
		if err != nil || d.Decode(&value) != nil {
			return ""
		}
		if name == "id" && json.Unmarshal(value, &id) == nil {
			return id
		}
	}
}
