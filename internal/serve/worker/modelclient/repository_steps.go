package modelclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"larkspur/internal/base/wire"
)

// A Triton ensemble is a model that calls others, its steps. Triton loads the steps with the ensemble. It unloads an ensemble as
// soon as one of its steps is unloaded, but the steps with their ensemble only on request.

// unloadSteps is the parameter that asks for that.
const unloadSteps = "unload_dependents"

// ErrIsStep is the error of an unload that would stop an ensemble.
var ErrIsStep = errors.New("it is a step of the ensemble")

// step is a model that an ensemble calls. A version under 1 stands for the newest that is loaded.
type step struct {
	model   string
	version int64
}

// setupOf is ownSetupOf, with a digest that also covers the configuration of each step, and which version of it answers. callers
// are the ensembles that have led to the model.
func (c *Client) setupOf(ctx context.Context, model, version string, callers ...string) (Setup, error) {
	s, err := c.ownSetupOf(ctx, model, version)
	if err != nil || len(s.steps) == 0 || slices.Contains(callers, model) {
		return s, err
	}
	own := wire.ParseConfigDigest(s.Digest)
	settings, runtimes, details := []string{own.Settings}, []string{own.Runtime}, []string{own.Details}
	for _, step := range s.steps {
		number, err := c.versionOf(ctx, step)
		if err != nil {
			return Setup{}, err
		}
		inner, err := c.setupOf(ctx, step.model, number, append(callers, model)...)
		if err != nil {
			return Setup{}, err
		}
		s.called = slices.Concat(s.called, []loadedModel{{step.model, number}}, inner.called)
		parts := wire.ParseConfigDigest(inner.Digest)
		settings, runtimes = append(settings, number, parts.Settings), append(runtimes, parts.Runtime)
		details, s.Batching = append(details, number, parts.Details), s.Batching+inner.Batching
	}
	s.Digest = digestOf(settings, runtimes, details)
	return s, nil
}

// versionOf returns the version that answers for a step, or "" if the server names none.
func (c *Client) versionOf(ctx context.Context, s step) (string, error) {
	if s.version > 0 {
		return strconv.FormatInt(s.version, 10), nil
	}
	ready, err := c.protocol.versions(ctx, s.model)
	if err != nil && !isRefusal(err) {
		return "", fmt.Errorf("reading the versions of the step %s: %w", s.model, err)
	} else if len(ready) == 0 {
		return "", nil
	}
	return slices.MaxFunc(ready, func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }), nil
}

// ensembles has the steps of each ensemble that a server has loaded.
type ensembles map[string][]string

// readEnsembles asks the server, since a worker that has restarted doesn't know what it loaded before.
func (c *Client) readEnsembles(ctx context.Context) (ensembles, error) {
	if !c.hasExtension(ctx, configExtension) {
		return nil, nil
	}
	index, err := c.index(ctx)
	if err != nil && !isRefusal(err) {
		return nil, err
	}
	all := ensembles{}
	for i := 0; i < len(index); i++ {
		entry := index[i]
		if _, read := all[entry.Name]; read || entry.State != "READY" {
			continue
		}
		s, err := c.ownSetupOf(ctx, entry.Name, "")
		if err != nil {
			return nil, err
		}
		all[entry.Name] = nil
		for _, step := range s.steps {
			all[entry.Name] = append(all[entry.Name], step.model)
			index = append(index, indexEntry{Name: step.model, State: "READY"}) // in case the index has only the known models
		}
	}
	return all, nil
}

// userOf names an ensemble that has a model as a step, or is empty.
func (e ensembles) userOf(model string) string {
	for _, name := range slices.Sorted(maps.Keys(e)) {
		if slices.Contains(e[name], model) {
			return name
		}
	}
	return ""
}

// freedWith returns a model and then the steps that only it needs, each before its own steps. It leaves out those that the
// caller serves, and reports whether there were any.
func (e ensembles) freedWith(model string, serves func(string) bool) (freed []string, spared bool) {
	left := maps.Clone(e)
	freed = []string{model}
	for i := 0; i < len(freed); i++ {
		delete(left, freed[i])
		for _, step := range e[freed[i]] {
			if serves(step) {
				spared = true
			} else if left.userOf(step) == "" && !slices.Contains(freed, step) {
				freed = append(freed, step)
			}
		}
	}
	return freed, spared
}

// unloadWithSteps unloads the client's model and the steps that only it needs, and returns all of those. It leaves the steps to
// Triton where it can, since Triton also spares those that someone else has loaded by name. It wouldn't spare one that the caller
// serves, if an ensemble was the first to load it.
func (c *Client) unloadWithSteps(ctx context.Context, all ensembles, serves func(string) bool) ([]string, error) {
	freed, spared := all.freedWith(c.Name, serves)
	if !spared {
		return freed, c.protocol.unload(ctx, c.Name, len(freed) > 1)
	}
	for _, model := range freed {
		if err := c.protocol.unload(ctx, model, false); err != nil {
			return nil, err
		}
	}
	return freed, nil
}
