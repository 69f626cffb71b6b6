package modelclient

import (
	"fmt"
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
		message := textField(backendField, backend)
		for _, field := range []protowire.Number{5, 6} {
			message = slices.Concat(message, textField(field, string(textField(1, first))), textField(field, string(textField(1, second))))
		}
		entry := append(textField(mapKeyField, "intra_op_thread_count"), textField(mapValueField, threads)...)
		message = append(message, textField(parametersField, string(entry))...)
		return [2]string{setupFromJSON(fmt.Appendf(nil, form, backend, first, second, threads)).Digest, setupFromProto(message).Digest}
	}
	for i, protocol := range []string{REST, GRPC} {
		onnx, torch := digests("onnxruntime", "a", "b", "4")[i], digests("pytorch", "a", "b", "4")[i]
		if digests("onnxruntime", "b", "a", "16")[i] != onnx {
			t.Errorf("by %s, the order of ONNX's tensors or its threads count", protocol)
		}
		if digests("pytorch", "b", "a", "4")[i] == torch {
			t.Errorf("by %s, the order of PyTorch's tensors doesn't count", protocol)
		}
		if other := digests("onnxruntime", "a", "c", "4")[i]; wire.RuntimeOf(other) != wire.RuntimeOf(onnx) || wire.RuntimeOf(torch) == wire.RuntimeOf(onnx) {
			t.Errorf("by %s, the first parts of %s, %s and %s don't follow the backend", protocol, onnx, other, torch)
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
