package members_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/members"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/long"
)

// splitter cuts registrars and dispatchers off from the controllers, again and again. They run on, while those that remain are
// restarted, replaced and restored. The operator gives the word only when it is true.
type splitter struct {
	*cluster
	*rand.Rand
	keys      uint64
	processes int
	addrOf    map[string]string // by process
	// near and far have the process to which each address leads, on the controllers' side and behind the partition.
	near, far map[string]string
	behind    []string
	heals     []func()
	backup    []byte // from before the partition
	// spare has, by address, the folders that no process uses: those of earlier ones, and copies.
	spare map[string][]*folder
	// births has those of the keys so far, if they are timed. They are then sent again later, as if they were new.
	births  []uint32
	isTimed bool
}

var splitAddrs, splitDispatchers = names("r", 6), names("d", 3)

func newSplitter(t *testing.T, seed uint64) *splitter {
	s := &splitter{
		cluster: newClusterWith(t, seed, len(splitAddrs), len(splitDispatchers), newFolders(len(splitAddrs))), Rand: rand.New(rand.NewPCG(seed, 1)),
		addrOf: map[string]string{}, near: map[string]string{}, spare: map[string][]*folder{},
	}
	for _, addr := range splitAddrs {
		s.addrOf[addr], s.near[addr] = addr, addr
	}
	s.resolve = func(from, addr string) string {
		if slices.Contains(s.behind, from) {
			return cmp.Or(s.far[addr], addr)
		}
		return cmp.Or(s.near[addr], addr)
	}
	return s
}

func pick[T any](s *splitter, from []T) T { return from[s.IntN(len(from))] }

func (s *splitter) folderOf(process string) *folder { return s.folders[process].(*folder) }

// race has every dispatcher try for the same new keys, for that long.
func (s *splitter) race(length time.Duration) {
	for end := s.Now() + length; s.Now() < end; s.RunFor(250 * time.Millisecond) {
		s.keys++
		var tries []*attempt
		var born uint32
		if s.isTimed {
			born = uint32(s.Now()/time.Second) + 1
			s.births = append(s.births, born)
			earlier := len(s.births) - 1 - s.IntN(min(len(s.births), 200))
			s.reserveBorn(pick(s, splitDispatchers), uint64(earlier+1), s.Now(), s.births[earlier])
		}
		for _, d := range splitDispatchers {
			tries = append(tries, s.reserveBorn(d, s.keys, s.Now(), born))
			s.RunFor(10 * time.Millisecond)
		}
		s.At(s.Now()+time.Second, func() {
			tries = slices.DeleteFunc(tries, func(a *attempt) bool { return a.verdict != won })
			if len(tries) > 1 {
				s.t.Errorf("at %v, both %s and %s won key %d", tries[0].sent, tries[0].by, tries[1].by, tries[0].key)
			}
		})
		if s.t.Failed() {
			s.t.FailNow()
		}
	}
}

// part cuts every running node off from those on the other side. It is called again after each start.
func (s *splitter) part() {
	near := slices.DeleteFunc(slices.Sorted(maps.Keys(s.nodes)), func(name string) bool { return slices.Contains(s.behind, name) })
	for _, name := range s.behind {
		s.heals = append(s.heals, s.cut(name, near...))
	}
}

func (s *splitter) restart(names ...string) {
	s.t.Logf("%v: restarting %v", s.Now(), names)
	s.start(names...)
	s.part()
}

// replace gives an address to a new process on the controllers' side. The one that had it runs on if it is behind the partition.
func (s *splitter) replace(addr string) {
	old := s.near[addr]
	f := &folder{keepsakes: map[string][]byte{}}
	kind := pick(s, []string{"an empty folder", "an empty folder", "a snapshot", "an earlier folder", "an orderly move", "a stopped copy"})
	switch isBehind := slices.Contains(s.behind, old); {
	case kind == "an orderly move" && !isBehind:
		s.kill(old)
		s.registrars[old].Ended()
		f = s.folderOf(old).copy()
	case kind == "a stopped copy" && isBehind:
		s.kill(old)
		s.registrars[old].Ended()
		f = s.folderOf(old).copy()
		s.restart(old)
	case kind == "a snapshot":
		f = s.folderOf(old).copy()
	case kind == "an earlier folder" && len(s.spare[addr]) > 0:
		f, s.spare[addr] = s.spare[addr][0], s.spare[addr][1:]
	}
	if !slices.Contains(s.behind, old) {
		s.retire(old)
	}
	s.processes++
	name := fmt.Sprint(addr, ".", s.processes)
	f.host = cmp.Or(f.host, name)
	s.t.Logf("%v: %s replaces %s, with %s", s.Now(), name, old, kind)
	s.addrOf[name], s.near[addr], s.folders[name] = addr, name, f
	s.restart(name)
}

func (s *splitter) retire(process string) {
	s.kill(process)
	addr := s.addrOf[process]
	s.spare[addr] = append(s.spare[addr], s.folderOf(process))
	delete(s.nodes, process)
}

// restoreWith restores the backup, and names those registrars in their flags.
func (s *splitter) restoreWith(given []string) {
	s.t.Logf("%v: restoring with %v", s.Now(), given)
	s.kill(firstControllers...)
	restored, err := store.Restore(s.backup, s.backup, time.Unix(1000, 0).Add(s.Now()))
	s.must(err)
	s.must(s.disks["c0"].Save(consensus.Refound(3, restored.Version.Number, restored.Snapshot)))
	s.flagged = given
	s.restart(firstControllers...)
	s.race(10 * time.Second)
}

func (s *splitter) episode() {
	s.await("led", time.Minute, func() bool { return s.leader() != "" })
	s.backup = s.controllers[s.leader()].Snapshot()
	voters := s.saved.Settings.Registrars
	s.far, s.behind = maps.Clone(s.near), slices.Clone(splitDispatchers[:1+s.IntN(2)])
	for _, addr := range voters {
		if s.IntN(3) > 0 {
			s.behind = append(s.behind, s.near[addr])
		}
	}
	s.t.Logf("%v: cutting off %v", s.Now(), s.behind)
	s.part()
	for range 5 {
		switch addr, n := pick(s, voters), s.IntN(10); {
		case n < 6:
			s.replace(addr)
		case n < 8:
			s.restart(s.near[addr])
		case n < 9:
			s.restart(pick(s, append(slices.Concat(s.behind, firstControllers), "d2")))
		default:
			given := slices.Clone(splitAddrs)
			s.Shuffle(len(given), func(i, j int) { given[i], given[j] = given[j], given[i] })
			s.restoreWith(pick(s, [][]string{voters, given[:3], without(splitAddrs, voters)}))
		}
		s.race(pick(s, []time.Duration{0, 0, time.Second, 8 * time.Second}))
	}
	s.race(10 * time.Second)
	s.mend()
}

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(x string) bool { return slices.Contains(some, x) })
}

// mend ends the partition, stops the processes that have been replaced, and gives the word whenever the leader asks for it.
func (s *splitter) mend() {
	wasBehind := s.behind
	s.behind = nil
	for _, heal := range s.heals {
		heal()
	}
	s.heals = nil
	s.race(pick(s, []time.Duration{0, 8 * time.Second}))
	for _, name := range wasBehind {
		if addr := s.addrOf[name]; addr != "" && s.near[addr] != name {
			s.retire(name)
		}
	}
	s.restart(splitDispatchers...) // as they must after some restores
	for range 20 {
		s.race(3 * time.Second)
		switch change := s.underWay(); {
		case change != nil && change.NeedsOperator:
			s.t.Logf("%v: giving the word, for %s", s.Now(), change.WaitsFor)
			releases := strings.Contains(change.WaitsFor, "release-ids") // which is true too, since every earlier dispatcher has been killed
			s.must(s.edit(members.Edit{Forget: !releases, ReleaseIDs: releases}))
		case change == nil && slices.ContainsFunc(s.attempts[len(s.attempts)-len(splitDispatchers):], func(a *attempt) bool { return a.verdict == won }):
			return
		}
	}
	s.t.Fatalf("no ID is won, and the leader waits for %q", s.waitsFor())
}

func TestNoIDIsWonTwiceUnderReplacementsPartitionsAndRestores(t *testing.T) {
	long.Test(t)
	for seed := range *schedules {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSplitter(t, seed)
			for range 5 {
				s.episode()
				s.RunFor(registrar.LookBack)
			}
		})
	}
}

// Plain IDs would win again here, whenever most registrars have lost their folders.
func TestNoTimedIDIsEverWonAgainUnderReplacementsPartitionsAndRestores(t *testing.T) {
	long.Test(t)
	for seed := range (*schedules + 2) / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSplitter(t, seed)
			s.isTimed = true
			for range 5 {
				s.episode()
				s.RunFor(registrar.LookBack)
			}
			first := map[uint64]*attempt{}
			for _, a := range s.attempts {
				if earlier := first[a.key]; a.verdict == won && earlier != nil {
					t.Fatalf("key %d was won at %v and at %v", a.key, earlier.sent, a.sent)
				} else if a.verdict == won {
					first[a.key] = a
				}
			}
		})
	}
}

// resolver is an Env whose dials go by the cluster's own list of names.
type resolver struct {
	node.Env
	cluster *cluster
}

func (r resolver) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	if r.cluster.resolve != nil {
		addr = r.cluster.resolve(r.Self().Name, addr)
	}
	return r.Env.Dial(addr, role, h)
}
