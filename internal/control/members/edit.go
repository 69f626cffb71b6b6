package members

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
)

// Max is the most controllers, and the most registrars, that an edit may lead to.
const Max = 9

// Edit is an operator's change of the members. With both Add and Remove it is a move.
type Edit struct {
	Role   node.Role `json:"role,omitempty"` // controller or registrar
	Add    string    `json:"add,omitempty"`  // an address
	Remove string    `json:"remove,omitempty"`
	// Withdraw turns back the change that is under way. It goes alone.
	Withdraw bool `json:"withdraw,omitempty"`
	// Forget is the operator's word that every dispatcher which has left the membership has stopped for good, and so has every
	// registrar that the cluster now waits for: those that were replaced, and those that are silent in a handover. It goes alone too.
	Forget bool `json:"forget,omitempty"`
	// ReleaseIDs is the operator's word that every gateway and proxy which is silent has stopped for good, so that the registrars may
	// let its last IDs expire. It goes alone too.
	ReleaseIDs bool `json:"release_ids,omitempty"`
	// About says which processes either word is about. Only a word that can't have been held up may lack it, as in a simulation.
	About *Subjects `json:"about,omitempty"`
}

// Vetted is an edit whose newcomer has been asked whether it can join.
type Vetted struct {
	edit  Edit
	unfit error
}

func (e Edit) check() error {
	switch {
	case e.Withdraw && e != Edit{Withdraw: true}, e.Forget && e != Edit{Forget: true, About: e.About},
		e.ReleaseIDs && e != Edit{ReleaseIDs: true, About: e.About}:
		return errors.New("withdraw, forget and release_ids each go alone, with no role and no address")
	case e.About != nil && !e.IsWord():
		return errors.New("about goes only with forget or release_ids")
	case e.Withdraw, e.Forget, e.ReleaseIDs:
	case e.Role != node.Controller && e.Role != node.Registrar:
		return fmt.Errorf("the role must be controller or registrar, not %q", e.Role)
	case e.Add == "" && e.Remove == "":
		return errors.New("it names no address to add or to remove")
	}
	return nil
}

func (e Edit) String() string {
	switch {
	case e.Add != "" && e.Remove != "":
		return fmt.Sprintf("moving %s %s to %s", e.Role, e.Remove, e.Add)
	case e.Add != "":
		return fmt.Sprintf("adding %s %s", e.Role, e.Add)
	case e.Remove != "":
		return fmt.Sprintf("removing %s %s", e.Role, e.Remove)
	}
	return fmt.Sprintf("withdrawing a change of the %ss", e.Role)
}

// between returns the edit that leads from one list to the next.
func between(role node.Role, addrs, next []string) Edit {
	return Edit{Role: role, Add: strings.Join(without(next, addrs), ", "), Remove: strings.Join(without(addrs, next), ", ")}
}

// after returns a list as the edit leaves it. A newcomer takes the place of the one that it replaces.
func (e Edit) after(addrs []string) ([]string, error) {
	next, place := slices.Clone(addrs), slices.Index(addrs, e.Remove)
	switch {
	case slices.Contains(addrs, e.Add):
		return nil, fmt.Errorf("%s is a %s already", e.Add, e.Role)
	case e.Remove == "":
		next = append(next, e.Add)
	case place < 0:
		return nil, fmt.Errorf("%s isn't one of the %ss, which are %s", e.Remove, e.Role, strings.Join(addrs, ", "))
	case e.Add == "":
		next = slices.Delete(next, place, place+1)
	default:
		next[place] = e.Add
	}
	if len(next) == 0 || len(next) > max(Max, len(addrs)-1) {
		return nil, fmt.Errorf("it would leave %d %ss, and there must be from 1 to %d", len(next), e.Role, Max)
	}
	if i := slices.IndexFunc(next, isWildcard); i >= 0 {
		return nil, fmt.Errorf("other hosts can't dial %s: a %s needs a host's name or address", next[i], e.Role)
	}
	return next, nil
}

func isWildcard(addr string) bool {
	host, _, err := net.SplitHostPort(addr)
	return err == nil && (host == "" || net.ParseIP(host).IsUnspecified())
}

// Vet asks an edit's newcomer, if it has one, whether it can join. It may call done at once.
func (d *Driver) Vet(e Edit, done func(Vetted)) {
	switch err := e.check(); {
	case (e.Role == node.Registrar || e.Forget) && d.env.Now() < d.began+askEvery: // it has yet to find out which registrars answer
		d.env.NewTimer(func() { d.Vet(e, done) }).Set(d.began + askEvery)
	case err != nil || e.Add == "":
		done(Vetted{e, err})
	default:
		d.askNewcomer(e, d.env.Now()+silentAfter, done)
	}
}

// askNewcomer tries again until a time, since a script gives its command just after it has started the newcomer.
func (d *Driver) askNewcomer(e Edit, until time.Duration, done func(Vetted)) {
	probe := d.probeRegistrar
	if e.Role == node.Controller {
		probe = d.member.Probe
	}
	probe(e.Add, func(err error) {
		switch now := d.env.Now(); {
		case err == nil:
			done(Vetted{edit: e})
		case now < until:
			d.env.NewTimer(func() { d.askNewcomer(e, until, done) }).Set(now + hurriedAskEvery)
		default:
			done(Vetted{e, fmt.Errorf("%s can't be added: %w", e.Add, err)})
		}
	})
}

// Begin returns the lists that start an edit and a note for the version, or why it is refused. It changes nothing itself.
func (d *Driver) Begin(v Vetted) (next Lists, note string, err error) {
	l, e := d.cluster.Lists(), v.edit
	ago, outdated := d.checkWord(e)
	switch err := cmp.Or(e.check(), outdated); {
	case err != nil:
		return l, "", err
	case e.Withdraw:
		return d.withdraw(l)
	case e.ReleaseIDs:
		l = l.atStep(l.Handover.Step)
		l.Handover.Released, l.Handover.ReleasedBy = l.Handover.Number, d.uptimes(ago)
		return l, "the IDs of silent gateways and proxies may expire", nil
	case e.Forget:
		next, note = d.forget(l)
		return next, note, nil
	case l.Changing():
		return l, "", fmt.Errorf("the cluster is still %s: wait for that, or withdraw it", l.underWay())
	case e.Role == node.Controller:
		next, err = d.beginControllers(l, v)
		return next, e.String(), err
	}
	next, err = d.beginRegistrars(l, v)
	return next, e.String(), err
}

// forget returns the lists once the operator has said that everything has stopped for which the cluster now waits.
func (d *Driver) forget(l Lists) (next Lists, note string) {
	l.PastMemberships, l.Dismissed = d.withoutLeavers(l.PastMemberships), nil
	next, note = d.withoutOldVoters(l)
	if note != "" {
		next.Dismissed = without(next.Dismissed, d.registrarsNot(l.Registrars, (*contact).answers))
		next, _ = d.vouched(next)
		return next, note
	}
	next, note = d.vouched(l)
	if d.waitsFor != "" && d.waitsFor == d.rivalsWaitFor() {
		next.SilentStopped = true
		return next, "the old registrars that aren't heard are known to have stopped"
	}
	return next, cmp.Or(note, "the dispatchers that have left are known to have stopped")
}

func (l Lists) underWay() Edit {
	if l.NextControllers != nil {
		return between(node.Controller, l.Controllers, l.NextControllers)
	}
	return between(node.Registrar, l.Registrars, l.Handover.Next)
}

func (d *Driver) beginControllers(l Lists, v Vetted) (Lists, error) {
	l.Controllers = d.member.Roster().Voters()
	next, err := v.edit.after(l.Controllers)
	if err != nil {
		return l, err
	}
	l.NextControllers = next
	return l, errors.Join(v.unfit, d.member.CheckAddrs(), d.member.CheckMajority(next))
}

func (d *Driver) beginRegistrars(l Lists, v Vetted) (Lists, error) {
	next, err := v.edit.after(l.Registrars)
	if err != nil {
		return l, err
	}
	silent := d.registrarsNot(l.Registrars, (*contact).answers)
	if 2*len(silent) >= len(l.Registrars) {
		return l, fmt.Errorf("a majority of the registrars must hand the IDs over, and the leader gets no answer from %s", strings.Join(silent, " and "))
	}
	if staying := without(silent, []string{v.edit.Remove}); 2*len(staying) >= len(next) {
		return l, fmt.Errorf("%d registrars would have no majority without %s, which doesn't answer", len(next), strings.Join(staying, " and "))
	}
	past := union(l.PastRegistrars, union(l.Registrars, next))
	l.Handover.Next, l.PastRegistrars = next, past[max(0, len(past)-maxPastRegistrars):]
	return l.atStep(config.Connecting), v.unfit
}

func (d *Driver) withdraw(l Lists) (next Lists, note string, err error) {
	note = "no longer " + l.underWay().String()
	switch voters := d.member.Roster().Voters(); {
	case !l.Changing():
		return l, "", errors.New("no change of the members is under way")
	case l.NextControllers != nil && len(without(l.Controllers, voters)) == 0:
		l.NextControllers = l.Controllers
		return l, note, nil
	case l.NextControllers != nil:
		l.NextControllers = voters
		return l, "a controller has left already, so the controllers stay as they now are", nil
	case l.Handover.Step == config.Switching:
		return l, "", errors.New("the next registrars vote already: let the change finish, and then reverse it")
	}
	return l.endedWith(l.Registrars), note, nil // they have been the voters all along
}
