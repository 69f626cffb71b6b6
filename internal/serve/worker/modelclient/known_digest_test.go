package modelclient

import (
	"fmt"
	"testing"

	"larkspur/internal/base/wire"
	"larkspur/lab/known"
)

func TestKnownIssueAPythonEnvironmentFromABucketKeepsItsDigest(t *testing.T) {
	known.Issue(t, "Triton puts the folder of each download in a parameter, and the digest covers it")
	digest := func(folder string) string {
		const form = `{"backend":"python","parameters":{"EXECUTION_ENV_PATH":{"string_value":"/tmp/%s/env.tar.gz"}}}`
		return setupFromJSON(fmt.Appendf(nil, form, folder)).Digest
	}
	if first, second := digest("folderA1b2C3"), digest("folderD4e5F6"); first != second {
		t.Errorf("two loads of the same files have the digests %s and %s", first, second)
	}
}

func TestKnownIssueAnAOTInductorModelHasTheSettingsOfItsONNXExport(t *testing.T) {
	known.Issue(t, "model.pt2 isn't among the file names that follow from a backend")
	settings := func(backend, file string) string {
		const form = `{"backend":%q,"default_model_filename":%q,"input":[{"name":"x","dims":[2]}]}`
		return wire.ParseConfigDigest(setupFromJSON(fmt.Appendf(nil, form, backend, file)).Digest).Settings
	}
	if torch, onnx := settings("pytorch", "model.pt2"), settings("onnxruntime", "model.onnx"); torch != onnx {
		t.Errorf("only the runtimes differ, and the settings have the digests %s and %s", torch, onnx)
	}
}
