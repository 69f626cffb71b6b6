package modelclient

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"
)

// These are the numbers of the fields in Triton's messages. Each holds text or another message.
const (
	controlModelField = 2 // of RepositoryModelLoadRequest and RepositoryModelUnloadRequest
	indexModelsField  = 1 // of RepositoryIndexResponse

	entryNameField, entryVersionField, entryStateField = 1, 2, 3

	configNameField    = 1 // of ModelConfigRequest
	configField        = 1 // of ModelConfigResponse
	versionPolicyField = 3 // of ModelConfig
	policyAllField     = 2 // of ModelVersionPolicy
)

func (ch *channel) index(ctx context.Context) (index []indexEntry, err error) {
	answer, err := ch.invoke(ctx, "RepositoryIndex", nil)
	for _, entry := range answer.all(indexModelsField) {
		index = append(index, indexEntry{string(entry.get(entryNameField)), string(entry.get(entryVersionField)), string(entry.get(entryStateField))})
	}
	return index, err
}

func (ch *channel) load(ctx context.Context) error {
	_, err := ch.invoke(ctx, "RepositoryModelLoad", textField(controlModelField, ch.model))
	return err
}

func (ch *channel) unload(ctx context.Context) error {
	_, err := ch.invoke(ctx, "RepositoryModelUnload", textField(controlModelField, ch.model))
	return err
}

// pin can't be done by gRPC, which gives a configuration as a message and takes one only as JSON. A field that this program
// didn't know would be lost on the way, and might change the model's scores.
func (*channel) pin(context.Context, []string) error { return errCannotPin }

func (ch *channel) keepsAllVersions(ctx context.Context) (bool, error) {
	answer, err := ch.invoke(ctx, "ModelConfig", textField(configNameField, ch.model))
	return policyIsAll(answer), err
}

func policyIsAll(configResponse encoded) bool {
	policy := configResponse.get(configField).get(versionPolicyField)
	return len(policy.all(policyAllField)) > 0
}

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
