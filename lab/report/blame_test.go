package report

import (
	"strings"
	"testing"

	"larkspur/lab/check"
)

func TestAFailedBenchSaysWhoFellShortAndWhatToTry(t *testing.T) {
	late := check.Violation{Promise: 2, Clause: check.InTimeQueries}
	quiet, starved := Host{Name: "a", BusyCores: 10, StolenCores: 0.1}, Host{Name: "b", BusyCores: 3, StolenCores: 1}
	crowded := map[string]Usage{"loadgen": {Processes: 2, Cores: 1, ReadyCores: 1.2}}
	for _, c := range []struct {
		broken []check.Violation
		bench  Bench
		want   string
	}{
		{[]check.Violation{late}, Bench{Hosts: []Host{quiet, starved}}, "The host fell short: a hypervisor withheld 25% of the CPU time that host b asked for. Try"},
		{[]check.Violation{late}, Bench{Hosts: []Host{quiet}, Roles: crowded}, "The host fell short: each loadgen waited 0.6 s"},
		{[]check.Violation{late}, Bench{Hosts: []Host{{Name: "a", Stalls: []Stall{{1, 30}, {2, 90}}}}}, "host a stood still for 90 ms"},
		{[]check.Violation{late}, Bench{Hosts: []Host{quiet}}, "so larkspur or the network fell short"},
		{nil, Bench{Hosts: []Host{quiet}}, "so the bench fell short"},
		{[]check.Violation{late, {Promise: 1, Clause: check.OneResponse}}, Bench{Hosts: []Host{starved}}, "larkspur fell short: no busy host can break 1.one-response"},
		{[]check.Violation{{Promise: 4, Clause: check.LedgerBudget}}, Bench{Hosts: []Host{starved}}, "no busy host can break 4.ledger"},
	} {
		r := Result{Valid: c.broken != nil, Violations: c.broken, Bench: &c.bench}
		if got := r.Err().Error(); !strings.Contains(got, c.want) || strings.Contains(got, "\n") {
			t.Errorf("got %q, want one line with %q", got, c.want)
		}
	}
	if err := (&Result{Valid: true, Bench: &Bench{Hosts: []Host{starved}}}).Err(); err != nil {
		t.Errorf("a run that kept its promises on a starved host failed: %v", err)
	}
}
