package rollout

import (
	"testing"

	"larkspur/internal/base/config"
)

// Another dispatcher reports the unusable answers, so they can still be too few for a rollback when the canary's time is up.
func TestAnswersThatCannotRankAreNoGoodNewsOfACanary(t *testing.T) {
	c := comparison{
		canary: config.VersionUsage{Queries: minCanaryQueries, InTime: minCanaryQueries, Unusable: minCanaryQueries - 1},
		others: config.VersionUsage{Queries: 100, InTime: 100},
	}
	if unanswered, _, _ := c.worse(unansweredQueries); unanswered == 0 {
		t.Error("it would pass")
	}
}
