package input

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Limits of a YAML file, beside its size. Each is far above what any format here needs.
const (
	maxDepth = 100
	// maxKeys, in one mapping, keeps the search for a key cheap.
	maxKeys = 100
	// maxValues counts an alias as all that it stands for, since a reader goes through that again. A file of MaxBytes
	// without aliases has room for as many.
	maxValues = MaxBytes / 2
	// bytesPerValue makes a long text count as the values that take as long to read.
	bytesPerValue = 64
	// maxMerged bounds the keys that all of a file's merges bring: ten for each of 100,000 events.
	maxMerged = 1_000_000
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
	kind   kind
	line   int
	text   string
	inside int     // values below this one, at any depth
	items  []*tree // a list's items, or a mapping's values
	keys   []*tree // a mapping's keys, beside items
}

// ReadYAML parses the file, which holds one document, and calls read on its root.
// It returns the first failure that read met.
func ReadYAML(f File, read func(root Value)) error {
	text, err := f.Text()
	if err != nil {
		return err
	}
	if strings.Contains(text, "%TAG") { // the parser would copy its prefix into every value that uses it
		return fmt.Errorf("%s: %%TAG directives aren't supported", f)
	}
	doc := &document{file: f, anchors: map[*yaml.Node]*tree{}}
	decoder := yaml.NewDecoder(strings.NewReader(versionLine.ReplaceAllString(text, "")))
	var root *tree
	for doc.err == nil {
		var parsed yaml.Node
		if err := decoder.Decode(&parsed); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return syntaxError(f, text, err)
		}
		if t := doc.convert(parsed.Content[0], 0); t.kind != absent && root != nil {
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

var (
	// versionLine is dropped, since the parser takes only version 1.1. The versions differ in how scalars get their
	// types, and here they are read as text.
	versionLine = regexp.MustCompile(`(?m)^%YAML +1\.[0-9]`)
	// libraryError splits one of the library's messages into a line, if it gives one, and a cause.
	libraryError = regexp.MustCompile(`(?s)^(?:yaml: )?(?:line ([0-9]+): )?(.*)`)
	// blockError is a cause for which that line counts from 0, and may only be where the enclosing block starts.
	blockError = regexp.MustCompile(`^did not find expected (key|node|'-'|','|<document)`)
)

// syntaxError quotes the line, which shows a tab or a no-break space that an editor hides.
func syntaxError(f File, text string, err error) error {
	m := libraryError.FindStringSubmatch(err.Error())
	line, _ := strconv.Atoi(m[1])
	switch cause, lines := m[2], strings.SplitN(text, "\n", line+1); {
	case blockError.MatchString(cause):
		return fmt.Errorf("%s:%d: not valid YAML, here or below: %s", f, line+1, cause)
	case line == 0 || line > len(lines):
		return fmt.Errorf("%s: not valid YAML: %.200s", f, cause)
	default:
		return fmt.Errorf("%s:%d: not valid YAML: %s, at or just after %.60q", f, line, cause, lines[line-1])
	}
}

type document struct {
	file    File
	anchors map[*yaml.Node]*tree
	merged  int // keys so far
	err     error
}

func (d *document) failf(line int, format string, args ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%s:%d: %w", d.file, line, fmt.Errorf(format, args...))
	}
}

func (d *document) convert(n *yaml.Node, depth int) *tree {
	t := &tree{line: n.Line}
	switch {
	case d.err != nil:
	case depth > maxDepth:
		d.failf(n.Line, "lists and sets of keys are nested too deeply")
	case n.Kind == yaml.AliasNode:
		if anchored := d.anchors[n.Alias]; anchored != nil {
			return anchored
		}
		d.failf(n.Line, "the alias %.40q is inside its own anchor", n.Value)
	case n.Kind == yaml.SequenceNode:
		t.kind = list
		for i := 0; i < len(n.Content) && d.err == nil; i++ {
			t.items = append(t.items, d.convert(n.Content[i], depth+1))
			n.Content[i] = nil // so that the two trees aren't held whole at once
		}
	case n.Kind == yaml.MappingNode:
		t = d.convertMapping(n, depth)
	case n.ShortTag() != "!!null":
		// The text as written, because YAML would read the name 007 as the number 7, and the count 010 as 8.
		t.kind, t.text = scalar, strings.TrimSpace(n.Value)
		t.inside = len(t.text) / bytesPerValue
	}
	for _, item := range t.items {
		t.inside = min(t.inside+1+item.inside, maxValues+1)
	}
	if t.inside > maxValues {
		d.failf(n.Line, "with its aliases written out, this holds more than %d values", maxValues)
	}
	if n.Anchor != "" {
		d.anchors[n] = t
	}
	return t
}

func (d *document) convertMapping(n *yaml.Node, depth int) *tree {
	t := &tree{kind: mapping, line: n.Line}
	var merged []*tree
	for pair := range slices.Chunk(n.Content, 2) {
		key, value := d.convert(pair[0], depth+1), d.convert(pair[1], depth+1)
		switch {
		case key.text != "<<":
			if t.find(key.text) != nil {
				d.failf(key.line, "the key %.40q comes twice", key.text)
			}
			t.keys, t.items = append(t.keys, key), append(t.items, value)
		case value.kind == list:
			merged = append(merged, value.items...)
		default:
			merged = append(merged, value)
		}
		if len(t.keys)+len(merged) > maxKeys {
			d.failf(key.line, "too many keys here; the limit is %d", maxKeys)
			return t
		}
	}
	for _, m := range merged {
		if m.kind != mapping {
			d.failf(n.Line, "<< needs a set of keys to merge")
		}
		// A merge takes time for every key that it looks at, even those that it leaves out.
		if d.merged += len(m.keys); d.merged > maxMerged {
			d.failf(n.Line, "<< merges too many keys in this file")
			break
		}
		for i, key := range m.keys {
			if t.find(key.text) == nil && len(t.keys) <= maxKeys {
				t.keys, t.items = append(t.keys, key), append(t.items, m.items[i])
			}
		}
	}
	return t
}

func (t *tree) find(key string) *tree {
	if i := slices.IndexFunc(t.keys, func(k *tree) bool { return k.text == key }); i >= 0 {
		return t.items[i]
	}
	return nil
}
