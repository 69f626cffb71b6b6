package modelclient

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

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
	// Digest is a wire.ConfigDigest with no Start. It is equal for two configurations that differ only in how calls are scheduled.
	Digest string
	// MaxBatch is the most rows that the server takes in a call, or 0 if it states no limit.
	MaxBatch int

	steps    []step // the models that it calls, if it is an ensemble
	keepsAll bool   // its version_policy is "all"
	// pinned says that its version_policy lists versions, as it does after a pin. It is known only by REST.
	pinned bool
	// whole is the configuration as a pin must send it back. It is nil by gRPC.
	whole map[string]json.RawMessage
}

// Check returns an OtherConfigError unless the configuration has one of some digests, or there are none to have.
func (s Setup) Check(digests wire.Digests) error {
	if digests != "" && !digests.Has(s.Digest) {
		return OtherConfigError(s.Digest)
	}
	return nil
}

// schedulingFields are the fields of Triton's ModelConfig that change no answer. Every other field counts for a digest, also one
// that is newer than this program.
var schedulingFields = map[string]protowire.Number{
	"name": 1, "version_policy": 3, "max_batch_size": 4, "instance_group": 7, "metric_tags": 10, "dynamic_batching": 11,
	"model_warmup": 16, "response_cache": 24, "model_metrics": 26,
}

// threadParameters are the parameters that set the number of threads in the backends for ONNX, PyTorch, TensorFlow and OpenVINO.
// They follow a machine's cores, so they count for no digest either.
var threadParameters = []string{
	"intra_op_thread_count", "inter_op_thread_count", "INTRA_OP_THREAD_COUNT", "INTER_OP_THREAD_COUNT",
	"TF_NUM_INTRA_THREADS", "TF_NUM_INTER_THREADS", "INFERENCE_NUM_THREADS", "NUM_STREAMS",
}

// runtimeFields say what executes the model. Two types of machine may differ in them, as a GPU with TensorRT does from a CPU with ONNX.
var runtimeFields = []string{"platform", "optimization", "backend", "runtime"}

// usualFiles are the names that Triton gives a model's file if its configuration has none. They follow from the backend.
var usualFiles = []string{"model.onnx", "model.plan", "model.pt", "model.savedmodel", "model.graphdef", "model.xml", "model.py"}

// A backend that completes the inputs and the outputs may do so in another order at each start. So their order counts only for
// orderedBackend, which can bind tensors by their places.
const orderedBackend = "pytorch"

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

func digestOf(settings, runtime any) string {
	first, second := sha256.Sum256(mustJSON(settings)), sha256.Sum256(mustJSON(runtime))
	return wire.ConfigDigest{Settings: hex.EncodeToString(first[:8]), Runtime: hex.EncodeToString(second[:4])}.String()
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
	s.Digest = digestOfFields(fields)
	return s
}

// digestOfFields returns the digest of a configuration in the form that Triton gives by REST. It changes the fields.
func digestOfFields(fields object) string {
	for name := range schedulingFields {
		delete(fields, name)
	}
	if parameters, has := fields["parameters"].(object); has {
		maps.DeleteFunc(parameters, func(name string, _ any) bool { return slices.Contains(threadParameters, name) })
	}
	dropDefaults(fields)
	runtime := object{}
	for _, name := range []string{"input", "output"} {
		tensors, _ := fields[name].([]any)
		if fields["backend"] == orderedBackend {
			runtime[name] = slices.Clone(tensors)
		}
		slices.SortFunc(tensors, func(a, b any) int { return bytes.Compare(mustJSON(a), mustJSON(b)) })
	}
	moved := slices.Clip(runtimeFields)
	if file, _ := fields["default_model_filename"].(string); slices.Contains(usualFiles, file) {
		moved = append(moved, "default_model_filename")
	}
	for _, name := range moved {
		runtime[name] = fields[name]
		delete(fields, name)
	}
	return digestOf(fields, runtime)
}

// dropDefaults deletes the fields that are zero or empty, and reports whether the value itself is. Triton prints every field that
// it knows, so each release that adds one would otherwise change every digest. The keys of "parameters" are the user's, and stay.
func dropDefaults(value any) (isDefault bool) {
	switch v := value.(type) {
	case object:
		for name, field := range v {
			if parameters, _ := field.(object); name == "parameters" && len(parameters) > 0 {
				for _, parameter := range parameters {
					dropDefaults(parameter)
				}
				continue
			}
			if dropDefaults(field) {
				delete(v, name)
			}
		}
		return len(v) == 0
	case []any:
		for _, element := range v {
			dropDefaults(element)
		}
		return len(v) == 0
	}
	return value == nil || value == false || value == "" || value == json.Number("0") || value == "FORMAT_NONE" || value == "PRIORITY_DEFAULT"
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
	for _, number := range schedulingFields {
		config = config.without(number)
	}
	s.Digest = digestOfFields(configSchema.decode(config))
	return s
}
