package sim_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"larkspur/internal/serve/registrar"
	"larkspur/lab/check"
	"larkspur/lab/long"
	"larkspur/lab/report"
)

var eventTime = regexp.MustCompile(`(?m)^  - \{at: (\S+),`)

// withReplacements has a member's replacement begin shortly before each event of a random scenario, so that faults land inside them.
func withReplacements(text string, seed uint64) (changed string, count int) {
	s, added := &schedule{Rand: rand.New(rand.NewPCG(seed, 1))}, "events:\n"
	for _, match := range eventTime.FindAllStringSubmatch(text, eventsEach+1)[1:] {
		at, _ := time.ParseDuration(match[1]) // it was written from a duration
		role := oneOf(s, "controller", "registrar")
		takes := map[string]time.Duration{"controller": 3 * time.Second, "registrar": 8 * time.Second}[role]
		added += fmt.Sprintf("  - {at: %v, replace: {role: %s, count: 1}}\n", max(at-s.span(takes), 0), role)
		count++
	}
	return strings.Replace(text, "events:\n", added, 1), count
}

var lastLoadPoint = regexp.MustCompile(`(?m)^(load: .*\{at: )\S+(, [^{]*\}\])$`)

// prolonged keeps a random scenario's steady load on until a later end.
func prolonged(text string, end time.Duration) string {
	return lastLoadPoint.ReplaceAllString(text, "${1}"+end.String()+"${2}")
}

func checkReplaced(t *testing.T, r *report.Result, want int) {
	t.Helper()
	got := 0
	for _, v := range r.Versions {
		got += strings.Count(v.Reason, "the controllers are now") + strings.Count(v.Reason, "the registrars are now")
	}
	if got != want {
		t.Errorf("%d of %d members were replaced", got, want)
	}
}

func TestOneFaultAtATimeWhileMembersAreReplacedBreaksNoPromise(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, _ := randomScenario(seed, false, false)
		text, count := withReplacements(text, seed)
		r, _ := playText(t, text, 1)
		for _, v := range r.Violations {
			t.Error(v)
		}
		checkReplaced(t, r, count)
	})
}

func TestStormsWhileMembersAreReplacedAreSafeAndEndInRecovery(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, end := randomScenario(seed, true, false)
		text, count := withReplacements(text, seed)
		if strings.Contains(text, "kill: {role: registrar") {
			// Once registrars have lost their memory, a move waits until they have all of it again, which includes their cover.
			text = prolonged(text, end+registrar.Cover)
		}
		r, _ := playText(t, text, 1)
		checkSafe(t, r)
		for r.Series[len(r.Series)-1].At >= end.Seconds() { // the added time must not dilute a late recovery
			r.Series = r.Series[:len(r.Series)-1]
		}
		checkRecovered(t, r, end-check.Window)
		checkReplaced(t, r, count)
	})
}

func TestEveryControllerAndRegistrarIsReplacedAtTheRatedLoad(t *testing.T) {
	long.Test(t)
	checkReplaced(t, keepsEveryPromise(t, "../../scenarios/extra/moving-house.yaml", 0.02), 12)
}
