package httploop

import (
	"larkspur/internal/base/node"
	"larkspur/internal/base/process"
)

// Loop is a netloop.Loop, or a node in virtual time.
type Loop interface {
	node.Env
	Hurry()
}

// Socket is a netloop.Raw, or its like in virtual time.
type Socket = process.Socket
