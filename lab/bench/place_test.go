package bench

import (
	"slices"
	"strings"
	"testing"

	"larkspur/internal/base/node"
	"larkspur/lab/host"
)

var usual = map[node.Role]int{node.Cloud: 1, node.Controller: 3, node.Registrar: 3, node.Dispatcher: 16, node.Client: 12}

func noZone(node.Role, int) string { return "" }

func TestEachProcessRunsOnAHostInItsZone(t *testing.T) {
	zoneOf := func(_ node.Role, index int) string { return []string{"a", "b"}[index%2] }
	hosts := []host.Profile{{Cores: 64, Zone: "a"}, {Cores: 1, Zone: "a", Roles: []node.Role{node.Controller}}, {Cores: 2, Zone: "b"}}
	l, err := place(hosts, usual, zoneOf)
	if err != nil {
		t.Fatal(err)
	}
	for role, count := range usual {
		for index := range count {
			if got := hosts[l.hosts[role][index]].Zone; string(got) != zoneOf(role, index) {
				t.Errorf("%s is in zone %s", nameOf(role, index), got)
			}
		}
	}
	if _, err := place(hosts[:2], usual, zoneOf); err == nil || err.Error() != "no host of zone b takes the role controller" {
		t.Errorf("with no host in zone b: %v", err)
	}
}

func TestQuorumsAreSpreadAndWorkersGetTheCoresLeft(t *testing.T) {
	hosts := append(slices.Repeat([]host.Profile{{Cores: 8}}, 9), host.Profile{Cores: 64})
	l, err := place(hosts, usual, noZone)
	if err != nil {
		t.Fatal(err)
	}
	for _, role := range []node.Role{node.Controller, node.Registrar} {
		if at := slices.Compact(slices.Sorted(slices.Values(l.hosts[role]))); len(at) != 3 {
			t.Errorf("%ss are on hosts %v", role, l.hosts[role])
		}
	}
	busy := make([]float64, len(hosts))
	for _, i := range slices.Concat(l.hosts[node.Dispatcher], l.hosts[node.Client]) {
		busy[i]++
	}
	for i, h := range hosts {
		if l.workerCores[i] <= 0 || l.workerCores[i]+busy[i] > float64(h.Cores) {
			t.Errorf("host %d has %d cores, %v busy processes and %v cores of workers", i, h.Cores, busy[i], l.workerCores[i])
		}
	}
}

func TestARoleGoesToTheHostsThatNameIt(t *testing.T) {
	l, err := place([]host.Profile{{Cores: 32}, {Cores: 1, Roles: []node.Role{node.Controller}}}, usual, noZone)
	if err != nil {
		t.Fatal(err)
	}
	for role, at := range l.hosts {
		if want := role == node.Controller; slices.Contains(at, 1) != want || slices.Contains(at, 0) == want {
			t.Errorf("%ss are on hosts %v", role, at)
		}
	}
	if !slices.Equal(l.workerCores, []float64{32, 0}) {
		t.Errorf("workers have %v cores", l.workerCores)
	}
}

func TestARoleThatNoHostTakesIsNamed(t *testing.T) {
	roles := []node.Role{node.Cloud, node.Controller, node.Registrar, node.Dispatcher, node.Client, node.Worker}
	for i, missing := range roles {
		_, err := place([]host.Profile{{Cores: 4, Roles: slices.Delete(slices.Clone(roles), i, i+1)}}, usual, noZone)
		if err == nil || !strings.HasSuffix(err.Error(), string(missing)) {
			t.Errorf("without %s: %v", missing, err)
		}
	}
}
