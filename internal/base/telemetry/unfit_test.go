package telemetry

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

func TestAVersionThatTakesNoneOfItsQueriesIsInTrouble(t *testing.T) {
	m := NewMeter(func() Limits { return Limits{} })
	unfit := []config.VersionUsage{{ModelID: catalog.FirstModel, Queries: 100, Rejected: 100}}
	m.Observe(time.Second, "d0", &config.Summary{Span: time.Second, Unfit: unfit})
	models := []Model{{Name: "ranker", Versions: []ModelVersion{{Version: "1", Weight: 1, Serving: 1, RatedQPS: 1000}}}}
	models[0].Versions[0].Recent = m.RecentTraffic(catalog.FirstModel, time.Second)
	RankModels(models)
	if got := m.totals.Versions[catalog.FirstModel].Rejected; got != 100 || !strings.Contains(models[0].Trouble, "invalid") {
		t.Errorf("%d were rejected, and the trouble is %q", got, models[0].Trouble)
	}
}
