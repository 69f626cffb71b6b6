package configs

import (
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

func TestAPartThatTheSavedDigestsLeaveOpenIsSettledByItsFirstReport(t *testing.T) {
	const cpu, gpu = "1 cpu", "1 gpu"
	// An earlier release has saved the first, and the operator has accepted the second.
	saved := Saved{cpu: "s-r"}.Accept("1", "t-r")
	for _, c := range []struct {
		what, key, digest string
		admitted          bool
	}{
		{"an unchanged machine", cpu, "s-r.d.flags", true},
		{"other flags", cpu, "s-r.d.other", false},
		{"an empty reshape", cpu, "s-r.e.flags", false},
		{"a worker of the earlier release", cpu, "s-r", true},
		{"whole queries", cpu, "s-r.d.flags.0", true},
		{"whole queries that the server joins", cpu, "s-r.d.flags.1", false},
		{"another type with other flags", gpu, "s-q.d.other", false},
		{"another type with an empty reshape", gpu, "s-q.e.flags", false},
		{"another type with its usual file", gpu, "u-q.d.flags", true},
		{"the accepted file", cpu, "t-r.f.flags", true},
		{"the accepted file with other flags", cpu, "t-r.f.other", false},
	} {
		saved = Judge{Version: "1"}.Settle(saved, []Report{{Copy: Copy{Key: c.key, Digest: c.digest}, Machines: 1}})
		if got := saved[c.key].Vouches(c.digest); got != c.admitted {
			t.Errorf("%s is vouched for: %v", c.what, got)
		}
	}
	if d := "s-r-c..flags"; wire.ParseConfigDigest(d).String() != d {
		t.Errorf("%s is read as %+v", d, wire.ParseConfigDigest(d))
	}
}

func TestANewVersionIsNotFirstLoadedWithAStartCommandThatTheCatalogHasReplaced(t *testing.T) {
	digest := func(folder string) string { return "none-r-" + wire.StartHash([]string{"serve", folder}, "") }
	j := Judge{Version: "2", Types: []catalog.Type{{Name: "cpu", Start: []string{"serve", "new"}}}, Model: Saved{"1 cpu started": wire.Digests(digest("old"))}}
	stale, fresh := report("2", "cpu started", digest("old")), report("2", "cpu started", digest("new"))
	refused := j.Settle(nil, []Report{stale})
	if refused[stale.Key] != wire.NoDigest {
		t.Fatalf("a machine that runs the old command has left %v", refused)
	}
	if settled := j.Settle(refused, []Report{stale, fresh}); settled[stale.Key] != wire.Digests(fresh.Digest) {
		t.Errorf("a later machine with the new command has left %v", settled)
	}
	if !j.admits(refused.Accept("2", stale.Digest), stale) {
		t.Error("the operator's word doesn't admit the old command")
	}
}

func TestAfterARestoreThatHeardNobodyOnlyAKnownDigestBecomesAVersionsFirst(t *testing.T) {
	j := Judge{Version: "2", History: Untold, Model: Saved{"1 cpu": "a-onnx"}}
	if j.admits(nil, report("2", "cpu", "b-onnx")) || !j.admits(nil, report("2", "cpu", "a-onnx")) {
		t.Error("only the file that the model's other version has should need no word")
	}
}

func TestAForgottenVersionTakesADigestOnlyByTheWordOrFromAnInformant(t *testing.T) {
	j, r, known := Judge{Version: "1"}, report("1", "cpu", "a-onnx"), Saved{"1 cpu": "a-onnx"}
	if j.admits(Forgotten("1"), r) || !j.admits(Forgotten("1").Accept("1", r.Digest), r) {
		t.Error("it should need the word, and no more")
	}
	if !j.admits(Forgotten("1").YieldTo("1", known), r) || !j.admits(known.YieldTo("1", Forgotten("1")), r) {
		t.Error("a record without the digest has outranked one with it")
	}
}
