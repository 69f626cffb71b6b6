package telemetry

import (
	"strings"
	"testing"

	"larkspur/lab/known"
)

func TestKnownIssueAModelThatLoadsNowhereSaysWhy(t *testing.T) {
	known.Issue(t, `"has no machine" hides the failure`)
	copies := &Copies{Failed: 2, Failure: "cpu-1: no such file"}
	models := []Model{{Name: "ads", Versions: []ModelVersion{{Version: "1", Weight: 1, Serving: 0, Copies: copies}}}}
	RankModels(models)
	if !strings.Contains(models[0].Trouble, "no such file") {
		t.Errorf("its trouble is %q", models[0].Trouble)
	}
}
