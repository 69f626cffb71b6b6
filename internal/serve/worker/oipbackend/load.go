package oipbackend

import (
	"cmp"
	"context"
	"fmt"

	"larkspur/internal/base/catalog"
)

// A server that says it is ready gets qualifyTries tries at its trial batches, since the first may only warm it up.
const qualifyTries = 3

// loadResult is a version that is ready for jobs, or why it isn't.
type loadResult struct {
	backend *backend
	cost    costMeter
	err     error
}

// load has the source load a version, and then tests it as a machine with one model does before it joins. It blocks.
func (l *loader) load(id catalog.ModelID, known lineage, exited func(error)) loadResult {
	limit := l.machine.Type.LoadLimit()
	ctx, cancel := context.WithTimeoutCause(l.stay, limit, fmt.Errorf("it wasn't ready within the load_timeout of %v", limit))
	defer cancel()
	b, err := l.open(ctx, id, known, exited)
	if err != nil {
		return loadResult{err: cmp.Or(context.Cause(ctx), err)}
	}
	if b.quickestTrial <= timedFor { // a slower one is timed beside the others' batches, since the dispatcher takes the slots to be free
		b.slots = l.slots
	}
	cost, err := measure(ctx, b.profile.Curve, b.time)
	b.slots = l.slots
	return loadResult{b, cost, err}
}

func (l *loader) open(ctx context.Context, id catalog.ModelID, known lineage, exited func(error)) (*backend, error) {
	// The name comes from the network, and goes into a command or a URL.
	if err := id.Check(); err != nil {
		return nil, err
	}
	names := l.machine.Names.For(id, l.source.template())
	url, err := l.source.load(ctx, id, &names, exited)
	if err != nil {
		return nil, err
	}
	model, err := Connect(ctx, url, names)
	if err != nil {
		return nil, err
	}
	model.Close() // qualify makes connections of its own
	trial, err := l.machine.Trial(model)
	if err != nil {
		return nil, err
	}
	for try := 1; ; try++ {
		b, err := qualify(ctx, model, l.machine.Type, &trial, known)
		if err == nil && idOf(b.Model()) != id {
			b.model.Close()
			return nil, fmt.Errorf("the server answers as %v", b.Model())
		}
		if err == nil || try == qualifyTries || pause(ctx, pollEvery) != nil {
			return b, err
		}
	}
}
