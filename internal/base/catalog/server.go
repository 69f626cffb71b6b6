package catalog

import (
	"cmp"
	"errors"
	"net/url"
	"slices"
	"strings"
	"time"
)

// A model's name and its version replace these in a type's start command and model URL.
const ModelPlace, VersionPlace = "{model}", "{version}"

// defaultLoadTimeout is ample for a ranking model of some gigabytes.
const defaultLoadTimeout = 2 * time.Minute

// HasServer reports whether the type's rented machines run a model server. Otherwise they are simulated.
func (t *Type) HasServer() bool { return len(t.Start) > 0 || t.ModelURL != "" }

// TakeServer has the type's machines run their model server as those of another type do.
func (t *Type) TakeServer(from *Type) {
	t.Start, t.ModelURL, t.LoadTimeout = from.Start, from.ModelURL, from.LoadTimeout
}

// StartsEachVersion reports whether the start command has a place for a model's name or version.
func (t *Type) StartsEachVersion() bool {
	return slices.ContainsFunc(t.Start, func(word string) bool {
		return strings.Contains(word, ModelPlace) || strings.Contains(word, VersionPlace)
	})
}

// CheckSharedServer says why a shared machine of the type couldn't tell two versions apart, if it couldn't. A command that left
// the version out would serve one file under every version's name.
func (t *Type) CheckSharedServer() error {
	namesBoth := func(text string) bool {
		return strings.Contains(text, ModelPlace) && strings.Contains(text, VersionPlace)
	}
	address, _, _ := strings.Cut(t.ModelURL, "?")
	switch {
	case t.StartsEachVersion() && !namesBoth(strings.Join(t.Start, " ")):
		return errors.New("the start command needs both {model} and {version}, or neither if it starts one server for all")
	case !t.StartsEachVersion() && address != "" && !namesBoth(address):
		return errors.New("the model's URL needs both {model} and {version}, as in http://127.0.0.1:8000/v2/models/{model}-{version}")
	}
	return nil
}

// LoadLimit returns how long a shared machine may take to load one version.
func (t *Type) LoadLimit() time.Duration { return cmp.Or(t.LoadTimeout, defaultLoadTimeout) }

// Running returns the type with its start command and model URL made out for a model version. A name stays within its word.
// SharedModels leaves them as they are, since such a machine makes them out for each version that it loads.
func (t Type) Running(id ModelID) Type {
	if id == SharedModels {
		return t
	}
	t.Start, t.ModelURL = slices.Clone(t.Start), id.Expand(t.ModelURL)
	for i, word := range t.Start {
		t.Start[i] = id.Expand(word)
	}
	return t
}

// checkModelURL finds the mistakes that need no machine to be seen. The worker checks the rest.
func checkModelURL(template string) error {
	u, err := url.Parse(FirstModel.Expand(template))
	if err != nil || u.Scheme == "" || !strings.Contains(u.Path, "/v2/models/") {
		return errors.New("must be a model's URL, such as http://127.0.0.1:8000/v2/models/{model}-{version}")
	}
	if u.User != nil {
		return errors.New("can't hold a password, since the catalog is stored and shown: use token_file")
	}
	return nil
}
