package modelclient

import (
	"encoding/json"

	"google.golang.org/protobuf/encoding/protowire"

	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
)

// MLServer's metadata shows one kind of setting: the content_type by which it decodes the whole request, or one tensor. This file
// reads those into an oip.Metadata. It leaves out any other parameter, since a server may put its host or its time of loading there.

const contentTypeKey = "content_type"

// These are the numbers of the fields that MLServer adds to the protocol's metadata, and of the text in an InferParameter.
const (
	modelParametersField  protowire.Number = 6
	tensorParametersField protowire.Number = 4
	stringParameterField  protowire.Number = 3
)

// noteContentType records that of the model, if owner is empty, or of a tensor such as "input x".
func noteContentType(m *oip.Metadata, owner, contentType string) {
	if contentType == "" {
		return
	}
	if m.ContentTypes == nil {
		m.ContentTypes = map[string]string{}
	}
	m.ContentTypes[owner] = contentType
}

func readContentTypesFromJSON(m *oip.Metadata, body []byte) {
	type owner struct {
		Name       string
		Parameters struct {
			ContentType string `json:"content_type"`
		}
	}
	var said struct {
		owner
		Inputs, Outputs []owner
	}
	_ = json.Unmarshal(body, &said) // a field of another shape says nothing
	noteContentType(m, "", said.Parameters.ContentType)
	for side, tensors := range map[string][]owner{"input ": said.Inputs, "output ": said.Outputs} {
		for _, t := range tensors {
			noteContentType(m, side+t.Name, t.Parameters.ContentType)
		}
	}
}

func readContentTypesFromProto(m *oip.Metadata, said *pb.ModelMetadataResponse) {
	read := func(owner string, unknown []byte, field protowire.Number) {
		for _, entry := range encoded(unknown).all(field) {
			if string(entry.get(mapKeyField)) == contentTypeKey {
				noteContentType(m, owner, string(entry.get(mapValueField).get(stringParameterField)))
			}
		}
	}
	read("", said.ProtoReflect().GetUnknown(), modelParametersField)
	for side, tensors := range map[string][]*pb.ModelMetadataResponse_TensorMetadata{"input ": said.GetInputs(), "output ": said.GetOutputs()} {
		for _, t := range tensors {
			read(side+t.GetName(), t.ProtoReflect().GetUnknown(), tensorParametersField)
		}
	}
}
