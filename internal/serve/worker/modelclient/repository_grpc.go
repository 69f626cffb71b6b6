package modelclient

import (
	"context"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "larkspur/internal/serve/oip/inference"
)

// These are the numbers of the fields in Triton's messages.
const (
	// These are of RepositoryModelLoadRequest and RepositoryModelUnloadRequest. KServe's messages of those names have only the model.
	controlModelField, controlParametersField = 2, 3
	kservesModelField                         = 1

	mapKeyField, mapValueField = 1, 2
	boolParameterField         = 1 // of ModelRepositoryParameter
	indexModelsField           = 1 // of RepositoryIndexResponse

	entryNameField, entryVersionField, entryStateField = 1, 2, 3

	configNameField, configVersionField = 1, 2  // of ModelConfigRequest
	configField                         = 1     // of ModelConfigResponse
	versionPolicyField, ensembleField   = 3, 15 // of ModelConfig
	stepField                           = 1     // of ModelEnsembling
	stepModelField, stepVersionField    = 1, 2  // of its Step
	policyAllField                      = 2     // of ModelVersionPolicy
)

func (ch *channel) index(ctx context.Context) (index []indexEntry, err error) {
	answer, err := ch.invoke(ctx, "RepositoryIndex", nil)
	for _, entry := range answer.all(indexModelsField) {
		index = append(index, indexEntry{string(entry.get(entryNameField)), string(entry.get(entryVersionField)), string(entry.get(entryStateField))})
	}
	return index, err
}

func (ch *channel) setup(ctx context.Context, model, version string) (Setup, error) {
	answer, err := ch.invoke(ctx, "ModelConfig", append(textField(configNameField, model), textField(configVersionField, version)...))
	return ch.setups.of(model+"/"+version, answer.get(configField), func(b []byte) Setup { return setupFromProto(b) }), err
}

func (ch *channel) versions(ctx context.Context, model string) ([]string, error) {
	answer, err := ch.service.ModelMetadata(ctx, &pb.ModelMetadataRequest{Name: model})
	return answer.GetVersions(), err
}

func (ch *channel) load(ctx context.Context) error {
	return ch.control(ctx, "RepositoryModelLoad", ch.model, nil)
}

func (ch *channel) unload(ctx context.Context, model string, steps bool) error {
	var parameters encoded
	if steps {
		yes := protowire.AppendVarint(protowire.AppendTag(nil, boolParameterField, protowire.VarintType), 1)
		parameters = textField(controlParametersField, string(append(textField(mapKeyField, unloadSteps), textField(mapValueField, string(yes))...)))
	}
	return ch.control(ctx, "RepositoryModelUnload", model, parameters)
}

// control makes a load or an unload. Triton and MLServer would take KServe's field for the name of a repository.
func (ch *channel) control(ctx context.Context, method, model string, parameters encoded) error {
	server, err := ch.greet(ctx)
	if err != nil && !isUnknownCall(err) {
		return err
	}
	request := append(textField(controlModelField, model), parameters...)
	if slices.Contains(server.Extensions, kservesExtension) {
		request = textField(kservesModelField, model)
	}
	_, err = ch.invoke(ctx, method, request)
	return err
}

// pin can't be done by gRPC, which gives a configuration as a message and takes one only as JSON. A field that this program
// didn't know would be lost on the way, and might change the model's scores.
func (*channel) pin(context.Context, Setup, []string) error { return errCannotPin }

// invoke makes a call with encoded messages. An empty message keeps whatever fields it is given.
func (ch *channel) invoke(ctx context.Context, method string, request encoded) (encoded, error) {
	var in, out emptypb.Empty
	in.ProtoReflect().SetUnknown([]byte(request))
	err := ch.conn.Invoke(ctx, "/inference.GRPCInferenceService/"+method, &in, &out)
	return encoded(out.ProtoReflect().GetUnknown()), err
}

// encoded is a protobuf message in its wire form.
type encoded []byte

func textField(number protowire.Number, text string) encoded {
	return protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), text)
}

// all returns the values of a field, as far as the message is well formed.
func (m encoded) all(field protowire.Number) (values []encoded) {
	for len(m) > 0 {
		number, kind, size := protowire.ConsumeField(m)
		if size < 0 {
			break
		}
		if number == field && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(m)
			value, _ := protowire.ConsumeBytes(m[tagSize:])
			values = append(values, value)
		}
		m = m[size:]
	}
	return values
}

// get returns the last value of a field, or nil.
func (m encoded) get(field protowire.Number) encoded {
	if values := m.all(field); len(values) > 0 {
		return values[len(values)-1]
	}
	return nil
}

// number returns the first value of an integer field, or 0.
func (m encoded) number(field protowire.Number) int64 {
	for len(m) > 0 {
		number, kind, size := protowire.ConsumeField(m)
		if size < 0 {
			break
		}
		if number == field && kind == protowire.VarintType {
			value, _ := protowire.ConsumeVarint(m[protowire.SizeTag(field):])
			return int64(value)
		}
		m = m[size:]
	}
	return 0
}

// without returns a copy of the message that lacks a field, as far as the message is well formed.
func (m encoded) without(field protowire.Number) (rest encoded) {
	for len(m) > 0 {
		number, _, size := protowire.ConsumeField(m)
		if size < 0 {
			break
		}
		if number != field {
			rest = append(rest, m[:size]...)
		}
		m = m[size:]
	}
	return rest
}
