package modelclient

import (
	"fmt"
	"testing"

	"larkspur/internal/base/wire"
)

func TestAPythonEnvironmentFromABucketKeepsItsDigest(t *testing.T) {
	digest := func(path string) string {
		return setupFromJSON(fmt.Appendf(nil, `{"backend":"python","parameters":{"EXECUTION_ENV_PATH":{"string_value":%q}}}`, path)).Digest
	}
	first := digest("/tmp/folderA1b2C3/env.tar.gz")
	if second := digest("/tmp/folderD4e5F6/env.tar.gz"); first != second {
		t.Errorf("two loads of the same files have the digests %s and %s", first, second)
	}
	if digest("/tmp/folderA1b2C3/other.tar.gz") == first || digest("/envs/a/env.tar.gz") == digest("/envs/b/env.tar.gz") {
		t.Error("another environment has the same digest")
	}
}

func TestAnAOTInductorModelHasTheDetailsOfItsONNXExport(t *testing.T) {
	details := func(backend, file string) string {
		const form = `{"backend":%q,"default_model_filename":%q,"input":[{"name":"x","dims":[2]}]}`
		return wire.ParseConfigDigest(setupFromJSON(fmt.Appendf(nil, form, backend, file)).Digest).Details
	}
	if torch, onnx := details("pytorch", "model.pt2"), details("onnxruntime", "model.onnx"); torch != onnx || details("pytorch", "other.pt2") == onnx {
		t.Errorf("only the runtimes differ, and the details are %s and %s", torch, onnx)
	}
}

func TestAMessageThatIsSetAndEmptyChangesTheDigest(t *testing.T) {
	const before = `{"backend":"python","input":[{"name":"x","dims":[1]}]}`
	for _, after := range []string{
		`{"backend":"python","input":[{"name":"x","dims":[1],"reshape":{"shape":[]}}]}`,
		`{"backend":"python","input":[{"name":"x","dims":[1]}],"sequence_batching":{"max_sequence_idle_microseconds":0}}`,
		`{"backend":"python","input":[{"name":"x","dims":[1]}],"a_message_of_a_later_release":{}}`,
	} {
		if wire.Digests(setupFromJSON([]byte(before)).Digest).Vouches(setupFromJSON([]byte(after)).Digest) {
			t.Errorf("%s passes for %s", after, before)
		}
	}
}

func TestBothProtocolsShowDynamicBatching(t *testing.T) {
	backend := textField(17, "python")
	got := setupFromJSON([]byte(`{"backend":"python"}`)).Batching + setupFromJSON([]byte(`{"backend":"python","dynamic_batching":{}}`)).Batching +
		setupFromProto(backend).Batching + setupFromProto(append(backend, textField(11, "")...)).Batching
	if got != "0101" {
		t.Errorf("without it and with it, by REST and by gRPC: %s", got)
	}
}

// The digests are those that the code of 21d73ed4 gives.
func TestTheLastReleasesDigestsVouchForUnchangedFiles(t *testing.T) {
	for saved, file := range map[wire.Digests]string{
		"79d2334595b76540-9ea5e0b7": `{"backend":"pytorch","default_model_filename":"model.pt2","input":[{"name":"y","dims":[1],"reshape":{"shape":[]}},{"name":"x"}],"output":[]}`,
		"d07798663ce30268-500bb631": `{"backend":"onnxruntime","default_model_filename":"model.onnx","dynamic_batching":{},"optimization":{"graph":{"level":0}},"cc_model_filenames":{},"input":[{"name":"x","reshape":{"shape":[]}},{"name":"w"}]}`,
		"f6358a0ac140e3f5-045408cb": `{"backend":"python","sequence_batching":{},"parameters":{"EXECUTION_ENV_PATH":{"string_value":"$$TRITON_MODEL_DIRECTORY/env.tar.gz"},"blank":{"string_value":""}}}`,
	} {
		if digest := setupFromJSON([]byte(file)).Digest; !saved.Vouches(digest) {
			t.Errorf("%s doesn't vouch for %s, of %s", saved, digest, file)
		}
	}
}
