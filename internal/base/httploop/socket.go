package httploop

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// Loop is a netloop.Loop, or a node in virtual time.
type Loop interface {
	node.Env
	Hurry()
}

// Socket is a netloop.Raw, which describes these methods, or its like in virtual time.
type Socket interface {
	Write(b []byte) (int, error)
	WriteRef(ref payload.Ref, part []byte)
	Flush() (pending int)
	Flooded() bool
	Unread() bool
	Sent() int64
	Unacknowledged() int
	StopReading()
	CloseWrite()
	ResetOnClose(on bool)
	RetryFor(longest time.Duration)
	Abort()
	Close()
	FD() int
}
