package manifest

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
)

// Difference is a field in which a cluster differs from a file. A value is empty where the field isn't there.
type Difference struct {
	Field string `json:"field"`
	Last  string `json:"last_applied"`
	Live  string `json:"cluster"`
	File  string `json:"file"`
	// Why is set if the field is refused.
	Why string `json:"why,omitempty"`
	// Path has the parts of Field, which may have dots of their own.
	Path []string `json:"-"`
}

// Report sorts the differences by what an apply does with them.
type Report struct {
	// Repeat says that the file is the one that was applied last, so there is nothing to save.
	Repeat bool `json:"repeat,omitempty"`
	// Changed fields get the file's value.
	Changed []Difference `json:"changed,omitempty"`
	// Kept fields were changed by other means, and the file says of them what it said before.
	Kept []Difference `json:"kept,omitempty"`
	// If any field is Refused, nothing is changed.
	Refused []Difference `json:"refused,omitempty"`
	// Pending has each start command that the settings have, and that some machines don't run.
	Pending []Difference `json:"pending,omitempty"`
	// RolledBack has each NAME/VERSION that the file asks for, and whose rollout has been rolled back.
	RolledBack []string `json:"rolled_back,omitempty"`
}

// Merge returns what a cluster becomes if it takes what a file changes from the last one. A field that overwrite names, or that is
// inside one that it names, takes the file's value whatever the last file said.
func Merge(last Fields, live, file *Cluster, overwrite []string) (*Cluster, Report) {
	return MergePriced(last, live, file, overwrite, live.Prices())
}

// MergePriced is Merge given all of the cluster's prices. Those include offers that live doesn't show, such as a former version's.
func MergePriced(last Fields, live, file *Cluster, overwrite []string, livePrices map[string]catalog.Money) (*Cluster, Report) {
	last, live, file = spellOut(last, *live, *file)
	m := merger{overwrite: overwrite}
	last, owners := setOwnAside(last, live, file)
	liveFields, fileFields := live.Fields(), file.Fields()
	if live.Catalog.Real {
		last, liveFields, fileFields = markedReal(last), markedReal(liveFields), markedReal(fileFields)
	}
	taken := m.merge(nil, last, liveFields, fileFields)
	prices := m.mergePrices(last, liveFields, fileFields, livePrices, file.Prices())
	take(reflect.ValueOf(live).Elem(), reflect.ValueOf(file).Elem(), taken)
	live.setPrices(prices)
	for i := range live.Models {
		if o, inBoth := owners[live.Models[i].Name]; inBoth {
			m.mergeOwn(&live.Models[i], o)
		}
	}
	return live, m.Report
}

type merger struct {
	Report
	overwrite []string
}

// selection is a part of a value: all of it, or the selections under some of its keys.
type selection struct {
	all   bool
	under map[string]*selection
}

// merge returns the part of a field that is to be taken from the file, or nil.
func (m *merger) merge(path []string, last, live, file any) *selection {
	liveFields, inLive := live.(Fields)
	fileFields, inFile := file.(Fields)
	if inLive && inFile {
		lastFields, _ := last.(Fields)
		return m.mergeEach(path, lastFields, liveFields, fileFields)
	}
	if equal(live, file) {
		return nil
	}
	return m.record(judge(last, live, file, Covers(m.overwrite, path...)), differenceAt(path, last, live, file))
}

func differenceAt(path []string, last, live, file any) Difference {
	return Difference{Field: strings.Join(path, "."), Path: path, Last: show(last), Live: show(live), File: show(file)}
}

// verdict is what an apply does where the cluster and the file differ.
type verdict int

const (
	change verdict = iota
	keep
	refuse
)

func judge(last, live, file any, overwritten bool) verdict {
	switch {
	case overwritten:
		return change
	case equal(last, file):
		return keep
	case !equal(last, live):
		return refuse
	}
	return change
}

// record puts a difference in the report, and returns what merge does.
func (m *merger) record(v verdict, d Difference) *selection {
	switch v {
	case keep:
		m.Kept = append(m.Kept, d)
	case refuse:
		d.Why = cmp.Or(d.Why, changedSince)
		m.Refused = append(m.Refused, d)
	case change:
		m.Changed = append(m.Changed, d)
		return &selection{all: true}
	}
	return nil
}

func (m *merger) mergeEach(path []string, last, live, file Fields) (taken *selection) {
	for _, key := range keysIn(live, file) {
		var part *selection
		if at := append(slices.Clip(path), key); isOfOffer(at) {
			part = m.mergeOffer(at, last, live, file)
		} else {
			part = m.merge(at, last[key], live[key], file[key])
		}
		if part == nil {
			continue
		}
		if taken == nil {
			taken = &selection{under: map[string]*selection{}}
		}
		taken.under[key] = part
	}
	return taken
}

// Covers reports whether a field is one of those named, or inside one.
func Covers(names []string, path ...string) bool {
	for i := range path {
		if slices.Contains(names, strings.Join(path[:i+1], ".")) {
			return true
		}
	}
	return false
}

// take copies a part of one value into another. It replaces the slices and pointers on the way, since others share them.
func take(to, from reflect.Value, part *selection) {
	switch {
	case part == nil:
	case part.all:
		to.Set(from)
	case to.Kind() == reflect.Pointer:
		own := reflect.New(to.Type().Elem())
		own.Elem().Set(to.Elem())
		take(own.Elem(), from.Elem(), part)
		to.Set(own)
	case to.Kind() == reflect.Slice:
		takeItems(to, from, part)
	default:
		for _, key := range keysOf(to.Type()) {
			inner := part.under[key.name]
			if key.name == "" {
				inner = part
			}
			take(to.Field(key.index), from.Field(key.index), inner)
		}
	}
}

// takeItems keeps the order of the items that stay, and puts new ones after them.
func takeItems(to, from reflect.Value, part *selection) {
	unplaced := map[string]reflect.Value{}
	for _, item := range from.Seq2() {
		unplaced[nameOf(item)] = item
	}
	merged := reflect.Zero(to.Type())
	for _, item := range to.Seq2() {
		name := nameOf(item)
		if source, stays := unplaced[name]; stays || part.under[name] == nil {
			merged = reflect.Append(merged, item)
			take(merged.Index(merged.Len()-1), source, part.under[name])
		}
		delete(unplaced, name)
	}
	for _, item := range from.Seq2() {
		if name := nameOf(item); unplaced[name].IsValid() && part.under[name] != nil {
			merged = reflect.Append(merged, item)
		}
	}
	to.Set(merged)
}

// spellOut gives a model what it inherits from its cluster, wherever it has its own in any of the three. `larkspur catalog` changes
// only the default model's, for example. The others then seem to have gained catalogs of their own, though nobody changed them.
func spellOut(last Fields, live, file Cluster) (Fields, *Cluster, *Cluster) {
	live.Models, file.Models = slices.Clone(live.Models), slices.Clone(file.Models)
	lastModels, inFile := maps.Clone(inside(last, "models")), file.ModelsByName()
	for i := range live.Models {
		is := &live.Models[i]
		asked, was := inFile[is.Name], maps.Clone(inside(lastModels, is.Name))
		if asked == nil {
			asked = new(Model)
		}
		for key, h := range heirlooms {
			if !h.isOwn(is) && !h.isOwn(asked) && was[key] == nil {
				continue
			}
			if !h.isOwn(is) {
				h.inherit(is, &live)
			}
			if !h.isOwn(asked) {
				h.inherit(asked, &file)
			}
			if was != nil && was[key] == nil {
				was[key], lastModels[is.Name] = last[key], was
			}
		}
	}
	last = maps.Collect(maps.All(last))
	last["models"] = lastModels
	return last, &live, &file
}

// heirlooms has the keys that a model takes from its cluster, unless it has its own.
var heirlooms = map[string]struct {
	isOwn   func(*Model) bool
	inherit func(*Model, *Cluster)
}{
	"classes":        {func(m *Model) bool { return m.Classes != nil }, func(m *Model, c *Cluster) { m.Classes = c.Classes }},
	"gap_cv":         {func(m *Model) bool { return m.GapCV != nil }, func(m *Model, c *Cluster) { m.GapCV = new(c.GapCV) }},
	"expected_delay": {func(m *Model) bool { return m.Delay != nil }, func(m *Model, c *Cluster) { m.Delay = new(c.Delay) }},
	"catalog":        {func(m *Model) bool { return m.Catalog != nil }, func(m *Model, c *Cluster) { m.Catalog = new(c.Catalog) }},
}

// ModelsByName indexes the models.
func (c *Cluster) ModelsByName() map[string]*Model {
	byName := make(map[string]*Model, len(c.Models))
	for i := range c.Models {
		byName[c.Models[i].Name] = &c.Models[i]
	}
	return byName
}

// GaveWeights reports whether a file's fields give a model those weights.
func GaveWeights(file Fields, model string, w Weights) bool {
	return equal(inside(file, "models", model)["version"], fieldsOf(w))
}
