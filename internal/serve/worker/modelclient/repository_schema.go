package modelclient

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	pb "larkspur/internal/serve/oip/inference"
)

// By gRPC Triton gives a configuration as a protobuf message, and by REST as JSON. This file turns the first into the second, so that
// one file has one digest by both protocols. A field that the schema lacks is kept as bytes under its number. It then still counts,
// but a file that sets it has another digest by each protocol.

// schema describes a message's fields, by their numbers.
type schema map[protowire.Number]field

type field struct {
	name     string
	kind     kind
	repeated bool
	message  schema           // of a nested message, or of a map's entry
	enum     map[int32]string // the names of a number's values, if it has any
}

type kind int

const (
	text kind = iota
	boolean
	integer
	nested
	table // a map with text for keys
)

func nest(name string, s schema) field { return field{name: name, kind: nested, message: s} }

func list(f field) field {
	f.repeated = true
	return f
}

func mapOf(name string, value field) field {
	value.name = "value"
	return field{name: name, kind: table, message: schema{mapKeyField: {name: "key"}, mapValueField: value}}
}

var (
	dataType = field{name: "data_type", kind: integer, enum: pb.DataType_name}
	dims     = list(field{name: "dims", kind: integer})
	reshape  = nest("reshape", schema{1: list(field{name: "shape", kind: integer})})
	enabled  = schema{1: {name: "enable", kind: boolean}}
	plugin   = schema{1: {name: "name"}, 2: mapOf("parameters", field{})} // an accelerator or a repository agent

	graphBatch  = field{name: "batch_size", kind: integer}
	graphInputs = mapOf("input", nest("", schema{1: list(field{name: "dim", kind: integer})}))

	optimizationSchema = schema{
		1: nest("graph", schema{1: {name: "level", kind: integer}}),
		2: {name: "priority", kind: integer, enum: map[int32]string{1: "PRIORITY_MAX", 2: "PRIORITY_MIN"}},
		3: nest("cuda", schema{
			1: {name: "graphs", kind: boolean}, 2: {name: "busy_wait_events", kind: boolean}, 4: {name: "output_copy_stream", kind: boolean},
			3: list(nest("graph_spec", schema{1: graphBatch, 2: graphInputs, 3: nest("graph_lower_bound", schema{1: graphBatch, 2: graphInputs})})),
		}),
		4: nest("execution_accelerators", schema{1: list(nest("gpu_execution_accelerator", plugin)), 2: list(nest("cpu_execution_accelerator", plugin))}),
		5: nest("input_pinned_memory", enabled),
		6: nest("output_pinned_memory", enabled),
		7: {name: "gather_kernel_buffer_threshold", kind: integer},
		8: {name: "eager_batching", kind: boolean},
	}

	// configSchema is Triton's ModelConfig, less the schedulingFields, ragged batches and sequences.
	configSchema = schema{
		2: {name: "platform"}, 8: {name: "default_model_filename"}, 17: {name: "backend"}, 25: {name: "runtime"},
		5: list(nest("input", schema{
			1: {name: "name"}, 2: dataType, 3: {name: "format", kind: integer, enum: pb.ModelInput_Format_name}, 4: dims, 5: reshape,
			6: {name: "is_shape_tensor", kind: boolean}, 7: {name: "allow_ragged_batch", kind: boolean}, 8: {name: "optional", kind: boolean},
		})),
		6: list(nest("output", schema{
			1: {name: "name"}, 2: dataType, 3: dims, 4: {name: "label_filename"}, 5: reshape, 6: {name: "is_shape_tensor", kind: boolean},
		})),
		9:  mapOf("cc_model_filenames", field{}),
		12: nest("optimization", optimizationSchema),
		14: mapOf("parameters", nest("", schema{1: {name: "string_value"}})),
		15: nest("ensemble_scheduling", schema{stepField: list(nest("step", schema{
			stepModelField: {name: "model_name"}, stepVersionField: {name: "model_version", kind: integer},
			3: mapOf("input_map", field{}), 4: mapOf("output_map", field{}), 5: {name: "model_namespace"},
		}))}),
		18: nest("model_operations", schema{1: list(field{name: "op_library_filename"})}),
		19: nest("model_transaction_policy", schema{1: {name: "decoupled", kind: boolean}}),
		23: nest("model_repository_agents", schema{1: list(nest("agents", plugin))}),
	}
)

// decode returns a message as encoding/json would decode its JSON, as far as it is well formed.
func (s schema) decode(m encoded) object {
	fields := object{}
	for len(m) > 0 {
		number, wireType, size := protowire.ConsumeField(m)
		if size < 0 {
			break
		}
		_, _, tagSize := protowire.ConsumeTag(m)
		raw := m[tagSize:size]
		m = m[size:]
		f, known := s[number]
		values := f.decode(wireType, raw)
		if !known || values == nil {
			f, values = field{name: fmt.Sprint("#", number), repeated: true}, []any{hex.EncodeToString(raw)}
		}
		f.store(fields, values)
	}
	return fields
}

// decode returns the values in one occurrence of a field, or nil if that isn't of the field's kind.
func (f field) decode(wireType protowire.Type, raw []byte) (values []any) {
	isNumeric := f.kind == boolean || f.kind == integer
	if wireType == protowire.BytesType {
		raw, _ = protowire.ConsumeBytes(raw)
	} else if wireType != protowire.VarintType || !isNumeric {
		return nil
	}
	switch {
	case f.kind == text:
		return []any{string(raw)}
	case !isNumeric:
		return []any{f.message.decode(raw)}
	}
	for len(raw) > 0 { // a list of numbers may be packed
		n, size := protowire.ConsumeVarint(raw)
		if size < 0 {
			return nil
		}
		values, raw = append(values, f.number(n)), raw[size:]
	}
	return values
}

func (f field) number(n uint64) any {
	if f.kind == boolean {
		return n != 0
	}
	if name := f.enum[int32(n)]; name != "" {
		return name
	}
	return json.Number(strconv.FormatInt(int64(n), 10))
}

func (f field) store(fields object, values []any) {
	switch {
	case f.kind == table:
		if fields[f.name] == nil {
			fields[f.name] = object{}
		}
		entries, _ := fields[f.name].(object)
		entry, _ := values[0].(object)
		key, _ := entry["key"].(string)
		entries[key] = entry["value"]
	case f.repeated:
		earlier, _ := fields[f.name].([]any)
		fields[f.name] = append(earlier, values...)
	default:
		fields[f.name] = values[len(values)-1]
	}
}
