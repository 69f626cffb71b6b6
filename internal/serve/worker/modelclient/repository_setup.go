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

	"google.golang.org/protobuf/encoding/protowire"

	"larkspur/internal/base/wire"
)

// ErrOtherConfig is the error of a version that the server runs, or would run, with another configuration than its own.
var ErrOtherConfig = errors.New("its configuration on the server has changed")

// Setup is a loaded model's configuration, as far as loading needs it. It is zero if the server states none.
type Setup struct {
	// Digest is equal for two configurations that differ only in how calls are scheduled, and were read by the same protocol.
	// It has the form that wire.RuntimeOf describes.
	Digest string

	steps    []step // the models that it calls, if it is an ensemble
	keepsAll bool   // its version_policy is "all"
	// pinned says that its version_policy lists versions, as it does after a pin. It is known only by REST.
	pinned bool
	// whole is the configuration as a pin must send it back. It is nil by gRPC.
	whole map[string]json.RawMessage
}

// The protocols.
const REST, GRPC = "rest", "grpc"

// Protocol says how the configuration was read.
func (s Setup) Protocol() string {
	if s.whole == nil {
		return GRPC
	}
	return REST
}

// schedulingFields are the fields of Triton's ModelConfig that change no answer, with their numbers. Every other field counts for
// a digest, also one that is newer than this program.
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

// runtimeFields say what runs the model. Two types of machine that differ in them have different files on purpose.
var runtimeFields = map[string]protowire.Number{"platform": 2, "optimization": 12, "backend": backendField}

// tensorFields list the inputs and the outputs. A backend that completes them may do so in another order at each start, so their
// order counts only for orderedBackend, which can bind tensors by their places.
var tensorFields = map[string]protowire.Number{"input": 5, "output": 6}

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

func (c *Client) hasExtension(ctx context.Context, name string) bool {
	server, _ := c.protocol.greet(ctx) // a server without that call has none
	return slices.Contains(server.Extensions, name)
}

func digestOf(runtime, whole []byte) string {
	first, second := sha256.Sum256(runtime), sha256.Sum256(whole)
	return wire.ConfigDigest(hex.EncodeToString(first[:4]), hex.EncodeToString(second[:8]))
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
	_ = json.Unmarshal(body, &said) // a field of another shape says nothing
	s.keepsAll, s.pinned = said.Policy.All != nil, said.Policy.Specific != nil
	for _, called := range said.Ensemble.Step {
		version, _ := called.Version.Int64() // without one, it calls the newest
		s.steps = append(s.steps, step{called.Model, version})
	}
	var fields object
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	_ = decoder.Decode(&fields) // it has just parsed
	for name := range schedulingFields {
		delete(fields, name)
	}
	if parameters, has := fields["parameters"].(object); has {
		maps.DeleteFunc(parameters, func(name string, _ any) bool { return slices.Contains(threadParameters, name) })
	}
	dropDefaults(fields)
	for name := range tensorFields {
		if tensors, _ := fields[name].([]any); fields["backend"] != orderedBackend {
			slices.SortFunc(tensors, func(a, b any) int { return bytes.Compare(mustJSON(a), mustJSON(b)) })
		}
	}
	runtime := object{}
	for name := range runtimeFields {
		runtime[name] = fields[name]
	}
	s.Digest = digestOf(mustJSON(runtime), mustJSON(fields))
	return s
}

// dropDefaults deletes the fields that are zero or empty, and reports whether the value itself is. Triton prints every field that
// it knows, so each release that adds one would otherwise change every digest. The keys of "parameters" are the user's, and stay.
func dropDefaults(value any) (isDefault bool) {
	switch v := value.(type) {
	case object:
		for name, field := range v {
			if parameters, _ := field.(object); name == "parameters" && len(parameters) > 0 {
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
	return value == nil || value == false || value == "" || value == json.Number("0")
}

// mapPaths says where Triton's ModelConfig has maps, by the numbers of the fields that lead to each. A server may encode a map's
// entries in any order.
var mapPaths = [][]protowire.Number{
	{9}, {parametersField}, // cc_model_filenames, parameters
	{12, 3, 3, 2}, {12, 3, 3, 3, 2}, // the inputs of optimization's CUDA graphs
	{12, 4, 1, 2}, {12, 4, 2, 2}, // the parameters of optimization's accelerators
	{15, 1, 3}, {15, 1, 4}, // the input_map and output_map of an ensemble's steps
	{23, 1, 2}, // the parameters of repository agents
}

// setupFromProto returns zero for an empty ModelConfig.
func setupFromProto(config encoded) (s Setup) {
	if len(config) == 0 {
		return s
	}
	s.keepsAll = len(config.get(versionPolicyField).all(policyAllField)) > 0
	for _, called := range config.get(ensembleField).all(stepField) {
		s.steps = append(s.steps, step{string(called.get(stepModelField)), called.number(stepVersionField)})
	}
	for _, number := range schedulingFields {
		config = config.without(number)
	}
	parameters := config.all(parametersField)
	config = config.without(parametersField)
	for _, entry := range parameters {
		if !slices.Contains(threadParameters, string(entry.get(mapKeyField))) {
			config = append(config, textField(parametersField, string(entry))...)
		}
	}
	for _, path := range mapPaths {
		config = config.sorted(path)
	}
	if string(config.get(backendField)) != orderedBackend {
		for _, number := range slices.Sorted(maps.Values(tensorFields)) {
			config = config.sorted([]protowire.Number{number})
		}
	}
	var runtime encoded
	for _, number := range slices.Sorted(maps.Values(runtimeFields)) {
		runtime = append(runtime, textField(number, string(config.get(number)))...)
	}
	s.Digest = digestOf(runtime, config)
	return s
}

// sorted returns a message in which the entries of the map at a path are in order.
func (m encoded) sorted(path []protowire.Number) encoded {
	values, rest := m.all(path[0]), m.without(path[0])
	if len(path) == 1 {
		slices.SortFunc(values, func(a, b encoded) int { return bytes.Compare(a, b) })
	}
	for _, value := range values {
		if len(path) > 1 {
			value = value.sorted(path[1:])
		}
		rest = append(rest, textField(path[0], string(value))...)
	}
	return rest
}
