package stock

import (
	"bytes"
	"net/netip"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/virtual/kernel"
)

// Simulation puts a Caller in virtual time. The requests, the reading of answers and the choice of gateways are those of a real
// one. Only the libraries are replaced: grpc-go by package grpcgo, and the pool of HTTP/1.1 connections by simulatedPool.
type Simulation struct {
	// Process must be that of the Caller's Env.
	Process *kernel.Process
	// Features and RequestBytes are the sizes of a real query. Hollow rows are sent with as many bytes.
	Features, RequestBytes int
}

func (c *Caller) simulate() {
	// A result can come inside Send, so all wait for the end of the turn.
	var results []func()
	c.post, c.now = func(fn func()) { results = append(results, fn) }, c.opts.Simulation.Process.Now
	c.env.EachTurn(func() {
		for i := 0; i < len(results); i++ { //nolint:intrange // one may add to it
			results[i]()
		}
		clear(results)
		results = results[:0]
	})
	switch c.opts.Protocol {
	case catalog.GRPC:
		c.transport = &simulatedUnary{newSimulatedChannel(c)}
	case catalog.GRPCStream:
		c.transport = &simulatedStreaming{simulatedChannel: newSimulatedChannel(c)}
	default:
		c.transport = newSimulatedBalancer(c)
	}
}

// onLoop converts a time to the Env's clock.
func (c *Caller) onLoop(t time.Time) time.Duration { return c.env.Now() + t.Sub(c.now()) }

func (c *Caller) timerAt(at time.Duration, fire func()) node.Timer {
	t := c.env.NewTimer(fire)
	t.Set(at)
	return t
}

func (e *endpoint) addrPort() netip.AddrPort { return netip.MustParseAddrPort(e.addr) }

// filler returns the content of a hollow query's tensor. Zeros cost the simulator least, but as JSON they would be too short.
func (c *Caller) filler(size int) []byte {
	if c.opts.Protocol != catalog.REST {
		return kernel.Zeros(size)
	}
	return bytes.Repeat([]byte{0xdb, 0x0f, 0x49, 0x3f}, size/4+1)[:size] // π/4 as a float32
}
