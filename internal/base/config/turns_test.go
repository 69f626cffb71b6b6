package config

import (
	"fmt"
	"testing"
)

func TestEveryVersionsFirstCellsCoverTheZones(t *testing.T) {
	var m Membership
	for i, zone := range "abcabcababa" {
		m.Dispatchers = append(m.Dispatchers, Dispatcher{Name: fmt.Sprint(i), Zone: string(zone)})
	}
	for slot := range 40 {
		m.Layouts = map[string]Layout{"ranker/1": {Slot: slot, Cells: 3}}
		order, zones := m.For("ranker/1").Dispatchers, map[string]bool{}
		for _, d := range order[:3] {
			zones[d.Zone] = true
		}
		if len(zones) != 3 || len(order) != len(m.Dispatchers) {
			t.Errorf("slot %d has the order %v", slot, order)
		}
	}
}
