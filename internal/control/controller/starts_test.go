package controller

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/lab/known"
)

func TestAStartCommandIsPendingUntilTheMachinesRunIt(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sharedFile)
	digestOf := func(folder string) string {
		return "none-0a1b2c3d-" + wire.StartHash([]string{"serve", folder}, "")
	}
	running := digestOf("old")
	r.edit = func(s *config.Summary) {
		for i := range s.Holdings {
			h := &s.Holdings[i]
			h.ConfigScope, h.Configs = "cheap started", map[string]string{}
			for _, held := range h.Held {
				h.Configs[held.String()] = running
			}
		}
	}
	r.RunFor(5 * time.Second)
	// A saved command would end the simulation, so these are all dry runs.
	startingIn := func(folder string) settingsFile {
		return sharedFile.with("boot: 3s", "boot: 3s, start: [serve, "+folder+"]")
	}
	pending := func(f settingsFile) string {
		o, err := r.try(r.applying(f), true)
		r.must(err)
		return fieldNames(o.Report.Pending)
	}
	r.expect(pending(startingIn("old").with("v1", "v2")) == "", "the command that the machines run is pending")
	r.expect(pending(startingIn("new")) == "catalog.types.cheap.start", "a command that no machine runs isn't pending")
	_, err := r.try(r.applying(startingIn("new").with("v1", "v2")), true)
	r.expect(err != nil && strings.Contains(err.Error(), "search/v2 would keep theirs"), "a new version under the old command gave %v", err)

	running = digestOf("new")
	r.RunFor(5 * time.Second)
	r.expect(pending(startingIn("new").with("v1", "v2")) == "" && pending(startingIn("old")) != "", "the machines' new command went unnoticed")
	r.change(edits.Edit{AcceptConfig: &edits.AcceptConfig{ModelID: catalog.ModelID{Model: "ads", Version: "1"}, Digest: running}})
	r.expect(pending(startingIn("old")) == "", "an accepted command is pending")
}

func TestKnownIssueSharedMachinesRollOutANewStartCommandWithANewVersion(t *testing.T) {
	known.Issue(t, "copies aren't placed by start command, so old and new machines can't each serve their own version")
	t.Parallel()
	r, folders := foundedFrom(t, sharedFile), map[string]string{}
	r.edit = func(s *config.Summary) {
		for i := range s.Holdings {
			h := &s.Holdings[i]
			if folders[h.Machine] == "" {
				folders[h.Machine] = []string{"old", "new"}[len(folders)%2]
			}
			h.ConfigScope, h.Configs = "cheap started", map[string]string{}
			for _, held := range h.Held {
				h.Configs[held.String()] = "none-0a1b2c3d-" + wire.StartHash([]string{"serve", folders[h.Machine]}, "")
			}
		}
	}
	r.RunFor(5 * time.Second)
	_, err := r.try(r.applying(sharedFile.with("boot: 3s", "boot: 3s, start: [serve, new]", "v1", "v2")), true)
	r.expect(err == nil, "with half of the machines on the new command: %v", err)
}
