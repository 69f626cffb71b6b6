package route

import (
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

func TestARankingQueryGoesToAVersionThatTakesItsFeatures(t *testing.T) {
	c := Choice{Model: "m", Listed: &config.Model{Name: "m"}}
	for i, s := range []tensor.Signature{{Ranker: true, Ranking: tensor.Ranking{Width: 2}}, {Ranker: true, Ranking: tensor.Ranking{Width: 3}}, {}, {}} {
		version := string(rune('1' + i))
		c.Listed.Versions = append(c.Listed.Versions, config.ModelVersion{Version: version, Weight: config.WholeWeight / 4})
		c.Served = append(c.Served, wire.Model{Name: "m", Version: version, Signature: s.Encode()})
	}
	for shopper := range uint64(100) {
		for features, want := range map[uint16]uint64{2: wire.Preferred("m", "1"), 3: wire.Preferred("m", "2"), 4: wire.Target("m", "")} {
			if c.RankingTarget(&wire.Rows{Shopper: shopper, Format: wire.Format{Features: features}}) != want {
				t.Fatalf("shopper %d with %d features has another target", shopper, features)
			}
		}
	}
}
