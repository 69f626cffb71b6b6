package sim_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"larkspur/lab/check"
	"larkspur/lab/known"
	"larkspur/lab/long"
	"larkspur/lab/scenario"
)

func TestQueriesAreShortenedBeforeAnyIsRefused(t *testing.T) {
	t.Parallel()
	s := readScaled(t, "testdata/shop/zones.yaml", 1)
	s.Load, s.Events = scenario.Load{{Rated: 1.5}, {At: 15 * time.Second, Rated: 1.5}}, nil
	s.Workload.Classes[0].MayDrop = 0.7
	keepsClause(t, s, check.ShortenFirst)
}

// shortClasses has a class that takes short answers, and one that doesn't.
const shortClasses = `
  - {name: ranking, share: 0.9, deadline: 60ms, sizes: [[30, 3], [150, 4], [400, 2], [1000, 1]], least_scored: 0.3}
  - {name: checkout, share: 0.1, deadline: 60ms, sizes: [[20, 2], [60, 1]]}`

// surge offers a multiple of the rating from 2 s to 13 s, and 0.9 of it before and after.
func surge(budget, rated float64, more string) string {
	return fmt.Sprintf(`name: surge
catalog: larkspur
dispatchers: 1
budget_usd_per_hour: %v
classes: %s
load: [{at: 0s, rated: 0.9}, {at: 2s, rated: 0.9}, {at: 2s, rated: %[3]v}, {at: 13s, rated: %[3]v}, {at: 13s, rated: 0.9}, {at: 23s, rated: 0.9}]
%s`, budget, shortClasses, rated, more)
}

func TestEveryoneIsAnsweredThroughASurge(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, budget := range []float64{1.6, 5.4} {
		for _, rated := range []float64{1.2, 2.6} {
			r, _ := playText(t, surge(budget, rated, ""), 1)
			if len(r.Violations) > 0 || r.LowestAnsweredShare < 0.99 || r.Short == 0 {
				t.Errorf("$%v at %v times the rating: %.4f were answered, %d short, and %v", budget, rated, r.LowestAnsweredShare, r.Short, r.Violations)
			}
		}
	}
}

func TestNoAnswerIsShortenedForAnotherTenantsFlood(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const tenants = "tenants: [{name: web, weight: 3, traffic: %v}, {name: partner, weight: 1, traffic: %v}]\n"
	const flood = "events: [{at: 2s, flood: {tenant: partner, qps: 2000, deadline: 60ms, sizes: [[1000, 1]], for: 11s}}]"
	for _, text := range []string{surge(5.4, 0.9, fmt.Sprintf(tenants, 0.75, 0.25)+flood), surge(5.4, 1.4, fmt.Sprintf(tenants, 0.5, 0.5))} {
		r, _ := playText(t, text, 1)
		if web := r.Tenants["web"]; len(r.Violations) > 0 || web.InTimeShare < 0.998 || r.Short == 0 {
			t.Errorf("web got %.4f in full, %d answers were short, and %v", web.InTimeShare, r.Short, r.Violations)
		}
	}
}

func TestKnownIssueShortAnswersKeepPromise2OnHostsThatStallOften(t *testing.T) {
	known.Issue(t, "stalls take most of the 1% that may be missed, and the cuts that outlast an overload take the rest")
	r, _ := playText(t, surge(1.6, 1.67, "events: [{at: 0s, noise: {delay: 3ms, stalls: [{every: 100ms, for: 10ms}]}}]"), 1)
	for _, v := range r.Violations {
		t.Error(v)
	}
}

var classesLine = regexp.MustCompile(`(?m)^classes: .*$`)

// takingShortAnswers has the first class of a random scenario take short answers.
func takingShortAnswers(text string, seed uint64) string {
	share := []float64{0.6, 0.3, 0.05}[seed%3]
	return classesLine.ReplaceAllStringFunc(text, func(line string) string {
		return strings.Replace(line, "name: ranking,", fmt.Sprintf("name: ranking, least_scored: %v,", share), 1)
	})
}

func TestOneFaultAtATimeBreaksNoPromiseWithShortAnswers(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, _ := randomScenario(seed, false, false)
		r, _ := playText(t, takingShortAnswers(text, seed), 1)
		for _, v := range r.Violations {
			t.Error(v)
		}
	})
}

func TestStormsWithShortAnswersAreSafeAndEndInRecovery(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, end := variedScenario(seed, true)
		r, _ := playText(t, takingShortAnswers(text, seed), 1)
		checkSafe(t, r)
		checkRecovered(t, r, end-check.Window)
	})
}
