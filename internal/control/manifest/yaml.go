package manifest

import (
	"reflect"
	"slices"

	"go.yaml.in/yaml/v4"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// YAML returns the cluster as a settings file that names no other file.
func (c Cluster) YAML() (string, error) {
	switch hasDefault := slices.ContainsFunc(c.Tenants, func(t Tenant) bool { return t.Name == config.DefaultTenant }); {
	case !hasDefault:
		c.Tenants = append([]Tenant{{Name: config.DefaultTenant, Revoked: true}}, c.Tenants...)
	case len(c.Tenants) == 1:
		c.Tenants = nil
	}
	w := writer{written: map[string]*yaml.Node{}}
	text, err := yaml.Dump(w.node(encode(reflect.ValueOf(c))), yaml.WithIndent(2), yaml.WithLineWidth(-1))
	return string(text), err
}

// writer turns what encode returns into YAML's nodes.
type writer struct {
	written map[string]*yaml.Node // catalogs and classes, by their content
	anchors int
}

func (w *writer) node(encoded any) *yaml.Node {
	switch x := encoded.(type) {
	case object:
		return w.mapping(x)
	case table:
		return w.mapping(x)
	case items:
		var list []any
		for _, item := range x {
			list = append(list, item.value)
		}
		return w.node(joinZones(list))
	case []any:
		n := &yaml.Node{Kind: yaml.SequenceNode, Style: yaml.FlowStyle}
		for _, item := range x {
			if _, isObject := item.(object); isObject {
				n.Style = 0
			}
			n.Content = append(n.Content, w.node(item))
		}
		return n
	case string:
		return &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: x}
	}
	return &yaml.Node{Kind: yaml.ScalarNode, Value: show(encoded)}
}

func (w *writer) mapping(entries []entry) *yaml.Node {
	n := &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle}
	for _, e := range entries {
		if list, isList := e.value.(items); isList && len(list) == 0 {
			continue
		}
		value := w.value(e)
		if value.Kind != yaml.ScalarNode {
			n.Style = 0
		}
		n.Content = append(n.Content, w.node(e.key), value)
	}
	return n
}

// value writes a catalog or a list of classes once, and then refers to it. A thousand copies would be over a file's limit.
func (w *writer) value(e entry) *yaml.Node {
	n := w.node(e.value)
	if e.key != "catalog" && e.key != "classes" {
		return n
	}
	content := string(appendContent(nil, n))
	first := w.written[content]
	if first == nil {
		w.written[content] = n
		return n
	}
	if first.Anchor == "" {
		w.anchors++
		first.Anchor = e.key + show(float64(w.anchors))
	}
	return &yaml.Node{Kind: yaml.AliasNode, Value: first.Anchor, Alias: first}
}

func appendContent(b []byte, n *yaml.Node) []byte {
	b = append(b, n.Value...)
	for _, child := range n.Content {
		b = appendContent(append(b, 0), child)
	}
	return append(b, 1)
}

// joinZones writes neighbouring types that differ only in their zones as one, under the name of their family.
func joinZones(list []any) (joined []any) {
	for _, item := range list {
		o := item.(object)
		at := slices.IndexFunc(o, func(e entry) bool { return e.key == "zones" })
		if at < 0 {
			joined = append(joined, o)
			continue
		}
		zone := o[at].value.([]any)[0]
		o[0].value = (&catalog.Type{Name: o[0].value.(string), Zone: zone.(string)}).Family()
		if len(joined) > 0 {
			if previous := joined[len(joined)-1].(object); sameButFor(previous, o, at) {
				previous[at].value = append(previous[at].value.([]any), zone)
				continue
			}
		}
		joined = append(joined, o)
	}
	return joined
}

// sameButFor reports whether two objects differ only in the value of the entry at an index.
func sameButFor(a, b object, at int) bool {
	sameKey := len(a) == len(b) && a[at].key == b[at].key
	return sameKey && reflect.DeepEqual(a[:at], b[:at]) && reflect.DeepEqual(a[at+1:], b[at+1:])
}
