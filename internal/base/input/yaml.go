package input

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v4"
)

// Limits of a YAML file, beside its size. Each is far above what any format here needs.
const (
	maxDepth = 100
	// maxKeys, in one mapping, keeps the search for a key cheap.
	maxKeys = 100
	// maxValues counts an alias as all that it stands for, since a reader goes through that again.
	maxValues = 2_000_000
	// bytesPerToken gives a file's limit on tokens from that on its size. The parser can hold 500 bytes for each token.
	// A scenario with 100,000 load points, of ten tokens each, fits.
	bytesPerToken = 4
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
	blank  bool // it is absent, though it has a place in the file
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
	if n, most := countTokens(text), f.maxBytes()/bytesPerToken; n > most {
		return fmt.Errorf("%s: the file has %d words and punctuation marks, and may have %d", f, n, most)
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

// versionLine is dropped, since the parser takes only version 1.1. The versions differ in how scalars get their types,
// and here they are read as text.
var versionLine = regexp.MustCompile(`(?m)^%YAML +1\.[0-9]`)

// countTokens counts words, and the marks that YAML needs no space around.
func countTokens(text string) (n int) {
	inWord := false
	for _, c := range text {
		mark := strings.ContainsRune(`[]{},:?"'`, c)
		letter := !mark && !unicode.IsSpace(c)
		if mark || (letter && !inWord) {
			n++
		}
		inWord = letter
	}
	return n
}

// falseSpace matches a colon or dash before a character that looks like a space and isn't YAML's, such as a no-break space.
var falseSpace = regexp.MustCompile(`^[^#"']*[:-][^\P{Zs} ]`)

// syntaxError quotes the line, which shows a tab or a no-break space that an editor hides.
func syntaxError(f File, text string, err error) error {
	e, ok := errors.AsType[*yaml.LoadError](err)
	if !ok {
		return fmt.Errorf("%s: not valid YAML: %w", f, err)
	}
	lines := strings.SplitN(text, "\n", e.Mark.Line+1)
	if e.Mark.Line < 1 || e.Mark.Line > len(lines) {
		return fmt.Errorf("%s: not valid YAML: %.200s", f, e.Message)
	}
	// The parser reads such a line as text, and fails only on a later one.
	if i := slices.IndexFunc(lines[:e.Mark.Line], falseSpace.MatchString); i >= 0 {
		return fmt.Errorf("%s:%d: not valid YAML: a colon or dash must be followed by a plain space, in %.60q", f, i+1, lines[i])
	}
	return fmt.Errorf("%s:%d: not valid YAML: %.200s, in %.60q", f, e.Mark.Line, e.Message, lines[e.Mark.Line-1])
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
	default:
		t.blank = true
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
		d.merged += len(m.keys)
		if d.merged > maxMerged {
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
