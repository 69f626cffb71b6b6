package modelclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Triton's repository calls name a model, and never a version. A load brings in the versions that the model's version_policy
// picks, which by default is only the newest, and unloads the others. So these methods first make sure that a call spares the
// versions that are in use. journal/real-shared-machines.md has what Triton does, case by case.

// indexEvery is how often the index is read while a model unloads.
const indexEvery = 50 * time.Millisecond

// tritonsRefusal is in Triton's answer to any load, unless it has --model-control-mode=explicit.
const tritonsRefusal = "load / unload is not allowed"

// ErrFixedModels is the error of a load on a server that takes no such calls.
var ErrFixedModels = errors.New("the server loads no model on request")

var (
	// errCannotPin says that the server's own policy decides which versions it loads.
	errCannotPin = errors.New("the model's versions can't be chosen")
	errDisplaces = errors.New("loading it might unload a version that is in use: give the model the version_policy \"all\", " +
		"or use the server's REST port, or make each version a model of its own")
)

// indexEntry is one version in a server's repository.
type indexEntry struct{ Name, Version, State string }

// repository is Triton's extension of that name, for the client's model.
type repository interface {
	index(ctx context.Context) ([]indexEntry, error)
	load(ctx context.Context) error
	unload(ctx context.Context) error
	// pin makes a model that is loaded have just these versions, or returns errCannotPin.
	pin(ctx context.Context, versions []string) error
	// keepsAllVersions reports whether a load leaves the model's loaded versions in place.
	keepsAllVersions(ctx context.Context) (bool, error)
}

// Alive returns nil if the server answers, whatever models it has.
func (c *Client) Alive(ctx context.Context) error {
	_ = c.target.readToken() // as in Ready
	_, err := c.protocol.greet(ctx)
	return err
}

// Load makes the client's version ready, unless it is. inUse lists the other versions of its model that must stay loaded.
func (c *Client) Load(ctx context.Context, inUse []string) error {
	if c.Ready(ctx) == nil {
		return nil
	}
	err := c.load(ctx, inUse)
	if answer, answered := errors.AsType[*AnswerError](err); answered && c.hasFixedModels(ctx, answer) {
		return ErrFixedModels
	}
	return err
}

// hasFixedModels reports whether a server that has refused one load would refuse any.
func (c *Client) hasFixedModels(ctx context.Context, refusal *AnswerError) bool {
	_, err := c.protocol.index(ctx)
	return isRefusal(err) || strings.Contains(refusal.Text, tritonsRefusal)
}

func (c *Client) load(ctx context.Context, inUse []string) error {
	if len(inUse) > 0 {
		if ready, err := c.versionsIn(ctx, "READY"); err != nil || len(ready) > 0 { // or else the server has restarted
			return c.loadBeside(ctx, inUse)
		}
	}
	if err := c.protocol.load(ctx); err != nil || c.Version == "" {
		return err
	}
	wanted := []string{c.Version}
	if ready, err := c.versionsIn(ctx, "READY"); err == nil && slices.Equal(ready, wanted) {
		return nil
	}
	if err := c.protocol.pin(ctx, wanted); !errors.Is(err, errCannotPin) {
		return err
	}
	return nil
}

func (c *Client) loadBeside(ctx context.Context, inUse []string) error {
	if err := c.protocol.pin(ctx, append(slices.Clip(inUse), c.Version)); !errors.Is(err, errCannotPin) {
		return err
	}
	server, err := c.protocol.greet(ctx)
	if err != nil {
		return err
	}
	if hasPolicies := slices.Contains(server.Extensions, "model_configuration"); hasPolicies {
		if keeps, err := c.protocol.keepsAllVersions(ctx); err != nil {
			return fmt.Errorf("reading the model's version_policy: %w", err)
		} else if !keeps {
			return errDisplaces
		}
	}
	return c.protocol.load(ctx)
}

// Unload frees the memory of the client's version, as far as the server can do that and keep the versions inUse.
func (c *Client) Unload(ctx context.Context, inUse []string) (err error) {
	if len(inUse) == 0 {
		err = c.protocol.unload(ctx)
	} else {
		err = c.protocol.pin(ctx, inUse)
	}
	// Triton answers before the memory is free, and the next load may need it.
	for err == nil {
		var unloading []string
		unloading, err = c.versionsIn(ctx, "UNLOADING")
		if len(unloading) == 0 {
			break
		}
		time.Sleep(indexEvery)
	}
	return err
}

// versionsIn lists the model's versions that are in a state.
func (c *Client) versionsIn(ctx context.Context, state string) (versions []string, err error) {
	index, err := c.protocol.index(ctx)
	for _, entry := range index {
		if entry.Name == c.Name && entry.State == state {
			versions = append(versions, entry.Version)
		}
	}
	return versions, err
}

// ReadyVersions lists the loaded versions of every model on the server.
func (c *Client) ReadyVersions(ctx context.Context) (map[string][]string, error) {
	index, err := c.protocol.index(ctx)
	ready := map[string][]string{}
	for _, entry := range index {
		if entry.State == "READY" {
			ready[entry.Name] = append(ready[entry.Name], entry.Version)
		}
	}
	return ready, err
}
