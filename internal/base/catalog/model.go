package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A machine runs one version of one model, and its curve depends on which. So a cluster's saved catalog has a copy of each
// type for each model version, whose name starts with the version's tag, as in "ranker/2:small". The version that the
// cluster started with has the tag "", and keeps the plain names. Clouds and workers know only the plain names.

// ModelID names one version of one model.
type ModelID struct {
	Model   string `json:"model"`
	Version string `json:"version"`
}

// FirstModel is what a catalog describes unless it says otherwise.
var FirstModel = ModelID{"ranker", "1"}

func (id ModelID) String() string { return id.Model + "/" + id.Version }

// ParseModelID reads NAME or NAME/VERSION.
func ParseModelID(s string) ModelID {
	model, version, _ := strings.Cut(s, "/")
	return ModelID{model, version}
}

// isModelWord reports whether a model or a version may have that name. Names go into URLs, tags and start commands, so they
// can be neither paths nor flags.
func isModelWord(word string) bool {
	for i := range len(word) {
		c := word[i]
		lower, upper := 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z'
		digit := '0' <= c && c <= '9'
		alphanumeric := lower || upper || digit
		punctuation := c == '.' || c == '_' || c == '-'
		joins := i > 0 && punctuation
		if !alphanumeric && !joins {
			return false
		}
	}
	return len(word) >= 1 && len(word) <= 64
}

// Check says why a model and a version can't have these names, if they can't.
func (id ModelID) Check() error {
	if !isModelWord(id.Model) || !isModelWord(id.Version) {
		return fmt.Errorf("%.140q is not NAME/VERSION: each needs 1 to 64 letters, digits, dots, dashes or underscores, and starts with a letter or a digit", id)
	}
	return nil
}

// Expand replaces {model} and {version} in a word.
func (id ModelID) Expand(word string) string {
	return strings.NewReplacer(ModelPlace, id.Model, VersionPlace, id.Version).Replace(word)
}

// First returns the model version that the catalog describes.
func (c *Catalog) First() ModelID {
	return ModelID{cmp.Or(c.Model, FirstModel.Model), cmp.Or(c.Version, FirstModel.Version)}
}

// tagMark separates a tag from a type's plain name.
const tagMark = ":"

// Tagged returns the name that a type has for the model version with that tag.
func Tagged(machineType, tag string) string {
	if tag == "" {
		return machineType
	}
	return tag + tagMark + machineType
}

// Untagged is the inverse of Tagged.
func Untagged(name string) (machineType, tag string) {
	if tag, machineType, ok := strings.Cut(name, tagMark); ok && ParseModelID(tag).Check() == nil {
		return machineType, tag
	}
	return name, ""
}

// Only returns the catalog with only the types that have one of the tags.
func (c Catalog) Only(tags ...string) Catalog {
	c.Types = slices.DeleteFunc(slices.Clone(c.Types), func(t Type) bool {
		_, tag := Untagged(t.Name)
		return !slices.Contains(tags, tag)
	})
	return c
}
