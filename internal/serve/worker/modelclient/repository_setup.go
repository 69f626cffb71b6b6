package modelclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"larkspur/internal/base/wire"
)

// ErrOtherConfig is the error of a version that the server runs, or would run, with another configuration than its own.
var ErrOtherConfig = errors.New("its configuration on the server has changed")

// OtherConfigError is ErrOtherConfig, with the Setup.Digest that the server has.
type OtherConfigError string

func (OtherConfigError) Error() string { return ErrOtherConfig.Error() }
func (OtherConfigError) Unwrap() error { return ErrOtherConfig }

// Setup is a loaded model's configuration, as far as loading needs it. It is zero if the server states none.
type Setup struct {
	// Digest is a wire.ConfigDigest with no Start, Reading or Batching. It is equal for two configurations that differ only in how
	// calls are scheduled.
	Digest string
	// Batching is as in wire.ConfigDigest, whatever is declared of the rows.
	Batching string
	// MaxBatch is the most rows that the server takes in a call, or 0 if it states no limit.
	MaxBatch int

	steps    []step        // the models that it calls, if it is an ensemble
	called   []loadedModel // those, and theirs, with the versions that answer
	keepsAll bool          // its version_policy is "all"
	// pinned says that its version_policy lists versions, as it does after a pin. It is known only by REST.
	pinned bool
	// whole is the configuration as a pin must send it back. It is nil by gRPC.
	whole map[string]json.RawMessage
}

// Check returns an OtherConfigError unless the configuration has one of some digests, or there are none to have.
func (s Setup) Check(digests wire.Digests) error {
	if digests != "" && !digests.Vouches(s.Digest) {
		return OtherConfigError(s.Digest)
	}
	return nil
}

// Setup reads the configuration of the client's version.
func (c *Client) Setup(ctx context.Context) (Setup, error) {
	return reread(func() (Setup, error) { return c.setupOf(ctx, c.Name, c.Version) })
}

// reread repeats a read of the configuration that the server fails but doesn't refuse. A failure would cost a batch its scores, take
// the version out of service, or end a worker that is starting.
func reread[T any](read func() (T, error)) (value T, err error) {
	const tries = 3
	for range tries {
		value, err = read()
		if _, answered := errors.AsType[*AnswerError](err); !answered || isRefusal(err) {
			break
		}
	}
	return value, err
}

// ownSetupOf reads a configuration whose digest leaves out an ensemble's steps. It returns zero for a model that isn't loaded, and
// for a server that has no such call.
func (c *Client) ownSetupOf(ctx context.Context, model, version string) (Setup, error) {
	s, err := c.protocol.setup(ctx, model, version)
	_, answered := errors.AsType[*AnswerError](err)
	if err == nil || isRefusal(err) || (answered && c.statesNoConfig(ctx)) {
		return s, nil
	}
	return s, fmt.Errorf("reading the model's configuration: %w", err)
}

// statesNoConfig is false for a server that can't say just now which extensions it has.
func (c *Client) statesNoConfig(ctx context.Context) bool {
	server, err := c.protocol.greet(ctx)
	return (err == nil || isUnknownCall(err)) && !slices.Contains(server.Extensions, configExtension)
}

// OffersConfig reports whether the server says, just now, that it has a call for a model's configuration.
func (c *Client) OffersConfig(ctx context.Context) bool { return c.hasExtension(ctx, configExtension) }

// ShowsConfig reports whether it answers that call, whatever it says.
func (c *Client) ShowsConfig(ctx context.Context) bool { return c.unlistedConfig(ctx).Shown }

func (c *Client) hasExtension(ctx context.Context, name string) bool {
	server, _ := c.protocol.greet(ctx) // a server without that call has none
	return slices.Contains(server.Extensions, name)
}

// setupCache spares the check after each batch from parsing the same configuration again.
type setupCache struct {
	latest sync.Map // by a name for the model and version: a parsedSetup
}

type parsedSetup struct {
	body string
	Setup
}

func (c *setupCache) of(name string, body []byte, parse func([]byte) Setup) Setup {
	stored, _ := c.latest.Load(name)
	last, _ := stored.(parsedSetup)
	if last.body != string(body) {
		last = parsedSetup{string(body), parse(body)}
		c.latest.Store(name, last)
	}
	return last.Setup
}

// setupFromJSON returns zero unless the body is an object with some field.
func setupFromJSON(body []byte) (s Setup) {
	if json.Unmarshal(body, &s.whole) != nil || len(s.whole) == 0 {
		return Setup{}
	}
	var said struct {
		Policy   struct{ All, Specific *struct{} } `json:"version_policy"`
		Ensemble struct {
			Step []struct {
				Model   string      `json:"model_name"`
				Version json.Number `json:"model_version"`
			}
		} `json:"ensemble_scheduling"`
	}
	_ = json.Unmarshal(body, &said)                            // a field of another shape says nothing
	_ = json.Unmarshal(s.whole["max_batch_size"], &s.MaxBatch) // without it there is no limit
	s.keepsAll, s.pinned = said.Policy.All != nil, said.Policy.Specific != nil
	for _, called := range said.Ensemble.Step {
		version, _ := called.Version.Int64() // without one, it calls the newest
		s.steps = append(s.steps, step{called.Model, version})
	}
	var fields object
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	_ = decoder.Decode(&fields) // it has just parsed
	s.Batching = digit(fields["dynamic_batching"] != nil)
	s.Digest = digestOfFields(fields)
	return s
}

// setupFromProto returns zero for an empty ModelConfig.
func setupFromProto(config encoded) (s Setup) {
	if len(config) == 0 {
		return s
	}
	s.MaxBatch = int(config.number(schedulingFields["max_batch_size"]))
	s.keepsAll = len(config.get(versionPolicyField).all(policyAllField)) > 0
	for _, called := range config.get(ensembleField).all(stepField) {
		s.steps = append(s.steps, step{string(called.get(stepModelField)), called.number(stepVersionField)})
	}
	s.Batching = digit(len(config.all(schedulingFields["dynamic_batching"])) > 0)
	for _, number := range schedulingFields {
		config = config.without(number)
	}
	s.Digest = digestOfFields(configSchema.decode(config))
	return s
}
