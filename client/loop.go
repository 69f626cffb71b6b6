package client

import (
	"context"
	"log/slog"

	"larkspur/internal/base/node/handshake"
	"larkspur/internal/base/overlay"
)

// eventLoop runs a client's connections and timers on one goroutine.
type eventLoop = overlay.Loop

// loopFor returns the system's loop, unless a test's context has another.
func loopFor(ctx context.Context, end handshake.End, log *slog.Logger) (eventLoop, error) {
	if start := overlay.Loops(ctx); start != nil {
		return start(end.Self), nil
	}
	return newLoop(end, log)
}
