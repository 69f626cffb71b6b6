package sim_test

import (
	"testing"

	"larkspur/lab/known"
	"larkspur/lab/long"
)

// keepsEveryPromiseAcrossAPause plays some events on a load that stops for two minutes, which is too short for the demand to fall.
func keepsEveryPromiseAcrossAPause(t *testing.T, events string) {
	t.Helper()
	t.Parallel()
	r, _ := playText(t, `{name: pause, catalog: larkspur, budget_usd_per_hour: 20, demand_qps: auto, dispatchers: 2,
  classes: [{name: a, share: 1, deadline: 60ms, sizes: [[100, 1], [400, 1]]}],
  floors: [{name: f, qps: 2500, from: "1970-01-01T00:00:00Z", for: 1h}],
  load: [{at: 0s, qps: 2500}, {at: 60s, qps: 2500}, {at: 60s, qps: 0}, {at: 180s, qps: 0}, {at: 180s, qps: 2500}, {at: 185s, qps: 2500}],
  events: [`+events+`]}`, 1)
	wantNoViolation(t, r)
}

func TestAMeasuredMixOutlastsAPauseInTheLoad(t *testing.T) {
	long.Test(t)
	keepsEveryPromiseAcrossAPause(t, `{at: 1s, classes: [{name: a, share: 1, deadline: 60ms, sizes: [[100, 1], [500, 1]]}]}`)
}

func TestTheMarginAgainstStallsOutlastsAPauseInTheLoad(t *testing.T) {
	long.Test(t)
	keepsEveryPromiseAcrossAPause(t, `{at: 0s, noise: {delay: 1ms, stalls: [{every: 100ms, for: 5ms}, {every: 1s, for: 15ms}]}}`)
}

func TestKnownIssueASlowdownDuringAPauseInTheLoadLowersTheRating(t *testing.T) {
	known.Issue(t, "a machine's speed is measured by its queries, and there are none")
	keepsEveryPromiseAcrossAPause(t, `{at: 100s, slow: {type: small, share: 1, factor: 1.15, for: 84s}}`)
}

func TestAFixedDemandIsRentedForInTheMixOfATrickle(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, `{name: trickle, catalog: larkspur, budget_usd_per_hour: 60, demand_qps: 2000, dispatchers: 2,
  classes: [{name: r, share: 1, deadline: 60ms, sizes: [[50, 1]]}],
  load: [{at: 0s, qps: 15}, {at: 90s, qps: 15}, {at: 90s, qps: 1900}, {at: 102s, qps: 1900}],
  events: [{at: 2s, classes: [{name: r, share: 1, deadline: 60ms, sizes: [[300, 1]]}]}]}`, 1)
	wantNoViolation(t, r)
}

func TestKnownIssueAFixedDemandIsRentedForWhenSomeQueriesOfALightLoadGrow(t *testing.T) {
	known.Issue(t, "they look like one odd client's, and are rented for only at their own rate")
	r, _ := playText(t, `{name: some, catalog: larkspur, budget_usd_per_hour: 60, demand_qps: 2000, dispatchers: 2,
  classes: [{name: r, share: 1, deadline: 60ms, sizes: [[50, 1]]}],
  load: [{at: 0s, qps: 100}, {at: 90s, qps: 100}, {at: 90s, qps: 1900}, {at: 95s, qps: 1900}],
  events: [{at: 2s, classes: [{name: r, share: 1, deadline: 60ms, sizes: [[50, 1], [300, 1]]}]}]}`, 1)
	wantNoViolation(t, r)
}
