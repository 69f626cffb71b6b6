package modelclient

import (
	"maps"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
)

func TestContentTypesAreReadAlikeByBothProtocols(t *testing.T) {
	parameter := func(field protowire.Number, key, value string) []byte {
		entry := append(textField(mapKeyField, key), textField(mapValueField, string(textField(stringParameterField, value)))...)
		return textField(field, string(entry))
	}
	said := &pb.ModelMetadataResponse{Inputs: []*pb.ModelMetadataResponse_TensorMetadata{{Name: "x"}, {Name: "plain"}}}
	said.ProtoReflect().SetUnknown(append(parameter(modelParametersField, "content_type", "pd"), parameter(modelParametersField, "host", "a")...))
	said.Inputs[0].ProtoReflect().SetUnknown(parameter(tensorParametersField, "content_type", "str"))

	var byREST, byGRPC oip.Metadata
	readContentTypesFromProto(&byGRPC, said)
	readContentTypesFromJSON(&byREST, []byte(`{"parameters": {"content_type": "pd", "host": "b"}, "outputs": null,
		"inputs": [{"name": "x", "parameters": {"content_type": "str"}}, {"name": "plain", "parameters": {"content_type": null}}]}`))
	if want := map[string]string{"": "pd", "input x": "str"}; !maps.Equal(byREST.ContentTypes, want) || !maps.Equal(byGRPC.ContentTypes, want) {
		t.Errorf("by REST they are %q, and by gRPC %q", byREST.ContentTypes, byGRPC.ContentTypes)
	}
}
