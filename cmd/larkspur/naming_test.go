package main

import (
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/worker/oipbackend"
)

func TestTheVersionThatFillsACommandIsTheOneThatAnswersName(t *testing.T) {
	type names = oipbackend.Names
	var none catalog.ModelID
	eight := catalog.ModelID{Model: "m", Version: "8"}
	picks, fixed := catalog.Type{Start: []string{"serve", "{version}.txt"}}, catalog.Type{Start: []string{"serve"}}
	url := catalog.Type{ModelURL: "http://localhost/v2/models/m"}
	for what, c := range map[string]struct {
		kind    catalog.Type
		flag    string
		ordered catalog.ModelID
		runs    string
		want    names
	}{
		"the catalog's":              {picks, "", none, "7", names{Version: "7", Basis: oipbackend.LoadedByName}},
		"the flag's":                 {picks, "5", none, "5", names{Version: "5", Basis: oipbackend.LoadedByName}},
		"the order's":                {picks, "5", eight, "8", names{Version: "8", Basis: oipbackend.LoadedByName}},
		"a command that picks none":  {fixed, "", none, "7", names{Version: "7", Basis: oipbackend.Assumption}},
		"an order that reaches none": {fixed, "", eight, "8", names{Version: "8", Basis: oipbackend.Assumption}},
		"a server with a flag":       {url, "5", none, "5", names{Version: "5"}},
		"a server with no flag":      {url, "", none, "7", names{Default: "7"}},
	} {
		runs, got := (&workerCmd{ModelVersion: c.flag}).nameVersion(&c.kind, c.ordered, catalog.ModelID{Model: "m", Version: "7"}, false)
		if runs.Version != c.runs || got != c.want {
			t.Errorf("%s: it runs %v as %+v", what, runs, got)
		}
	}
}
