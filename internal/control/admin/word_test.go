package admin

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/members"
	"larkspur/lab/virtual"
)

func TestAWordMustSayWhenItWasGivenAndOfWhom(t *testing.T) {
	world := virtual.NewWorld(1)
	s := must(NewService(world.Start(node.Peer{Role: node.Controller, Name: "c"}), controller.Options{
		Consensus: consensus.Options{Peers: []string{"c"}, Disk: new(consensus.MemoryDisk), NewCluster: true}, Initial: firstSettings(),
	}))
	world.RunFor(10 * time.Second)
	ask := func(q request) (r reply) {
		s.pass(q, func(got reply) { r = got })
		world.RunFor(10 * time.Second)
		return r
	}
	for _, word := range []members.Edit{{Forget: true}, {ReleaseIDs: true}} {
		var shown Members
		must(0, json.Unmarshal(ask(request{Path: membersPath}).Value, &shown))
		named, base := word, new(s.Config().Version.Number)
		named.About = shown.WordAbout
		for _, change := range []Change{{Members: &word}, {Members: &word, BaseVersion: base}, {Members: &named}} {
			r := ask(request{Path: changesPath, Change: change})
			if r.Error == nil || r.Error.Code != http.StatusBadRequest || !strings.Contains(r.Error.Message, "word_about") {
				t.Errorf("%+v with the base %v got %+v", *change.Members, change.BaseVersion, r.Error)
			}
		}
		if r := ask(request{Path: changesPath, Change: Change{Members: &named, BaseVersion: base}}); r.Error != nil {
			t.Errorf("%+v with both got %v", word, r.Error)
		}
	}
}
