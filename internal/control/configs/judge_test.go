package configs

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

func report(version, scope, digest string) Report {
	return Report{Copy: Copy{ModelID: catalog.ModelID{Model: "m", Version: version}, Key: wire.ConfigKey(version, scope), Digest: digest}, Machines: 1}
}

func (j Judge) admits(saved Saved, r Report) bool {
	return j.Settle(saved, []Report{r})[r.Key].Has(r.Digest)
}

func TestALaterDigestIsSavedOnlyIfItAgreesInAllThatCanBeCompared(t *testing.T) {
	onCPU, onGPU := []string{"serve"}, []string{"serve", "--gpu"}
	j := Judge{Version: "1", Types: []catalog.Type{{Name: "cpu", Start: onCPU}, {Name: "gpu", Start: onGPU}}}
	cpu, gpu, edited := wire.StartHash(onCPU, ""), wire.StartHash(onGPU, ""), wire.StartHash([]string{"serve", "--scale=2"}, "")
	for what, c := range map[string]struct {
		first, scope, later string
		want                bool
	}{
		"other settings":                        {"a-onnx-" + cpu, "cpu started", "b-onnx-" + cpu, false},
		"another runtime on the same type":      {"a-onnx-" + cpu, "cpu", "a-trt", false},
		"another runtime on another type":       {"a-onnx-" + cpu, "gpu started", "a-trt-" + gpu, true},
		"other settings on another runtime":     {"a-onnx-" + cpu, "gpu started", "b-trt-" + gpu, false},
		"a server that refuses its settings":    {"a-onnx-" + cpu, "gpu", "hidden-tensors", false},
		"one that shows what the first refused": {"hidden-tensors-" + cpu, "gpu", "a-onnx", false},
		"one that seems to have no such call":   {"a-onnx-" + cpu, "cpu", "none-tensors", false},
		"another kind of server on its type":    {"a-onnx-" + cpu, "gpu", "none-tensors", true},
		"other tensors":                         {"none-tensors-" + cpu, "cpu", "none-others", false},
		"an edited command":                     {"none-tensors-" + cpu, "cpu started", "none-tensors-" + edited, false},
		"another type's command":                {"none-tensors-" + cpu, "cpu started", "none-tensors-" + gpu, false},
		"an edited command on a later type":     {"none-tensors-" + cpu, "gpu started", "none-tensors-" + edited, false},
		"a server that something else starts":   {"none-tensors-" + cpu, "cpu", "none-tensors", true},
		"one server for all versions":           {"a-onnx-" + cpu, "cpu started numbered", "a-onnx-" + edited, false},
	} {
		saved, later := j.Settle(nil, []Report{report("1", "cpu started", c.first)}), report("1", c.scope, c.later)
		if got := j.admits(saved, later); got != c.want {
			t.Errorf("%s is admitted: %v", what, got)
		}
		if !j.admits(saved.Accept("1", c.later), later) {
			t.Errorf("%s is refused against the operator's word", what)
		}
	}
}

func TestATypesOwnCommandNeedsNoWordThoughItPrintsAURLWithItsPort(t *testing.T) {
	const printed = "http://127.0.0.1:8000/v2/models/m"
	onCPU, onGPU := []string{"serve", "8000"}, []string{"serve", "8000", "--half"}
	j := Judge{Version: "1", Types: []catalog.Type{{Name: "cpu", Start: onCPU}, {Name: "gpu", Start: onGPU}}}
	saved := j.Settle(nil, []Report{report("1", "cpu started", "none-tensors-"+wire.StartHash(onCPU, printed))})
	if !j.admits(saved, report("1", "gpu started", "none-tensors-"+wire.StartHash(onGPU, printed))) {
		t.Errorf("the second type is refused beside %v", saved)
	}
}

func TestAWordHoldsForLaterVersionsWithTheSameTwoConfigurations(t *testing.T) {
	earlier := Saved{"1 cpu": "a-onnx", "1 gpu": wire.NoDigest}.Accept("1", "b-trt")
	j := Judge{Version: "2", Model: earlier}
	if same := (Saved{"2 cpu": "a-onnx"}); !j.admits(same, report("2", "gpu", "b-trt")) || j.admits(same, report("2", "gpu", "c-trt")) {
		t.Error("the word doesn't cover just the configuration that it named")
	}
	if j.admits(Saved{"2 cpu": "c-onnx"}, report("2", "gpu", "b-trt")) {
		t.Error("the word covers a version whose other type has new settings")
	}
}

func TestAVersionWhoseDigestARestoreMayHaveLostGetsNoneByAVote(t *testing.T) {
	many, few := report("1", "cpu", "b-onnx"), report("1", "gpu", "a-onnx")
	awaited, lost := Judge{Version: "1", History: Awaited}, Judge{Version: "1", History: Lost}
	if awaited.admits(nil, many) || !lost.admits(nil, many) {
		t.Error("machines that agree should settle it, once no informant is awaited")
	}
	if disputed := lost.Settle(nil, []Report{many, few}); disputed.all("1") != "" || lost.admits(disputed, many) {
		t.Errorf("machines that disagree have left %v, which should hold even when one of them has gone", disputed)
	}
	few.Serves = true
	if got := awaited.Settle(nil, []Report{few, many}); got.all("1") != "a-onnx" {
		t.Errorf("a copy that serves has left %v", got)
	}
}

func TestWithNoWordAVersionNeverHasTwoSettingsNorATypeTwoRuntimes(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(from ...string) string { return from[random.IntN(len(from))] }
		j, saved := Judge{Version: "1", History: History(random.IntN(3))}, Saved(nil)
		for range 6 {
			var reports []Report
			for range 1 + random.IntN(3) {
				reports = append(reports, report("1", pick("cpu", "cpu numbered", "gpu", "gpu numbered"), pick("a", "b", "hidden")+pick("-x", "-y")))
			}
			saved = j.Settle(saved, reports)
		}
		settings, runtimes := map[string]bool{}, map[string]wire.Digests{}
		for scope, digests := range saved.byScope("1") {
			for _, text := range digests.All() {
				d, kind := wire.ParseConfigDigest(text), wire.ParseConfigScope(scope).Type
				settings[d.Settings], runtimes[kind] = true, runtimes[kind].With(d.Runtime)
			}
		}
		if len(settings) > 1 || len(runtimes["cpu"].All()) > 1 || len(runtimes["gpu"].All()) > 1 {
			t.Fatalf("seed %d has saved %v", seed, saved)
		}
	}
}

func TestAnOpenModelForgetsItsOldestVersionsThatNoMachineRuns(t *testing.T) {
	saved := Saved{}
	for i := range maxKeys + 2 {
		saved[fmt.Sprint(i, " cpu")] = "a"
	}
	saved.ForgetOldest(func(version string) bool { return version == "0" })
	if len(saved) != maxKeys || saved["0 cpu"] == "" || saved["1 cpu"] != "" || saved["2 cpu"] != "" {
		t.Errorf("it keeps %v", saved.Versions())
	}
}
