package modelclient

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"larkspur/internal/base/wire"
)

func TestADigestCountsWhatMayChangeAnAnswerAndNothingElse(t *testing.T) {
	const base = `"backend":"python","input":[{"name":"x","dims":[1,0]}],"parameters":{"scale":{"string_value":"1"}}`
	digest := func(fields string) string { return setupFromJSON([]byte("{" + fields + "}")).Digest }
	for fields, same := range map[string]bool{
		base + `,"instance_group":[{"gpus":[0,1]}],"version_policy":{"all":{}},"dynamic_batching":{"priority_levels":2}`: true,
		base + `,"runtime":"","batch_input":[],"optimization":{"eager_batching":false},"max_batch_size":8`:               true,
		`"parameters":{"scale":{"string_value":"1"}}, "input":[{"dims":[1,0],"name":"x"}], "backend":"python"`:           true,

		base + `,"default_model_filename":"other.py"`:                  false,
		base + `,"a_field_of_a_later_release":1`:                       false,
		base + `,"parameters":{"scale":{"string_value":"100"}}`:        false,
		base + `,"parameters":{"scale":{"string_value":"1"},"raw":{}}`: false,
		base + `,"input":[{"name":"x","dims":[1]}]`:                    false,
	} {
		if got := digest(fields) == digest(base); got != same {
			t.Errorf("the digest of {%s} is the same: %v", fields, got)
		}
	}
}

// Triton's own tests accept a completed configuration with its tensors in any order.
func TestADigestLeavesOutThreadCountsAndTheOrderOfTensorsThatAreBoundByName(t *testing.T) {
	digests := func(backend, first, second, threads string) [2]string {
		const form = `{"backend":%q,"input":[{"name":%q},{"name":%q}],"output":[{"name":%[2]q},{"name":%[3]q}],` +
			`"parameters":{"intra_op_thread_count":{"string_value":%q}}}`
		message := textField(17, backend)
		for _, field := range []protowire.Number{5, 6} {
			message = slices.Concat(message, textField(field, string(textField(1, first))), textField(field, string(textField(1, second))))
		}
		entry := append(textField(mapKeyField, "intra_op_thread_count"), textField(mapValueField, string(textField(1, threads)))...)
		message = append(message, textField(14, string(entry))...)
		return [2]string{setupFromJSON(fmt.Appendf(nil, form, backend, first, second, threads)).Digest, setupFromProto(message).Digest}
	}
	for i, protocol := range []string{"REST", "gRPC"} {
		onnx, torch := digests("onnxruntime", "a", "b", "4")[i], digests("pytorch", "a", "b", "4")[i]
		if digests("onnxruntime", "b", "a", "16")[i] != onnx {
			t.Errorf("by %s, the order of ONNX's tensors or its threads count", protocol)
		}
		if digests("pytorch", "b", "a", "4")[i] == torch {
			t.Errorf("by %s, the order of PyTorch's tensors doesn't count", protocol)
		}
		other := digests("onnxruntime", "a", "c", "4")[i]
		o, p, x := wire.ParseConfigDigest(onnx), wire.ParseConfigDigest(torch), wire.ParseConfigDigest(other)
		if x.Runtime != o.Runtime || x.Settings == o.Settings || p.Runtime == o.Runtime || p.Settings != o.Settings {
			t.Errorf("by %s, the parts of %s, %s and %s don't follow the tensors and the backend", protocol, onnx, other, torch)
		}
	}
}

func TestADigestByGRPCIsTheSameForAnyOrderOfAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	config := func(values ...string) encoded {
		var parameters, step encoded
		for _, i := range random.Perm(len(values)) {
			entry := string(append(textField(mapKeyField, string(rune('a'+i))), textField(mapValueField, values[i])...))
			parameters, step = append(parameters, textField(14, entry)...), append(step, textField(3, entry)...)
		}
		return slices.Concat(parameters, textField(ensembleField, string(textField(stepField, string(step)))))
	}
	want := setupFromProto(config("1", "2", "3")).Digest
	for range 20 {
		if setupFromProto(config("1", "2", "3")).Digest != want || setupFromProto(config("2", "1", "3")).Digest == want {
			t.Fatal("the digest follows the order of the entries, and not their values")
		}
	}
}

// The JSON is in the form that Triton prints, with its defaults, and the message is how protobuf encodes the same file.
func TestOneFileHasOneDigestByBothProtocols(t *testing.T) {
	number := func(field protowire.Number, n uint64) encoded {
		return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.VarintType), n)
	}
	message := func(field protowire.Number, parts ...encoded) encoded {
		return textField(field, string(slices.Concat(parts...)))
	}
	byProtocol := func(scale string) (rest, grpc string) {
		const form = `{"name":"a","platform":"onnxruntime_onnx","backend":"onnxruntime","runtime":"","version_policy":{"latest":{"num_versions":1}},
			"max_batch_size":8,"input":[{"name":"x","data_type":"TYPE_FP32","format":"FORMAT_NONE","dims":[-1,300],"is_shape_tensor":false,"optional":true}],
			"output":[{"name":"y","data_type":"TYPE_FP16","dims":[1],"reshape":{"shape":[]},"label_filename":""}],"batch_input":[],
			"optimization":{"priority":"PRIORITY_DEFAULT","input_pinned_memory":{"enable":true},"gather_kernel_buffer_threshold":0,
				"execution_accelerators":{"gpu_execution_accelerator":[{"name":"tensorrt","parameters":{"precision_mode":"FP16"}}],"cpu_execution_accelerator":[]}},
			"default_model_filename":"model.onnx","cc_model_filenames":{},"parameters":{"blank":{"string_value":""},"scale":{"string_value":%q}}}`
		dims := protowire.AppendVarint(protowire.AppendVarint(nil, math.MaxUint64), 300)
		accelerator := message(1, textField(1, "tensorrt"), message(2, textField(1, "precision_mode"), textField(2, "FP16")))
		return setupFromJSON(fmt.Appendf(nil, form, scale)).Digest, setupFromProto(slices.Concat(
			textField(1, "a"), textField(2, "onnxruntime_onnx"), number(4, 8),
			message(5, textField(1, "x"), number(2, 11), message(4, dims), number(8, 1)),
			message(6, textField(1, "y"), number(2, 10), number(3, 1), message(5)),
			textField(8, "model.onnx"), message(12, message(4, accelerator), message(5, number(1, 1))),
			message(14, textField(1, "scale"), message(2, textField(1, scale))), message(14, textField(1, "blank"), message(2)),
			textField(17, "onnxruntime"),
		)).Digest
	}
	rest, grpc := byProtocol("1")
	changedREST, changedGRPC := byProtocol("100")
	if rest != grpc || changedREST != changedGRPC || rest == changedREST {
		t.Errorf("a file has the digests %s and %s, and after a change %s and %s", rest, grpc, changedREST, changedGRPC)
	}
}

func FuzzSetup(f *testing.F) {
	f.Add([]byte(`{"ensemble_scheduling":{"step":[{"model_name":"a"}]},"parameters":{"a":[]}}`))
	f.Add([]byte(textField(ensembleField, string(textField(stepField, "a")))))
	f.Fuzz(func(t *testing.T, body []byte) {
		if s := setupFromJSON(body); s.whole != nil && setupFromJSON(mustJSON(s.whole)).Digest != s.Digest {
			t.Errorf("%q has another digest once it has been sent back", body)
		}
		if (setupFromProto(body).Digest == "") != (len(body) == 0) {
			t.Errorf("%q has no digest", body)
		}
	})
}
