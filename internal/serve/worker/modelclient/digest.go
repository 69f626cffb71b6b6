package modelclient

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"
	"regexp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"larkspur/internal/base/wire"
)

// The controllers keep digests for good. So what wire.ConfigDigest's Settings and Runtime cover must stay as it is, and whatever is
// learned of Triton goes into its Details.

// schedulingFields are the fields of Triton's ModelConfig that change no answer, or none of a model whose rows are
// independent, which Setup.Batching is for. Every other field counts for a digest, also one that is newer than this program.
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

// laterFiles are such names too, though Settings covers them.
var laterFiles = []string{"model.pt2"}

// harmlessIfEmpty are Triton's maps, which it always prints, and the messages that say nothing by being there. Any other counts for the
// Details once it is set: an empty reshape means a scalar for each row.
var harmlessIfEmpty = []string{
	"parameters", "cc_model_filenames", "input_map", "output_map",
	"ensemble_scheduling", "model_operations", "model_transaction_policy", "model_repository_agents",
}

// Triton downloads a Python model's environment from a bucket at each load, and states the temporary folder in this parameter.
const environmentParameter = "EXECUTION_ENV_PATH"

var downloadFolder = regexp.MustCompile(`/folder[A-Za-z0-9]{6}(/|$)`)

func hashOf(value any, size int) string {
	sum := sha256.Sum256(mustJSON(value))
	return hex.EncodeToString(sum[:size])
}

func digestOf(settings, runtime, details any) string {
	return wire.ConfigDigest{Settings: hashOf(settings, 8), Runtime: hashOf(runtime, 4), Details: hashOf(details, 4)}.String()
}

func digit(set bool) string {
	if set {
		return "1"
	}
	return "0"
}

// digestOfFields returns the digest of a configuration in the form that Triton gives by REST. It changes the fields.
func digestOfFields(fields object) string {
	for name := range schedulingFields {
		delete(fields, name)
	}
	if parameters, has := fields["parameters"].(object); has {
		maps.DeleteFunc(parameters, func(name string, _ any) bool { return slices.Contains(threadParameters, name) })
		environment, _ := parameters[environmentParameter].(object)
		if path, has := environment["string_value"].(string); has {
			environment["string_value"] = downloadFolder.ReplaceAllString(path, "/folderXXXXXX$1")
		}
	}
	dropDefaults(fields, func(name string) bool { return !slices.Contains(harmlessIfEmpty, name) })
	details, _ := splitRuntime(fields, slices.Concat(usualFiles, laterFiles))
	detailed := json.RawMessage(mustJSON(details))
	dropDefaults(fields, func(string) bool { return false })
	settings, runtime := splitRuntime(fields, usualFiles)
	return digestOf(settings, runtime, detailed)
}

// splitRuntime parts the fields that two types of machine may differ in from the rest.
func splitRuntime(fields object, files []string) (settings, runtime object) {
	settings, runtime = maps.Clone(fields), object{}
	for _, name := range []string{"input", "output"} {
		tensors, listed := fields[name].([]any)
		if fields["backend"] == orderedBackend {
			runtime[name] = tensors
		}
		if listed {
			settings[name] = slices.SortedFunc(slices.Values(tensors), func(a, b any) int { return bytes.Compare(mustJSON(a), mustJSON(b)) })
		}
	}
	moved := slices.Clip(runtimeFields)
	if file, _ := fields["default_model_filename"].(string); slices.Contains(files, file) {
		moved = append(moved, "default_model_filename")
	}
	for _, name := range moved {
		runtime[name] = fields[name]
		delete(settings, name)
	}
	return settings, runtime
}

// dropDefaults deletes the fields that are zero or empty, but for the messages that it keeps, and reports whether the value itself is.
// Triton prints every plain field that it knows, so each release that adds one would otherwise change every digest. The keys of
// "parameters" are the user's, and stay.
func dropDefaults(value any, keeps func(message string) bool) (isDefault bool) {
	switch v := value.(type) {
	case object:
		for name, field := range v {
			message, isMessage := field.(object)
			if name == "parameters" && len(message) > 0 {
				for _, parameter := range message {
					dropDefaults(parameter, keeps)
				}
				continue
			}
			if dropDefaults(field, keeps) && (!isMessage || !keeps(name)) {
				delete(v, name)
			}
		}
		return len(v) == 0
	case []any:
		for _, element := range v {
			dropDefaults(element, keeps)
		}
		return len(v) == 0
	}
	return value == nil || value == false || value == "" || value == json.Number("0") || value == "FORMAT_NONE" || value == "PRIORITY_DEFAULT"
}
