package members

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
)

// Controllers that return with disks from before they were replaced, or got company, are a majority by those disks. Only nodes
// outside the log can tell them otherwise. So each change of the controllers ends with a new lineup (succession.go), and a majority
// that has restarted takes no part until a Restart has found no later lineup than its own.

const (
	// heardFor is how long a Restart relies on an answer. Controllers may wait for each other for days, and be replaced meanwhile.
	heardFor = 5 * time.Second
	// toldWithin outlasts the longest pause between two dials of a registrar by any leader or dispatcher that can reach it.
	toldWithin = silentAfter + hurriedAskEvery
)

// Restart finds out whether the members have changed since the log with which a majority of controllers has restarted.
type Restart struct {
	env        node.Env
	registrars *canvass
	// later has the highest lineup that each registrar has shown. It is kept even if that registrar then stops.
	later map[string]uint64
	// blankSince is when each registrar was first found to be stopped, or to have restarted too.
	blankSince  map[string]time.Duration
	dispatchers map[string]sighting
	led         span // in which registrars have told a founder of a leader
}

// sighting is the number of the lineup that a dispatcher used at a time.
type sighting struct {
	lineup uint64
	at     time.Duration
}

// NewRestart returns one that asks nothing until Obstacle is called.
func NewRestart(env node.Env) *Restart {
	return &Restart{
		env: env, registrars: newCanvass(env, "", func() {}), led: span{first: node.Never},
		later: map[string]uint64{}, blankSince: map[string]time.Duration{}, dispatchers: map[string]sighting{},
	}
}

// HearDispatcher takes the number of the lineup in the version that a running dispatcher uses.
func (r *Restart) HearDispatcher(name string, lineup uint64) {
	r.dispatchers[name] = sighting{lineup, r.env.Now()}
}

// Obstacle says why controllers whose log ends with these members may not take part yet, or returns "".
func (r *Restart) Obstacle(l Lists, dispatchers []config.Dispatcher) string {
	own := l.lineup()
	r.registrars.ask(own.All())
	if addr := r.registrarAhead(own); addr != "" {
		return fmt.Sprintf("saved versions were lost, or these controllers were replaced: registrar %s knows of a later restore or change of the members. "+
			"If the cluster has other controllers now, let those reach this one, or stop it. "+
			"Otherwise stop them all, and run 'larkspur restore' with the latest folder or backup", addr)
	}
	unheard := r.unheard(own)
	if len(unheard) == 0 || r.mostAreNotAhead(dispatchers, own) {
		return ""
	}
	return fmt.Sprintf("waiting for registrar %s, or most of the dispatchers that were running, to show that the controllers haven't been changed",
		strings.Join(unheard, " or "))
}

// registrarAhead returns a registrar that has shown a later lineup of the same cluster, or "".
func (r *Restart) registrarAhead(own config.Lineup) string {
	for _, addr := range own.All() {
		if theirs := r.registrars.replies[addr].Lineup; theirs.Founded == own.Founded {
			r.later[addr] = max(r.later[addr], theirs.Number)
		}
		if r.later[addr] > own.Number {
			return addr
		}
	}
	return ""
}

// unheard returns the voters that may yet show a later lineup, or nil if they are a minority.
//
// A briefed registrar knows every lineup that a leader has counted on it to know. One that is stopped or has restarted knows
// nothing, and after a power cut all are like that. So those count too, once any leader or dispatcher has had time to tell them.
func (r *Restart) unheard(own config.Lineup) []string {
	now, voters := r.env.Now(), own.Voters()
	var unheard []string
	for _, addr := range voters {
		reply, replied := r.registrars.replies[addr]
		heardLately := replied && now-reply.at <= heardFor
		isSilent := !heardLately || (reply.err != nil && !isStopped(reply.err))
		if _, wasBlank := r.blankSince[addr]; isSilent || !wasBlank {
			r.blankSince[addr] = now
		}
		knows := !isSilent && reply.Briefed && reply.Lineup.Founded == own.Founded
		if !knows && now-r.blankSince[addr] < toldWithin {
			unheard = append(unheard, addr)
		}
	}
	if 2*len(unheard) < len(voters) {
		return nil
	}
	return unheard
}

// mostAreNotAhead reports whether over half of a membership uses no later lineup. Then none has spread (spread.go).
func (r *Restart) mostAreNotAhead(dispatchers []config.Dispatcher, own config.Lineup) bool {
	notAhead := slices.DeleteFunc(namesOf(dispatchers), func(name string) bool {
		s, seen := r.dispatchers[name]
		return !seen || r.env.Now()-s.at > heardFor || s.lineup > own.Number
	})
	return 2*len(notAhead) > len(dispatchers)
}
