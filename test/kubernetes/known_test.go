package kubernetes

import (
	"reflect"
	"testing"

	"larkspur/lab/known"
)

func TestKnownIssueEachRenderingKeepsTheDefaultTokens(t *testing.T) {
	known.Issue(t, "a rendering that can't read the Secrets makes new ones")
	first, _ := render()
	second, _ := render()
	if !reflect.DeepEqual(first["Secret/larkspur-tokens"], second["Secret/larkspur-tokens"]) {
		t.Error("a second rendering replaces the tokens")
	}
}
