package judge

import (
	"testing"
	"time"
)

func TestARestoreMustSoonFindAndKeepTheMachinesThatTheDemandNeeds(t *testing.T) {
	const restoredAt = 6 * time.Second
	for name, c := range map[string]struct {
		reason      string
		after       time.Duration
		found, kept int
		broken      bool
	}{
		"all are found":        {"restored from version 2", time.Second, 30, 30, false},
		"some are not found":   {"restored from version 2", time.Second, 24, 24, true},
		"they are found late":  {"restored from version 2", 11 * time.Second, 30, 30, true},
		"some go afterwards":   {"restored from version 2", time.Second, 30, 24, true},
		"nothing was restored": {"30 box not needed", time.Second, 30, 30, true},
	} {
		e, r := clean(), new(Report)
		e.Demand = 200
		add := func(at time.Duration, reason string, machines int) {
			v, all := e.Versions[len(e.Versions)-1], e.Versions[0].Pool[0]
			v.Version, v.At, v.Reason, v.Pool = v.Version+1, at, reason, nil
			if machines > 0 {
				all.Machines = all.Machines[:machines]
				v.Pool = []Group{all}
			}
			e.Versions = append(e.Versions, v)
		}
		add(restoredAt, c.reason, 0)
		add(restoredAt+c.after, "", c.found)
		add(restoredAt+c.after+time.Second, "", c.kept)
		e.releases(r)
		if r.Failed() != c.broken {
			t.Errorf("%s: the promise counts as broken: %t", name, r.Failed())
		}
	}
}
