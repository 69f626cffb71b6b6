package sim_test

import (
	"bytes"
	"fmt"
	"testing"

	"larkspur/lab/check"
	"larkspur/lab/long"
	"larkspur/lab/report"
)

var stockProtocols = []string{"grpc", "grpc-stream", "rest", "rest-binary"}

func eachStockProtocol(t *testing.T, test func(t *testing.T, protocol string)) {
	t.Parallel()
	for _, protocol := range stockProtocols {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			test(t, protocol)
		})
	}
}

// smallShop takes a protocol, and events. Its queries have features and request bytes, and some IDs are sent twice.
const smallShop = `name: stock
protocol: %s
catalog: wide-rows
request_bytes: 100
budget_usd_per_hour: 3
demand_qps: 500
dispatchers: 3
classes: [{name: ranking, share: 1, deadline: 60ms, sizes: [[1, 1], [5, 8], [40, 1]]}]
load: [{at: 0s, qps: 400}, {at: 12s, qps: 400}]
events:
  - {at: 0s, resend: {share: 0.05, after: 200ms, for: 12s}}
%s`

func TestStockCallersGetEveryAnswerThroughARollingRestart(t *testing.T) {
	eachStockProtocol(t, func(t *testing.T, protocol string) {
		r, _ := playText(t, fmt.Sprintf(smallShop, protocol, "  - {at: 1s, restart: {role: dispatcher}}"), 1)
		for _, v := range r.Violations {
			t.Error(v)
		}
		if r.Checked == 0 || r.InTime < r.Offered*999/1000 {
			t.Errorf("of %d queries, %d were in time, and %d had their scores checked", r.Offered, r.InTime, r.Checked)
		}
	})
}

// A stock client has only its own gateway's answer to wait for. So unlike the Go client, it loses the calls that go there in a freeze.
func TestStockCallersLoseCallsToAFrozenGatewayAndLeaveItWithinASecond(t *testing.T) {
	eachStockProtocol(t, func(t *testing.T, protocol string) {
		r, _ := playText(t, fmt.Sprintf(smallShop, protocol, "  - {at: 2s, pause: {role: dispatcher, share: 0.6, for: 8s}}"), 1)
		checkSafeForStockCallers(t, r)
		for _, s := range r.Series {
			if hit := s.At == 2; s.At != 3 && s.At < 10 && (s.InTimeQPS < 0.97*s.OfferedQPS) != hit {
				t.Errorf("at %v s, %v of %v were in time", s.At, s.InTimeQPS, s.OfferedQPS)
			}
		}
	})
}

func TestOneSeedGivesOneRunWithStockCallers(t *testing.T) {
	long.Test(t)
	eachStockProtocol(t, func(t *testing.T, protocol string) {
		var runs [2]bytes.Buffer
		for i, threads := range []int{1, 4} {
			r, turns := playText(t, withProtocol(busyScenario, protocol), threads)
			checkSafeForStockCallers(t, r)
			if err := r.WriteJSON(&runs[i]); err != nil || r.InTime == 0 {
				t.Fatalf("%d in time: %v", r.InTime, err)
			}
			fmt.Fprint(&runs[i], turns)
		}
		if !bytes.Equal(runs[0].Bytes(), runs[1].Bytes()) {
			t.Error("two runs of one scenario differ")
		}
	})
}

// The seeds take the protocols in turn.
func TestStormsAreSafeForStockCallersAndEndInRecovery(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, end := randomScenario(seed, true, false)
		r, _ := playText(t, withProtocol(text, []string{"rest-binary", "grpc", "grpc-stream"}[seed%3]), 1)
		checkSafeForStockCallers(t, r)
		checkRecovered(t, r, end-check.Window)
	})
}

// checkSafeForStockCallers is checkSafe without 1.local-outcome, which gRPC callers are known to break: see
// TestKnownIssueACallerLeavesItsFrozenXDSServerInTime.
func checkSafeForStockCallers(t *testing.T, r *report.Result) {
	t.Helper()
	for _, v := range r.Violations {
		if v.Promise != 2 && v.Clause != check.LocalOutcome {
			t.Error(v)
		}
	}
}
