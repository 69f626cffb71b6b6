package route

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"
)

// decoded remembers what the latest few frames of one kind decode to, for all the routers of a process. With a hundred models, the
// routes take half a millisecond to decode, and every router gets them at the same moment. A gateway has nine routers, and a
// process with a hundred stood still for 100 ms at each step of a rollout. Nobody may change a value.
type decoded[T any] struct {
	decode func(body []byte) (T, error)
	recent [16]atomic.Pointer[decoding[T]]
}

type decoding[T any] struct {
	body  []byte
	value T
}

var decodedSeed = maphash.MakeSeed()

func (d *decoded[T]) of(body []byte) (T, error) {
	slot := &d.recent[maphash.Bytes(decodedSeed, body)%uint64(len(d.recent))]
	if known := slot.Load(); known != nil && bytes.Equal(known.body, body) {
		return known.value, nil
	}
	value, err := d.decode(body)
	if err == nil {
		slot.Store(&decoding[T]{bytes.Clone(body), value})
	}
	return value, err
}
