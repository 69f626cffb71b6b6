package oip

import (
	"encoding/json"
	"errors"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"larkspur/internal/base/wire"
	pb "larkspur/internal/serve/oip/inference"
)

// Config is a model's configuration as its server stated it, after one byte that names the encoding. So a caller that uses the
// worker's protocol gets every field, and any other gets those in inference.proto. It is empty if the server stated none.
type Config string

const inJSON, inProtobuf = "j", "p"

var errNoConfig = errors.New("the model's server states no configuration")

// ConfigFromJSON keeps the body of a REST answer.
func ConfigFromJSON(body []byte) Config { return newConfig(inJSON, body) }

// ConfigFromProto keeps a gRPC answer, with its unknown fields.
func ConfigFromProto(m *pb.ModelConfig) Config {
	b, _ := proto.Marshal(m) // it has just been decoded
	return newConfig(inProtobuf, b)
}

func newConfig(encoding string, b []byte) Config {
	if len(b) == 0 || len(b) >= wire.MaxConfigBytes {
		return ""
	}
	return Config(encoding + string(b))
}

// Proto returns the configuration for a gRPC caller, which knows the model by some name.
func (c Config) Proto(name string) (m *pb.ModelConfig, err error) {
	m = new(pb.ModelConfig)
	switch {
	case c == "":
		err = errNoConfig
	case c[:1] == inJSON:
		err = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal([]byte(c[1:]), m)
	default:
		err = proto.Unmarshal([]byte(c[1:]), m)
	}
	m.Name = name
	return m, err
}

// JSON is Proto for a REST caller. The result is for json.Marshal.
func (c Config) JSON(name string) (any, error) {
	if c == "" || c[:1] != inJSON {
		m, err := c.Proto(name)
		return PlainJSON(m), err
	}
	var fields map[string]json.RawMessage
	if json.Unmarshal([]byte(c[1:]), &fields) != nil || fields == nil {
		return nil, errNoConfig
	}
	fields["name"] = AppendString(nil, name)
	return fields, nil
}

// PlainJSON returns a message for json.Marshal, in the form that Triton's REST clients expect. Unlike protojson it leaves
// 64-bit numbers unquoted. Enums go by name, and only the messages that are unset are left out.
func PlainJSON(message proto.Message) map[string]any {
	m, object := message.ProtoReflect(), map[string]any{}
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		if f := fields.Get(i); !f.HasPresence() || m.Has(f) {
			object[string(f.Name())] = plainField(f, m.Get(f))
		}
	}
	return object
}

func plainField(f protoreflect.FieldDescriptor, v protoreflect.Value) any {
	switch {
	case f.IsList():
		list := make([]any, v.List().Len())
		for i := range list {
			list[i] = plainValue(f, v.List().Get(i))
		}
		return list
	case f.IsMap():
		object := map[string]any{}
		for key, value := range v.Map().Range {
			object[key.String()] = plainValue(f.MapValue(), value)
		}
		return object
	}
	return plainValue(f, v)
}

func plainValue(f protoreflect.FieldDescriptor, v protoreflect.Value) any {
	if f.Message() != nil {
		return PlainJSON(v.Message().Interface())
	}
	if enum := f.Enum(); enum != nil && enum.Values().ByNumber(v.Enum()) != nil {
		return enum.Values().ByNumber(v.Enum()).Name()
	}
	return v.Interface()
}
