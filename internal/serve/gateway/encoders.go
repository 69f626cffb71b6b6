package gateway

import (
	"sync/atomic"
	"time"
)

// encoders are the turns in which large answers are encoded.
type encoders struct {
	turns
	perKiB atomic.Int64 // the nanoseconds that a KiB of tensors has lately taken as JSON
}

// expect returns how long that many bytes of tensors should take to write as JSON.
func (e *encoders) expect(bytes int) time.Duration {
	return time.Duration(e.perKiB.Load() * int64(bytes>>10))
}

// learn moves what expect goes by towards one answer's time.
func (e *encoders) learn(bytes int, took time.Duration) {
	const memory = 4 // answers
	old := e.perKiB.Load()
	e.perKiB.Store(old + (int64(took)/int64(max(1, bytes>>10))-old)/memory)
}
