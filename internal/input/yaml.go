package input

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
)

type kind int

const (
	absent kind = iota
	scalar
	list
	mapping
)

// tree is a YAML node with its aliases and merges resolved.
type tree struct {
	kind  kind
	line  int
	text  string
	items []*tree // a list's items, or a mapping's values
	keys  []*tree // a mapping's keys, beside items
}

// ReadYAML parses the file, which holds one document, and calls read on its root.
// It returns the first failure that read met.
func ReadYAML(f File, read func(root Value)) error {
	text, err := f.Text()
	if err != nil {
		return err
	}
	tokens := lexer.Tokenize(text)
	if line := tooDeep(tokens); line > 0 {
		return fmt.Errorf("%s:%d: lists and sets of keys are nested too deeply", f, line)
	}
	parsed, err := parser.Parse(tokens, 0)
	if syntax, ok := errors.AsType[yaml.Error](err); ok && syntax.GetToken() != nil {
		return fmt.Errorf("%s:%d: not valid YAML: %s", f, syntax.GetToken().Position.Line, syntax.GetMessage())
	} else if err != nil {
		return fmt.Errorf("%s: not valid YAML: %w", f, err)
	}
	doc := &document{file: f, anchors: map[string]*tree{}}
	var root *tree
	for _, d := range parsed.Docs {
		if t := doc.convert(d.Body, 1); t.kind != absent && root != nil {
			doc.failf(t.line, "a second YAML document starts here, and a file may hold only one")
		} else if t.kind != absent {
			root = t
		}
	}
	if root == nil {
		doc.failf(1, "the file is empty")
	}
	if doc.err == nil {
		read(Value{doc: doc, tree: root})
	}
	return doc.err
}

// tooDeep returns the line at which nesting passes all reason, or 0. The parser's memory grows with its square.
func tooDeep(tokens token.Tokens) int {
	const deepest = 100
	brackets, dashes := 0, 0
	for _, t := range tokens {
		switch t.Type {
		case token.SequenceStartType, token.MappingStartType:
			brackets++
		case token.SequenceEndType, token.MappingEndType:
			brackets--
		case token.SequenceEntryType:
			if dashes++; t.Prev == nil || t.Prev.Position.Line != t.Position.Line {
				dashes = 1
			}
		default:
		}
		if brackets+dashes > deepest {
			return t.Position.Line
		}
	}
	return 0
}

type document struct {
	file    File
	anchors map[string]*tree
	err     error
}

func (d *document) failf(line int, format string, args ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%s:%d: %w", d.file, line, fmt.Errorf(format, args...))
	}
}

func (d *document) convert(n ast.Node, line int) *tree {
	if n != nil && n.GetToken() != nil {
		line = n.GetToken().Position.Line
	}
	switch n := n.(type) {
	case *ast.TagNode:
		return d.convert(n.Value, line)
	case *ast.MappingKeyNode:
		return d.convert(n.Value, line)
	case *ast.LiteralNode:
		return d.convert(n.Value, line)
	case *ast.AnchorNode:
		t := d.convert(n.Value, line)
		d.anchors[d.convert(n.Name, line).text] = t
		return t
	case *ast.AliasNode:
		name := d.convert(n.Value, line).text
		if t := d.anchors[name]; t != nil {
			return t
		}
		d.failf(line, "no anchor named %q comes before this", name)
	case *ast.SequenceNode:
		t := &tree{kind: list, line: line}
		for _, item := range n.Values {
			t.items = append(t.items, d.convert(item, line))
		}
		return t
	case *ast.MappingNode:
		return d.convertMapping(n.Values, line)
	case *ast.NullNode:
	case ast.ScalarNode:
		// The text as written, because YAML would read the name 007 as the number 7, and the count 010 as 8.
		return &tree{kind: scalar, line: line, text: strings.TrimSpace(n.GetToken().Value)}
	}
	return &tree{line: line}
}

func (d *document) convertMapping(pairs []*ast.MappingValueNode, line int) *tree {
	t := &tree{kind: mapping, line: line}
	var merged []*tree
	for _, pair := range pairs {
		key, value := d.convert(pair.Key, line), d.convert(pair.Value, line)
		switch {
		case key.text != "<<":
			if t.find(key.text) != nil {
				d.failf(key.line, "the key %q comes twice", key.text)
			}
			t.keys, t.items = append(t.keys, key), append(t.items, value)
		case value.kind == list:
			merged = append(merged, value.items...)
		default:
			merged = append(merged, value)
		}
		if len(t.keys)+len(merged) > maxKeys {
			d.failf(key.line, "too many keys here")
			return t
		}
	}
	for _, m := range merged {
		if m.kind != mapping {
			d.failf(line, "<< needs a set of keys to merge")
		}
		for i, key := range m.keys {
			if t.find(key.text) == nil && len(t.keys) <= maxKeys {
				t.keys, t.items = append(t.keys, key), append(t.items, m.items[i])
			}
		}
	}
	return t
}

// maxKeys is far above what any format here has, and keeps the search for a key cheap.
const maxKeys = 100

func (t *tree) find(key string) *tree {
	if i := slices.IndexFunc(t.keys, func(k *tree) bool { return k.text == key }); i >= 0 {
		return t.items[i]
	}
	return nil
}
