package oipbackend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/modelclient"
)

// readyEvery is how often a server that is starting is asked whether it is ready.
const readyEvery = 50 * time.Millisecond

// source is where a shared machine's versions run. Its methods may block, and are safe for concurrent use on different versions.
type source interface {
	// load returns the URL of a version once its server says that it is ready. If the version has a process of its own, and that
	// ends before unload, exited is told why. It notes in names what it knows of a printed URL.
	load(ctx context.Context, id catalog.ModelID, names *Names, o modelclient.LoadOptions, exited func(error)) (url string, err error)
	// unload frees whatever load took, also after an error.
	unload(ctx context.Context, id catalog.ModelID) error
	// sweep unloads the order's Others.
	sweep(ctx context.Context, o wire.Order) error
	// alive returns nil unless all the versions are gone at once.
	alive(ctx context.Context) error
	// template is what the versions' URLs are made from, or is empty.
	template() string
}

// processes runs a type's start command once for each version.
type processes struct {
	life      context.Context // its end kills them all
	profile   *catalog.Type
	log       io.Writer
	kills     sync.Map // by catalog.ModelID: a func(context.Context) error that ends the version's process, and waits for that
	addresses sync.Map // by URL: the catalog.ModelID whose process has it
}

func (s *processes) load(ctx context.Context, id catalog.ModelID, names *Names, _ modelclient.LoadOptions, exited func(error)) (string, error) {
	t := s.profile.Running(id)
	if t.ModelURL != "" { // before the process can take another's socket over
		if err := cmp.Or(s.claim(id, t.ModelURL), checkVacant(ctx, t.ModelURL)); err != nil {
			return "", err
		}
	}
	if t.ModelURL == "" {
		names.earlier = new(listeners())
	}
	wanted, kill := context.WithCancel(s.life)
	p := launch(wanted, t.Start, t.ModelURL == "", s.log)
	context.AfterFunc(p.life, func() {
		if wanted.Err() == nil {
			exited(context.Cause(p.life))
		}
	})
	s.kills.Store(id, func(ctx context.Context) error {
		kill()
		running, cancel := p.during(ctx)
		defer cancel()
		<-running.Done()
		return ctx.Err()
	})
	ctx, cancel := p.during(ctx)
	defer cancel()
	url, err := p.url(ctx, t.ModelURL)
	if err != nil {
		return "", err
	}
	if err := s.claim(id, url); err != nil {
		kill()
		return "", err
	}
	*names = p.serves(ctx, url, *names)
	client, err := modelclient.Open(url)
	if err != nil {
		return "", err
	}
	defer client.Close()
	for {
		if client.Ready(ctx) == nil {
			return url, nil
		}
		if err := pause(ctx, readyEvery); err != nil {
			return "", err
		}
	}
}

func (s *processes) unload(ctx context.Context, id catalog.ModelID) error {
	defer s.release(id)
	stored, _ := s.kills.LoadAndDelete(id)
	if kill, started := stored.(func(context.Context) error); started {
		return kill(ctx)
	}
	return nil
}

func (*processes) alive(context.Context) error { return nil }
func (s *processes) template() string          { return s.profile.ModelURL }

// repository is one server that holds all the versions. It loads those that it lacks by Triton's repository calls.
type repository struct {
	url       string        // with places for a model and a version
	callLimit time.Duration // as in modelclient.UnloadOptions
	listing   modelclient.Listing

	mu     sync.Mutex
	loaded map[catalog.ModelID]*modelclient.Client
	// steps are the versions that the machine is done with, and that stay loaded while an ensemble needs them.
	steps map[catalog.ModelID]bool
}

func newRepository(url string, loadLimit time.Duration) (*repository, error) {
	if err := (&catalog.Type{ModelURL: url}).CheckSharedServer(); err != nil {
		return nil, err
	}
	client, err := modelclient.Open(catalog.FirstModel.Expand(url))
	if err != nil {
		return nil, err
	}
	client.Close()
	r := &repository{url: url, callLimit: max(unloadWait, loadLimit/overdueShare)}
	r.loaded, r.steps = map[catalog.ModelID]*modelclient.Client{}, map[catalog.ModelID]bool{}
	return r, nil
}

func (r *repository) load(ctx context.Context, id catalog.ModelID, _ *Names, o modelclient.LoadOptions, _ func(error)) (string, error) {
	url := id.Expand(r.url)
	client, err := modelclient.Open(url)
	if err != nil {
		return "", err
	}
	client.Share(&r.listing)
	o.InUse, err = r.add(id, client)
	if err != nil {
		client.Close()
		return "", err
	}
	switch err := client.Load(ctx, o); {
	case errors.Is(err, modelclient.ErrFixedModels):
		return "", worker.ErrAbsent
	case errors.Is(err, io.ErrUnexpectedEOF):
		return "", fmt.Errorf("%w: %w", worker.ErrCrashedServer, err) // a supervisor may have restarted the server already
	case err != nil:
		return "", fmt.Errorf("the server didn't load it: %w", err)
	}
	if err := client.Ready(ctx); err != nil {
		return "", fmt.Errorf("the server loaded the model without this version, so it lacks the version's folder, or its version_policy leaves it out: %w", err)
	}
	return url, nil
}

// close ends the connections of the versions that were never unloaded.
func (r *repository) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, client := range r.loaded {
		client.Close()
	}
}

// add notes a version, and returns the other versions that its model has on the server.
func (r *repository) add(id catalog.ModelID, client *modelclient.Client) (siblings []string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for otherID, other := range r.loaded {
		if other.Name == client.Name && other.Version == client.Version { // as a-1/2 and a/1-2 are under {model}-{version}
			return nil, fmt.Errorf("its name on the server, %s, is also that of %s", client.Name, otherID)
		}
	}
	siblings = r.versionsOf(client.Name)
	r.loaded[id] = client
	delete(r.steps, id)
	return siblings, nil
}

func (r *repository) versionsOf(name string) (versions []string) {
	for _, client := range r.loaded {
		if client.Name == name {
			versions = append(versions, client.Version)
		}
	}
	return versions
}

func (r *repository) unload(ctx context.Context, id catalog.ModelID) error {
	r.mu.Lock()
	client := r.loaded[id]
	delete(r.loaded, id)
	if client == nil {
		r.mu.Unlock()
		return nil
	}
	siblings := r.versionsOf(client.Name)
	r.mu.Unlock()
	defer client.Close()
	return errors.Join(r.free(ctx, id, client, siblings), r.freeSteps(ctx))
}

// free unloads a version, or notes that an ensemble still needs it.
func (r *repository) free(ctx context.Context, id catalog.ModelID, client *modelclient.Client, inUse []string) error {
	serves := func(name string) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.versionsOf(name)) > 0
	}
	err := client.Unload(ctx, modelclient.UnloadOptions{InUse: inUse, Serves: serves, CallLimit: r.callLimit})
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.steps, id)
	if errors.Is(err, modelclient.ErrIsStep) {
		r.steps[id] = true
	}
	return err
}

// freeSteps unloads the steps that no ensemble needs any longer. A step may be an ensemble too, so it goes on until it frees none.
func (r *repository) freeSteps(ctx context.Context) error {
	r.mu.Lock()
	steps := slices.Collect(maps.Keys(r.steps))
	r.mu.Unlock()
	for _, id := range steps {
		err := r.with(id, func(c *modelclient.Client) error {
			r.mu.Lock()
			inUse := r.versionsOf(c.Name)
			r.mu.Unlock()
			return r.free(ctx, id, c, inUse)
		})
		if !errors.Is(err, modelclient.ErrIsStep) {
			return errors.Join(err, r.freeSteps(ctx))
		}
	}
	return nil
}

func (r *repository) alive(ctx context.Context) error {
	ctx, cancel := withPatience(ctx, reachWait)
	defer cancel()
	client, err := modelclient.Open(catalog.FirstModel.Expand(r.url))
	if err != nil {
		return err
	}
	defer client.Close()
	return client.Alive(ctx)
}

func (r *repository) template() string { return r.url }
