package members_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"larkspur/lab/long"
)

// rollBack has the hosts of up to two addresses return behind a partition with most dispatchers, on disks from before they were replaced
// there. Either side may have the controllers.
func (s *splitter) rollBack() {
	s.await("led", time.Minute, func() bool { return s.leader() != "" })
	voters := slices.Clone(s.saved.Settings.Registrars)
	s.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	s.far, s.behind = maps.Clone(s.near), slices.Clone(splitDispatchers[:2])
	if s.IntN(3) == 0 {
		s.behind = append(s.behind, firstControllers...)
	}
	s.part()
	old := map[string]*folder{}
	for _, addr := range voters[:2] {
		f := s.folderOf(s.far[addr])
		old[addr] = f.copy()
		old[addr].host, old[addr].reboots = f.host, f.reboots+uint64(s.IntN(4)/3)
	}
	for _, addr := range voters[:2] {
		s.replace(addr)
		s.race(pick(s, []time.Duration{time.Second, 10 * time.Second, 10 * time.Second}))
	}
	for _, addr := range voters[:2] {
		for _, heal := range s.heals { // they are cut again at once, with this host on the other side
			heal()
		}
		s.heals = nil
		s.behind, s.folders[s.far[addr]] = append(s.behind, s.far[addr]), old[addr]
		s.restart(s.far[addr])
		s.race(pick(s, []time.Duration{0, 8 * time.Second}))
	}
	s.race(15 * time.Second)
	s.mend()
}

func TestNoIDIsWonTwiceWhenReplacedHostsReturnOnOldDisks(t *testing.T) {
	long.Test(t)
	for seed := range *schedules {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSplitter(t, seed)
			for range 2 {
				s.race(10 * time.Second)
				s.rollBack()
			}
		})
	}
}
