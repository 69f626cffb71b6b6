package manifest

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/base/wire"
)

// A file writes a size and settings under a model, but they belong to the versions that it names. A rollback or a rollout changes
// which versions a model has, and nothing of any version. So the merge sets them aside, and then compares each version only with itself.

const sizeKey = "memory_gb"

var settingKeys = []string{"per_query", "per_row", "repeat", "sample_file"}

// owner has a model as the last file, the cluster and the new file have it.
type owner struct {
	last       Fields
	live, file Model
}

// setOwnAside takes the sizes and settings out of each model that both clusters have, whose lists of models must be copies. It
// returns the last file's fields without them, and those models as they were.
func setOwnAside(last Fields, live, file *Cluster) (Fields, map[string]owner) {
	lastModels, inFile, owners := maps.Clone(inside(last, "models")), file.ModelsByName(), map[string]owner{}
	for i := range live.Models {
		is := &live.Models[i]
		asked, was := inFile[is.Name], inside(lastModels, is.Name)
		if asked == nil {
			continue
		}
		owners[is.Name] = owner{was, *is, *asked}
		is.dropOwn()
		asked.dropOwn()
		if was != nil {
			lastModels[is.Name] = withoutOwn(was)
		}
	}
	last = maps.Clone(last)
	last["models"] = lastModels
	return last, owners
}

func (m *Model) dropOwn() {
	versions := m.Versions
	m.MemoryGB, m.ModelSettings, m.Versions = 0, wire.ModelSettings{}, nil
	for _, v := range versions {
		v.MemoryGB, v.ModelSettings = 0, wire.ModelSettings{}
		if v != (Version{Name: v.Name}) {
			m.Versions = append(m.Versions, v)
		}
	}
}

// withoutOwn is dropOwn for the fields of a model, or of one of its versions.
func withoutOwn(fields Fields) Fields {
	rest := maps.Clone(fields)
	maps.DeleteFunc(rest, func(key string, _ any) bool { return key == sizeKey || slices.Contains(settingKeys, key) })
	if versions := inside(fields, "versions"); versions != nil {
		kept := Fields{}
		for name := range versions {
			if v := withoutOwn(inside(versions, name)); len(v) > 1 { // more than its name
				kept[name] = v
			}
		}
		rest["versions"] = kept
	}
	return rest
}

// entry returns the model's entry of a version. It has only the name if there is none.
func (m *Model) entry(name string) Version {
	if i := slices.IndexFunc(m.Versions, func(v Version) bool { return v.Name == name }); i >= 0 {
		return m.Versions[i]
	}
	return Version{Name: name}
}

// ownOf returns a version's size and settings, and whether the model names it.
func (m *Model) ownOf(name string) (_ Version, named bool) {
	v := m.entry(name)
	own := Version{MemoryGB: cmp.Or(v.MemoryGB, m.MemoryGB), ModelSettings: cmp.Or(v.ModelSettings, m.ModelSettings)}
	return own, m.Weights[name] > 0 || v != Version{Name: name}
}

// mergeOwn gives each version of a merged model its size and settings. One that the file names has the file's, and any other the cluster's.
// No command changes a version's settings, so a difference there is always the file's change. A command may have changed its size.
func (m *merger) mergeOwn(merged *Model, o owner) {
	merged.Versions = slices.Clone(merged.Versions)
	for _, name := range slices.Sorted(maps.Keys(merged.Weights)) {
		if !slices.ContainsFunc(merged.Versions, func(v Version) bool { return v.Name == name }) {
			merged.Versions = append(merged.Versions, Version{Name: name})
		}
	}
	for i := range merged.Versions {
		v := &merged.Versions[i]
		has, isLive := o.live.ownOf(v.Name)
		want, isAsked := o.file.ownOf(v.Name)
		startsOrEndsSharing := (has.MemoryGB == 0) != (want.MemoryGB == 0)
		switch {
		case !isLive: // the rows show how it differs from the version that it follows
			m.noteOwn(o, v.Name, has, want)
		case !isAsked && startsOrEndsSharing:
			want.ModelSettings = has.ModelSettings
			if o.file.Tensors() != (wire.ModelSettings{}) { // so the shared machines' URL may not hold for this model
				want.PerRow = wire.UnknownRows
			}
			m.noteOwn(o, v.Name, has, want)
		case !isAsked:
			want = has
		default:
			size := o.difference(v.Name, sizeKey, has, want)
			if size.Live != size.File && !startsOrEndsSharing && size.Last == size.File && !Covers(m.overwrite, size.Path...) {
				m.Kept, want.MemoryGB = append(m.Kept, size), has.MemoryGB
			}
			m.noteOwn(o, v.Name, has, want)
		}
		v.MemoryGB, v.ModelSettings = want.MemoryGB, want.ModelSettings
		if v.Name == merged.Weights.Heaviest() {
			merged.MemoryGB = v.MemoryGB
		}
	}
	merged.Versions = slices.DeleteFunc(merged.Versions, func(v Version) bool { return v == Version{Name: v.Name, MemoryGB: merged.MemoryGB} })
}

// noteOwn reports as changed each key in which a version is to differ.
func (m *merger) noteOwn(o owner, version string, has, want Version) {
	if has == want {
		return
	}
	for _, key := range append([]string{sizeKey}, settingKeys...) {
		d := o.difference(version, key, has, want)
		if d.Live != d.File && !slices.ContainsFunc(m.Changed, func(other Difference) bool { return other.Field == d.Field }) {
			m.Changed = append(m.Changed, d)
		}
	}
}

// difference describes one key of a version, at the place where the file has it.
func (o owner) difference(version, key string, has, want Version) Difference {
	givesKey := func(entry Fields) bool {
		if key == sizeKey {
			return entry[key] != nil
		}
		return slices.ContainsFunc(settingKeys, func(key string) bool { return entry[key] != nil })
	}
	fields := func(v Version) Fields { return fieldsOf(v).(Fields) }
	path, last := []string{"models", o.live.Name}, o.last
	if givesKey(fields(o.file.entry(version))) {
		path = append(path, "versions", version)
	}
	if entry := inside(last, "versions", version); givesKey(entry) {
		last = entry
	}
	return differenceAt(append(path, key), last[key], fields(has)[key], fields(want)[key])
}

// ShowTensors writes the settings that a version never changes, for a message.
func ShowTensors(s wire.ModelSettings) string {
	if s.Tensors() == (wire.ModelSettings{}) {
		return "no per_row, per_query or repeat of its own"
	}
	return show(fieldsOf(s.Tensors()))
}
