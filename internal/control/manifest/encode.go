package manifest

import (
	"cmp"
	"encoding"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// This file puts a Go value in a file's terms. The result is a float64, a string, a bool, a []any, or one of these.
type (
	// object is a set of keys, of which each is a field of its own.
	object []entry
	// table is a set of keys that is one field as a whole.
	table []entry
	// items is a list of objects that their names tell apart.
	items []entry
)

type entry struct {
	key      string
	value    any
	unmerged bool
}

// fileKeys has the keys that a catalog file spells otherwise than the saved JSON does. An empty one puts a struct's keys in its parent,
// and "-" marks what no file has.
var fileKeys = map[string]string{
	"Catalog.Bytes": "", "Bytes.Row": "row_bytes", "Bytes.Request": "request_bytes",
	"Catalog.DispatcherNetwork": "dispatcher_network_gbit_s", "Catalog.ZoneTraffic": "usd_per_gb_between_zones",
	"Type.Price": "usd_per_hour", "Type.Network": "network_gbit_s", "Type.Zone": "zones", "Class.MayDrop": "least_scored",
	"Type.Learned": "-", "Type.Calls": "-", "Stage.Share": "-",
}

// structKey is how a file has one field of a struct.
type structKey struct {
	index              int
	name               string
	optional, unmerged bool
}

var structKeys sync.Map // of []structKey, by type

func keysOf(t reflect.Type) (keys []structKey) {
	if known, ok := structKeys.Load(t); ok {
		return known.([]structKey)
	}
	for f := range t.Fields() {
		name, options, _ := strings.Cut(f.Tag.Get("json"), ",")
		id := t.Name() + "." + f.Name
		if other, differs := fileKeys[id]; differs {
			name = other
		}
		setByLeader := id == "Type.Whole"
		if f.IsExported() && name != "-" {
			keys = append(keys, structKey{f.Index[0], name, options != "", f.Tag.Get("merge") == "-" || setByLeader})
		}
	}
	structKeys.Store(t, keys)
	return keys
}

// hasItems reports whether a value is a list whose elements are merged one by one, by name.
func hasItems(v reflect.Value) bool {
	switch v.Interface().(type) {
	case []Model, []Pipeline, []Version, []Tenant, []Floor, []catalog.Type:
		return true
	}
	return false
}

func nameOf(item reflect.Value) string { return item.FieldByName("Name").String() }

func encode(v reflect.Value) any {
	switch x := reflect.Indirect(v).Interface().(type) {
	case catalog.Money:
		return x.USD()
	case time.Duration:
		return x.String()
	case catalog.Point:
		return []any{float64(x.Products), float64(x.Time) / float64(time.Millisecond)}
	case catalog.Size:
		return []any{float64(x.Products), x.Weight}
	case Demand:
		return x.encode()
	case Weights:
		return x.encode()
	case encoding.TextMarshaler:
		text, _ := x.MarshalText() // a protocol can't fail, nor can a floor's time
		return string(text)
	}
	return encodeKind(reflect.Indirect(v))
}

func encodeKind(v reflect.Value) any {
	switch {
	case v.Kind() == reflect.Struct:
		return encodeStruct(v)
	case v.Kind() == reflect.Map:
		var t table
		for key, value := range v.Seq2() {
			t = append(t, entry{key: key.String(), value: encode(value)})
		}
		slices.SortFunc(t, func(a, b entry) int { return cmp.Compare(a.key, b.key) })
		return t
	case hasItems(v):
		var named items
		for _, item := range v.Seq2() {
			named = append(named, entry{key: nameOf(item), value: encode(item)})
		}
		return named
	case v.Kind() == reflect.Slice:
		list := make([]any, v.Len())
		for i := range list {
			list[i] = encode(v.Index(i))
		}
		return list
	case v.Kind() == reflect.Bool:
		return v.Bool()
	case v.Kind() == reflect.String:
		return v.String()
	}
	return v.Convert(reflect.TypeFor[float64]()).Float()
}

func encodeStruct(v reflect.Value) (o object) {
	for _, key := range keysOf(v.Type()) {
		field := v.Field(key.index)
		add := func(value any) { o = append(o, entry{key.name, value, key.unmerged}) }
		switch {
		case key.name == "usd_per_gb_between_zones": // whose default isn't 0, and which needs zones
			if c := v.Interface().(catalog.Catalog); len(c.Zones()) > 0 {
				add(encode(field))
			}
		case key.optional && field.IsZero():
		case key.name == "":
			o = append(o, encodeStruct(field)...)
		case key.name == "zones":
			add([]any{field.String()})
		case key.name == "per_row" && (field.String() == wire.NoRows || field.String() == wire.UnknownRows):
			add([]any{})
		case key.name == "least_scored":
			add(1 - field.Float())
		default:
			add(encode(field))
			if demand, ok := reflect.Indirect(field).Interface().(Demand); ok && demand.Auto {
				o = append(o, entry{"first_demand_qps", max(1, demand.QPS), true})
			}
		}
	}
	return o
}

func (d Demand) encode() any {
	switch {
	case d.Auto:
		return "auto"
	case d.QPS == 0 && !d.None:
		return "max"
	}
	return d.QPS
}

func (w Weights) encode() any {
	if len(w) == 1 {
		return w.Heaviest()
	}
	shares := map[string]float64{}
	for version, weight := range w {
		shares[version] = float64(weight) / config.WholeWeight
	}
	return encode(reflect.ValueOf(shares))
}
