package report

import (
	"strings"
	"testing"

	"larkspur/lab/check"
)

func TestClientsOnStarvedHostsAreLeftOut(t *testing.T) {
	b := Bench{Hosts: []Host{
		{Name: "well", BusyCores: 2, StolenCores: 0.9}, {Name: "starved", BusyCores: 2, StolenCores: 1},
		{Name: "workers", BusyCores: 1, StolenCores: 3}, {Name: "unheard"},
	}}
	loads := map[string][]check.Totals{"well": {{Offered: 500, InTime: 500}, {Offered: 250, InTime: 235}}, "starved": {{Offered: 250, InTime: 100}}}
	b.CountStarved(loads)
	if *b.InTimeShareUnstarved != 0.98 || b.StarvedLoadShare != 0.25 || b.BusyCores != 5 || b.Hosts[3].Starved {
		t.Errorf("got %v in time without %v of the load, on %v busy cores", *b.InTimeShareUnstarved, b.StarvedLoadShare, b.BusyCores)
	}
	all := Bench{Hosts: b.Hosts[1:2]}
	all.CountStarved(loads)
	if all.InTimeShareUnstarved != nil || !strings.Contains(all.starvedText(), "every client") {
		t.Errorf("with every client starved, got %q", all.starvedText())
	}
}
