package bench

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/host"
	"larkspur/lab/virtual"
)

func TestTheMeterWaitsForASlowHostAndListsASilentOne(t *testing.T) {
	const slowBy = 500 * time.Millisecond
	world, slow := virtual.NewWorld(1), &host.Remote{Name: "slow"}
	r := &readings{hosts: map[*host.Remote]*charges{}, samples: []map[node.Role]host.Usage{{}, {}}, open: 2}
	m := &meter{
		env: world.Start(node.Peer{Role: node.Operator, Name: "bench"}), crew: &host.Crew{Remotes: []*host.Remote{{Name: "silent"}, slow}},
		runs: map[time.Duration]*readings{0: r}, last: map[*host.Remote]*host.Reply{},
	}
	m.add(r, r.samples[0], slow, &host.Reply{}, true)
	world.At(slowBy, func() {
		r.open--
		m.add(r, r.samples[1], slow, &host.Reply{At: time.Second, Busy: 2 * time.Second}, false)
	})
	summaries := 0
	m.await(0, m.env.Now()+samplePatience, func() {
		summaries++
		if hosts := m.summary(0).Hosts; len(hosts) != 2 || hosts[0].Name != "silent" || hosts[1].BusyCores != 2 {
			t.Errorf("the hosts are %+v", hosts)
		}
	})
	world.RunFor(samplePatience + slowBy)
	if summaries != 1 {
		t.Errorf("%d summaries", summaries)
	}
}
