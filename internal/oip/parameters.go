package oip

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	pb "larkspur/internal/oip/inference"
)

// parameters are the options of a request, or of one of its tensors. A reader takes out those that it honours, and
// refuses the rest: one that was ignored, such as "classification", would give an answer to another question.
type parameters map[string]json.RawMessage

// take removes a parameter, and stores its value, if it has one, in v.
func (p parameters) take(name string, v any) error {
	text, ok := p[name]
	if delete(p, name); ok && json.Unmarshal(text, v) != nil {
		return fmt.Errorf("the parameter %q can't be %.32s", name, text)
	}
	return nil
}

// refuseRest names a parameter that is left. One that is 0, false or empty asks for nothing, and some clients send those.
func (p parameters) refuseRest() error {
	if len(p) == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(p)) {
		if !slices.Contains([]string{"0", "false", `""`, "null"}, string(p[name])) {
			return unsupported(name)
		}
	}
	return nil
}

// refuseProto is refuseRest for the gRPC form.
func refuseProto(p map[string]*pb.InferParameter, honoured string) error {
	if len(p) == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(p)) {
		v := p[name]
		set := v.GetBoolParam() || v.GetStringParam() != "" || v.GetInt64Param() != 0 || v.GetUint64Param() != 0 || v.GetDoubleParam() != 0
		if set && (name != honoured || name == "") {
			return unsupported(name)
		}
	}
	return nil
}

func unsupported(name string) error { return fmt.Errorf("the parameter %.64q is not supported", name) }

func inTensor(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("tensor %.64q: %w", name, err)
}
