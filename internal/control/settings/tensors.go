package settings

import (
	"slices"
	"strings"

	"larkspur/internal/base/input"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// maxSettingBytes bounds each of a model's settings, since every order to a machine repeats them.
const maxSettingBytes = 4096

// modelSettingKeys are the keys of a model, or of one of its versions, that readModelSettings reads.
var modelSettingKeys = []string{"per_row", "per_query", "repeat", "sample_file"}

// readModelSettings reads what workers would otherwise take from the model's URL. shared says that the model shares its machines.
func readModelSettings(v input.Value, shared bool) (s wire.ModelSettings) {
	perRow, perQuery, repeat := readTensorNames(v.Get("per_row"), 0), readTensorNames(v.Get("per_query"), 1), readTensorNames(v.Get("repeat"), 1)
	s.PerRow, s.PerQuery, s.Repeat = strings.Join(perRow, ","), strings.Join(perQuery, ","), strings.Join(repeat, ",")
	if v.Get("per_row").Given() && len(perRow) == 0 && len(perQuery) == 0 { // per_query would say as much
		s.PerRow = wire.NoRows
	}
	if file := v.Get("sample_file"); file.Given() {
		s.SampleFile = file.Text()
	}
	for _, name := range slices.Concat(perQuery, repeat) {
		switch {
		case name == tensor.Every:
			v.Failf("only per_row may have %s: name each tensor in per_query and repeat", tensor.Every)
		case slices.Contains(perQuery, name) && (slices.Contains(perRow, name) || slices.Contains(repeat, name)):
			v.Failf("per_query names %q, so per_row and repeat mustn't", name)
		}
	}
	switch {
	case max(len(s.PerRow), len(s.PerQuery), len(s.Repeat), len(s.SampleFile)) > maxSettingBytes:
		v.Failf("each of %s may take %d bytes", strings.Join(modelSettingKeys, ", "), maxSettingBytes)
	case len(repeat) > 0 && len(perRow) == 0:
		v.Failf("repeat needs per_row beside it")
	case s != wire.ModelSettings{} && !shared:
		v.Failf("%s are for models that share machines, and so have memory_gb. A model with machines of its own has them in its URL",
			strings.Join(modelSettingKeys, ", "))
	}
	return s
}

// readTensorNames reads a list of names, or one text with commas between them. Their order means nothing, so it sorts them.
func readTensorNames(v input.Value, fewest int) (names []string) {
	if !v.Given() {
		return nil
	}
	items := []input.Value{v}
	if v.IsList() {
		items = v.List(fewest, tensor.MaxTensors, "names of tensors")
	}
	for _, item := range items {
		for name := range strings.SplitSeq(item.Text(), ",") {
			names = append(names, strings.TrimSpace(name))
		}
	}
	if slices.Contains(names, "") {
		v.Failf("has an empty name")
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
