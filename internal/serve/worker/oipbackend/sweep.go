package oipbackend

import (
	"context"
	"errors"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker/modelclient"
)

// A worker has no disk, and its server may outlive it. What its earlier run loaded would take memory that the leader counts as free.
// So its first order names the cluster's other versions, and it unloads those. It leaves any other model alone, since that may be
// a step of an ensemble.

// Sweep implements worker.Sweeper.
func (l *loader) Sweep(o wire.Order, done func()) {
	background(l.env, func() {
		ctx, cancel := context.WithTimeout(l.stay, l.machine.Type.LoadLimit())
		defer cancel()
		if err := l.source.sweep(ctx, o); err != nil {
			l.env.Log().Info("the server may keep versions that this machine doesn't serve", "cause", err)
		}
	}, done)
}

func (*processes) sweep(context.Context, wire.Order) error { return nil }

// sweep asks for each version by name, since KServe has no index.
func (r *repository) sweep(ctx context.Context, o wire.Order) (err error) {
	kept := map[string][]string{}
	for _, w := range o.Versions {
		err = errors.Join(err, r.with(catalog.ModelID{Model: w.Name, Version: w.Version}, func(c *modelclient.Client) error {
			if c.Ready(ctx) == nil {
				kept[c.Name] = append(kept[c.Name], c.Version)
			}
			return nil
		}))
	}
	for _, text := range o.Others {
		id := catalog.ParseModelID(text)
		err = errors.Join(err, r.with(id, func(c *modelclient.Client) error {
			if slices.Contains(kept[c.Name], c.Version) || c.Ready(ctx) != nil {
				return nil
			}
			return r.free(ctx, id, c, kept[c.Name])
		}))
	}
	return err
}

// with lends a client of one version to use.
func (r *repository) with(id catalog.ModelID, use func(*modelclient.Client) error) error {
	if err := id.Check(); err != nil { // it comes from the network, and goes into a URL
		return err
	}
	client, err := modelclient.Open(id.Expand(r.url))
	if err != nil {
		return err
	}
	defer client.Close()
	client.Share(&r.listing)
	return use(client)
}
