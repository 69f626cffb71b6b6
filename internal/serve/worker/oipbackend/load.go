package oipbackend

import (
	"cmp"
	"context"
	"fmt"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/modelclient"
)

// A server that says it is ready gets qualifyTries tries at its trial batches, since the first may only warm it up.
const qualifyTries = 3

// loadResult is a version that is ready for jobs, or why it isn't.
type loadResult struct {
	backend *backend
	cost    costMeter
	setup   modelclient.Setup
	err     error
}

// loadTask is one load, while it runs off the node's goroutine.
type loadTask struct {
	id       catalog.ModelID
	settings wire.ModelSettings
	known    lineage
	cost     costMeter   // as it was last measured here, if it has been
	exited   func(error) // as in source.load
	options  modelclient.LoadOptions
	turn     turn
	paused   []pausedSibling
}

// load has the source load a version, and then tests it as a machine with one model does before it joins. It blocks.
func (l *loader) load(t *loadTask) loadResult {
	limit := l.machine.Type.LoadLimit()
	ctx, cancel := context.WithTimeoutCause(l.stay, limit, fmt.Errorf("%w of %v", worker.ErrLoadTimeout, limit))
	defer cancel()
	t.options.Pause = func(ctx context.Context) error { return l.pauseSiblings(ctx, t) }
	defer func() { l.checkSiblings(t, ctx.Err() == nil) }()
	t.turn.take(ctx, limit)
	b, err := l.open(ctx, t)
	var setup modelclient.Setup
	if err == nil {
		setup, err = b.setupWith(ctx, t.options.Digests)
	}
	if err != nil {
		return loadResult{backend: b, err: cmp.Or(context.Cause(ctx), l.explainConfig(err, t, b))}
	}
	if b.specimens.staleTrial.Load() { // it has resumed, and has no trial batches to time
		b.slots = l.slots
		return loadResult{b, t.cost, setup, nil}
	}
	if b.quickestTrial <= timedFor { // a slower one is timed beside the others' batches, since the dispatcher takes the slots to be free
		b.slots = l.slots
	}
	cost, err := measure(ctx, b.profile.CurveFor(catalog.OneQuery), b.time)
	b.slots = l.slots
	return loadResult{b, cost, setup, err}
}

func (l *loader) open(ctx context.Context, t *loadTask) (*backend, error) {
	id := t.id
	// The name comes from the network, and goes into a command or a URL.
	if err := id.Check(); err != nil {
		return nil, err
	}
	names := l.machine.Names.For(id, l.source.template())
	names.Type = l.machine.Type
	url, err := l.source.load(ctx, id, &names, t.options, t.exited)
	if err != nil {
		return nil, err
	}
	model, err := Connect(ctx, t.settings.Apply(url), names)
	if err != nil {
		return nil, err
	}
	model.Close() // qualify makes connections of its own
	trial, err := l.machine.Trial(model)
	if err != nil {
		return nil, err
	}
	for try := 1; ; try++ {
		b, err := qualify(ctx, model, l.machine.Type, &trial, t.known)
		if err == nil && idOf(b.Model()) != id {
			b.model.Close()
			return nil, fmt.Errorf("the server answers as %v", b.Model())
		}
		if err == nil || try == qualifyTries || pause(ctx, pollEvery) != nil {
			return b, err
		}
	}
}
