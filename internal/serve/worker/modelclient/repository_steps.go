package modelclient

import (
	"context"
	"errors"
	"maps"
	"slices"
)

// A Triton ensemble is a model that calls others, its steps. Triton loads the steps with the ensemble. It unloads an ensemble as
// soon as one of its steps is unloaded, but the steps with their ensemble only on request.

// unloadSteps is the parameter that asks for that.
const unloadSteps = "unload_dependents"

// ErrIsStep is the error of an unload that would stop an ensemble.
var ErrIsStep = errors.New("it is a step of the ensemble")

// ensembles has the steps of each ensemble that a server has loaded.
type ensembles map[string][]string

// readEnsembles asks the server, since a worker that has restarted doesn't know what it loaded before.
func (c *Client) readEnsembles(ctx context.Context) (ensembles, error) {
	if !c.hasExtension(ctx, configExtension) {
		return nil, nil
	}
	index, err := c.protocol.index(ctx)
	if err != nil && !isRefusal(err) {
		return nil, err
	}
	all := ensembles{}
	for _, entry := range index {
		if _, read := all[entry.Name]; read || entry.State != "READY" {
			continue
		}
		s, err := c.setupOf(ctx, entry.Name, "")
		if err != nil {
			return nil, err
		}
		all[entry.Name] = s.steps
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
