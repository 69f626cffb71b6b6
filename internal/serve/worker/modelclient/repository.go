package modelclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/wire"
)

// Triton's repository calls name a model, and never a version. A load brings in the versions that the model's version_policy
// picks, which by default is only the newest, and unloads the others. It also gives them all the configuration that the model's
// file has by then. So these methods make sure that a call spares the versions that are in use, or else have those paused first.
// journal/real-shared-machines.md and journal/a-versions-configuration.md have what each server does, case by case.

// indexEvery is how often the index is read while a model unloads.
const indexEvery = 50 * time.Millisecond

const (
	// tritonsRefusal is in Triton's answer to any load, unless it has --model-control-mode=explicit.
	tritonsRefusal = "load / unload is not allowed"
	// kservesFailure is in KServe's answer to a load that it has tried. One that loads nothing on request only says "not ready".
	kservesFailure = "Error type:"

	configExtension = "model_configuration"
	// kservesExtension is KServe's name for its own form of the repository calls.
	kservesExtension = "model_repository_extension"
)

// ErrFixedModels is the error of a load on a server that takes no such calls.
var ErrFixedModels = errors.New("the server loads no model on request")

var (
	errCannotPin = errors.New("the server can't unload one version of a model and keep another: make each version a model of its own")
	errDisplaces = errors.New("loading it might unload a version that is in use: give the model the version_policy \"all\", " +
		"or use the server's REST port, or make each version a model of its own")
)

// indexEntry is one version in a server's repository.
type indexEntry struct{ Name, Version, State string }

// repository is Triton's extension of that name.
type repository interface {
	index(ctx context.Context) ([]indexEntry, error)
	// setup reads the configuration of a version, or of the model's newest if version is empty.
	setup(ctx context.Context, model, version string) (Setup, error)
	// versions lists a model's versions that are ready.
	versions(ctx context.Context, model string) ([]string, error)
	// successes counts the calls that a version has answered since it was loaded, or all of the model's if version is empty.
	successes(ctx context.Context, model, version string) (uint64, error)
	// load loads the client's model as its files say.
	load(ctx context.Context) error
	// pin loads just these versions of the client's model, with a configuration that can be sent back.
	pin(ctx context.Context, with Setup, versions []string) error
	// unload unloads a model. With steps, so are the models that the server loaded only as its steps.
	unload(ctx context.Context, model string, steps bool) error
}

// Alive returns nil if the server answers, whatever models it has.
func (c *Client) Alive(ctx context.Context) error {
	_ = c.target.readToken() // as in Ready
	_, err := c.protocol.greet(ctx)
	return err
}

// LoadOptions say what a load must give, and what it must spare.
type LoadOptions struct {
	// Digests has each Setup.Digest that the version may have. It is empty if any will do.
	Digests wire.Digests
	// Settled says that the version has had such a configuration before. Otherwise it gets the one in the model's file.
	Settled bool
	// Earlier is the configuration that it had when it was last loaded on this server, if that is known.
	Earlier Setup
	// InUse lists the other versions of its model that should stay loaded.
	InUse []string
	// Pause is called before any call that may unload those or change their configuration, and returns once none has a batch.
	// The caller must check each of them before it gets another.
	Pause func(context.Context) error
}

// Load makes the client's version ready. The caller must check its Setup afterwards.
func (c *Client) Load(ctx context.Context, o LoadOptions) (err error) {
	c.survey(ctx)
	defer c.listing.note(c.Name)
	ready := c.Ready(ctx) == nil
	if c.Version != "" {
		err = c.loadNumbered(ctx, ready, o)
	} else if !ready {
		err = c.loadFromFiles(ctx)
	}
	if answer, answered := errors.AsType[*AnswerError](err); answered && c.hasFixedModels(ctx, answer) {
		if ready {
			return nil
		}
		return ErrFixedModels
	}
	return err
}

// hasFixedModels reports whether a server that has refused one load would refuse any.
func (c *Client) hasFixedModels(ctx context.Context, refusal *AnswerError) bool {
	_, err := c.index(ctx)
	return (isRefusal(err) && !strings.Contains(refusal.Text, kservesFailure)) || strings.Contains(refusal.Text, tritonsRefusal)
}

func (c *Client) loadFromFiles(ctx context.Context) error {
	err := c.protocol.load(ctx)
	if _, answered := errors.AsType[*AnswerError](err); answered {
		if freeing := c.listing.takeFreeing(); len(freeing) > 0 && c.awaitMemory(ctx, freeing...) == nil {
			err = c.protocol.load(ctx)
		}
	}
	// KServe's gRPC handler raises an error as it builds its answer, when the model has been loaded.
	if _, answered := errors.AsType[*AnswerError](err); answered && c.hasExtension(ctx, kservesExtension) && c.Ready(ctx) == nil {
		return nil
	}
	return err
}

// loadNumbered loads one of a model's numbered versions, which all share the model's configuration.
func (c *Client) loadNumbered(ctx context.Context, ready bool, o LoadOptions) error {
	running, err := c.setupOf(ctx, c.Name, "")
	if err != nil {
		return err
	}
	isOwn := func(s Setup) bool { return o.Settled && o.Digests.Vouches(s.Digest) }
	filed := !o.Settled && !running.pinned // without a pin, the server has taken the configuration from the file
	if ready && (isOwn(running) || filed || running.whole == nil) {
		return nil
	}
	if running.Digest != "" {
		ensembles, err := c.readEnsembles(ctx)
		if user := ensembles.userOf(c.Name); user != "" && !ready {
			return fmt.Errorf("the ensemble %s has the model as a step, and another version might stop it or change its answers: "+
				"make each version a model of its own", user)
		} else if user != "" || err != nil {
			return err
		}
	}
	wanted := append(slices.Clip(o.InUse), c.Version)
	if isOwn(running) && running.pinned {
		return c.protocol.pin(ctx, running, wanted)
	}
	if err := c.makeWay(ctx, running, o); err != nil {
		return err
	}
	for _, known := range []Setup{running, o.Earlier} {
		if isOwn(known) && known.whole != nil {
			return c.protocol.pin(ctx, known, wanted)
		}
	}
	return c.loadAndPin(ctx, o.Digests, wanted)
}

// makeWay prepares for a load that can't leave the model's other versions as they are. Where they can be pinned again it unloads
// them, for two reasons. Once a model is pinned, Triton takes its file for unchanged unless that is newer than the pin. And the
// first pin loads a second copy of each version, if Triton has completed the file's configuration.
func (c *Client) makeWay(ctx context.Context, running Setup, o LoadOptions) error {
	if len(o.InUse) > 0 && running.whole == nil && !running.keepsAll {
		loaded, _ := c.versionsIn(ctx, "READY") // none after a restart
		if len(loaded) > 0 && c.hasExtension(ctx, configExtension) {
			return errDisplaces
		}
	}
	if len(o.InUse) > 0 && (running.Digest != "" || c.hasExtension(ctx, configExtension)) {
		if err := o.Pause(ctx); err != nil {
			return err
		}
	}
	if running.whole == nil {
		return nil
	}
	return c.unloadAll(ctx)
}

// loadAndPin loads the model from its files, which is the only way to read its configuration. If that has one of the digests, or
// there are none, it leaves just the wanted versions loaded, where the server allows that.
func (c *Client) loadAndPin(ctx context.Context, digests wire.Digests, wanted []string) error {
	if err := c.loadFromFiles(ctx); err != nil {
		return err
	}
	filed, err := c.setupOf(ctx, c.Name, "")
	if err != nil || filed.whole == nil {
		return err
	}
	if err := filed.Check(digests); err != nil {
		return err
	}
	if ready, err := c.versionsIn(ctx, "READY"); err == nil && slices.Equal(slices.Sorted(slices.Values(ready)), slices.Sorted(slices.Values(wanted))) {
		return nil
	}
	if err := c.unloadAll(ctx); err != nil {
		return err
	}
	return c.protocol.pin(ctx, filed, wanted)
}

// unloadAll unloads every version of the client's model, and no other model.
func (c *Client) unloadAll(ctx context.Context) error {
	if err := c.protocol.unload(ctx, c.Name, false); err != nil {
		return err
	}
	return c.awaitMemory(ctx, c.Name)
}

// UnloadOptions say what an unload must spare.
type UnloadOptions struct {
	// InUse lists the other versions of the client's model that must stay loaded.
	InUse []string
	// Serves reports whether the caller uses some model on the server, which then stays though it may be a step of this one.
	Serves func(model string) bool
	// CallLimit is how long the server may take to accept the unload. The wait for the memory has only the context's limit.
	CallLimit time.Duration
}

// Unload frees the memory of the client's version, and of the steps that only it needs, and returns once that is free. Behind a
// slow index, only a load that fails waits for that. It returns ErrIsStep, and unloads nothing, while an ensemble on the server needs the model.
func (c *Client) Unload(ctx context.Context, o UnloadOptions) error {
	call, cancel := context.WithTimeout(ctx, o.CallLimit)
	defer cancel()
	freed, err := c.beginUnload(call, o)
	if err != nil {
		return err
	}
	if c.listing.isSlow() || c.awaitMemory(ctx, freed...) != nil {
		c.listing.postpone(freed)
	}
	return ctx.Err()
}

// beginUnload returns the models whose memory the server may now be freeing.
func (c *Client) beginUnload(ctx context.Context, o UnloadOptions) (freed []string, err error) {
	ensembles, err := c.readEnsembles(ctx)
	if err != nil {
		return nil, err
	}
	if user := ensembles.userOf(c.Name); user != "" {
		return nil, fmt.Errorf("%w %s", ErrIsStep, user)
	}
	kept := o.InUse
	if loaded, err := c.versionsIn(ctx, "READY"); err == nil {
		kept = slices.DeleteFunc(slices.Clone(kept), func(v string) bool { return !slices.Contains(loaded, v) })
		if len(kept) > 0 && len(kept) == len(loaded) {
			return []string{c.Name}, nil
		}
	}
	if len(kept) == 0 {
		return c.unloadWithSteps(ctx, ensembles, o.Serves)
	}
	running, err := c.setupOf(ctx, c.Name, "")
	if err != nil {
		return nil, err
	}
	return []string{c.Name}, c.protocol.pin(ctx, running, kept)
}

// awaitMemory waits until no version of some models is unloading. Triton answers an unload before the memory is free, and the
// next load may need it. KServe has no index, and answers afterwards.
func (c *Client) awaitMemory(ctx context.Context, models ...string) error {
	for {
		index, err := c.readIndex(ctx)
		if isRefusal(err) {
			return nil
		}
		unloading := func(e indexEntry) bool { return e.State == "UNLOADING" && slices.Contains(models, e.Name) }
		if err != nil || !slices.ContainsFunc(index, unloading) {
			return err
		}
		time.Sleep(indexEvery)
	}
}

// versionsIn lists the model's versions that are in a state.
func (c *Client) versionsIn(ctx context.Context, state string) (versions []string, err error) {
	index, err := c.index(ctx)
	for _, entry := range index {
		if entry.Name == c.Name && entry.State == state {
			versions = append(versions, entry.Version)
		}
	}
	return versions, err
}
