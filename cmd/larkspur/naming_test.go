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
		"the catalog's":                 {picks, "", none, "7", names{Version: "7", Basis: oipbackend.LoadedByName}},
		"the flag's":                    {picks, "5", none, "5", names{Version: "5", Basis: oipbackend.LoadedByName}},
		"the order's":                   {picks, "5", eight, "8", names{Version: "8", Basis: oipbackend.LoadedByName}},
		"a command that picks none":     {fixed, "", none, "7", names{Version: "7", Basis: oipbackend.Unproven}},
		"an order that reaches none":    {fixed, "", eight, "8", names{Version: "8", Basis: oipbackend.Unproven}},
		"a server with a flag":          {url, "5", none, "5", names{Version: "5"}},
		"a server with no flag":         {url, "", none, "7", names{Described: catalog.ModelID{Model: "m", Version: "7"}}},
		"an order for a fixed URL":      {url, "", eight, "8", names{Version: "8", Basis: oipbackend.Unproven}},
		"an order that a flag confirms": {fixed, "8", eight, "8", names{Version: "8"}},
		"an order that a flag denies":   {url, "7", eight, "8", names{Version: "8", Basis: oipbackend.Unproven}},
	} {
		runs, got := (&workerCmd{ModelVersion: c.flag}).nameVersion(&c.kind, c.ordered, catalog.ModelID{Model: "m", Version: "7"}, false)
		if runs.Version != c.runs || got != c.want {
			t.Errorf("%s: it runs %v as %+v", what, runs, got)
		}
	}
}

func TestAPodLoadsByNameOnlyIfItsTemplateHasTheVersion(t *testing.T) {
	for request, want := range map[string]oipbackend.Basis{`{}`: oipbackend.LoadedByName, `{"unversioned": true}`: oipbackend.Unproven} {
		t.Setenv("LARKSPUR_POD_REQUEST", request)
		t.Setenv("LARKSPUR_POD_INSTANCE", `{}`)
		c := &workerCmd{Pod: true}
		if _, err := c.becomePod(); err != nil {
			t.Fatal(err)
		}
		_, got := c.nameVersion(&catalog.Type{ModelURL: "http://localhost/v2/models/m"}, catalog.ModelID{Model: "m", Version: "8"}, catalog.FirstModel, false)
		if got.Basis != want {
			t.Errorf("with %s, the names are %+v", request, got)
		}
	}
}
