package members

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/registrar"
)

// handoverWaitsFor says what the next step of the handover waits for, or returns "".
func (d *Driver) handoverWaitsFor() string {
	if waitsFor := d.spreadWaitsFor(); waitsFor != "" {
		return waitsFor
	}
	switch d.lineup.Step {
	case config.Connecting:
		return d.connectingWaitsFor()
	case config.Copying:
		return d.copyingWaitsFor()
	default:
		return ""
	}
}

// spreadWaitsFor names the nodes that keep the lineup from having spread, or returns "".
func (d *Driver) spreadWaitsFor() string {
	if d.spread {
		return ""
	}
	if behind := d.uninformed(); len(behind) > 0 {
		return strings.Join(behind, ", ") + " to hear of it" + d.advice(behind)
	}
	if waitsFor := d.rivalsWaitFor(); waitsFor != "" {
		return waitsFor
	}
	d.spread = true
	for _, c := range d.contacts {
		c.hurry()
	}
	return ""
}

// rivalsWaitFor holds the copies up while the old voters may have a majority that knows nothing of them: the silent ones, together with
// the processes that unproven ones have replaced. A refused connection shows nothing, since a firewall can refuse too.
func (d *Driver) rivalsWaitFor() string {
	if d.lineup.Step != config.Copying || d.cluster.Lists().SilentStopped {
		return ""
	}
	if silent := d.shortOfMajority(d.lineup.Addrs, (*contact).answers); silent != "" {
		return silent + " to hand the IDs over"
	}
	unsure := d.shortOfMajority(d.lineup.Addrs, func(c *contact) bool { return c.answers() && c.isTold() && !c.account.Unproven })
	if unsure != "" {
		return unsure + " to answer, each with its own folder. If their old processes can never run on, as they could behind a partition, " +
			"say so with " + forget
	}
	return ""
}

// advice says what to do about dispatchers that hold a handover up, though they have left the membership.
func (d *Driver) advice(behind []string) string {
	gone := without(behind, namesOf(d.cluster.Dispatchers()))
	if len(gone) == 0 {
		return ""
	}
	return ". If " + strings.Join(gone, ", ") + " can never run on, as a paused one could, say so with " + forget
}

// connectingWaitsFor holds the handover up until it would cost no dispatcher its majority.
func (d *Driver) connectingWaitsFor() string {
	if late := d.shortOfMajority(d.lineup.Next, (*contact).counts); late != "" {
		return late + " to answer"
	}
	for _, addr := range without(d.lineup.Next, d.lineup.Addrs) {
		if !d.contact(addr).counts() {
			return addr + " to answer"
		}
		losesNothing := func(r report) bool { return r.reaches(addr) || r.cutOff || d.env.Now()-r.at >= silentAfter }
		if apart := d.dispatchersNot(losesNothing); len(apart) > 0 {
			return strings.Join(apart, ", ") + " to reach " + addr
		}
	}
	if apart := d.shortOfMajority(d.lineup.Next, (*contact).isAccepted); apart != "" {
		return apart + " to reach the other registrars, and be reached by them"
	}
	return ""
}

func (r report) reaches(addr string) bool {
	return slices.ContainsFunc(r.registrars, func(x config.RegistrarReport) bool { return x.Addr == addr && x.Answering })
}

// copyingWaitsFor holds it up until every ID is at a majority of the next registrars, and a majority of them can vote.
func (d *Driver) copyingWaitsFor() string {
	copying := d.registrarsNot(d.lineup.Copiers(), (*contact).hasCopied)
	if len(copying) > 0 && d.shortOfMajority(d.lineup.Next, (*contact).hasCopied) != "" {
		return strings.Join(copying, ", ") + " to copy the IDs" + d.memoryAdvice()
	}
	if late := d.shortOfMajority(d.lineup.Next, (*contact).canVote); late != "" {
		return late + " to be able to vote"
	}
	return ""
}

// memoryAdvice says for how long a removal must wait after a loss of memory. Those that stay copy only from whole registrars.
func (d *Driver) memoryAdvice() string {
	var memories []time.Duration
	for _, addr := range d.lineup.Addrs {
		if c := d.contact(addr); c.answers() {
			memories = append(memories, c.account.Remembers)
		}
	}
	slices.Sort(memories)
	spare := len(memories) - (len(d.lineup.Addrs)+1)/2
	if len(d.lineup.Next) >= len(d.lineup.Addrs) || spare < 0 || memories[spare] >= registrar.Recent {
		return ""
	}
	left := (registrar.Recent - memories[spare]).Round(time.Second)
	return fmt.Sprintf(". They can do so %v after most registrars lost their memory, which is in about %v", registrar.Recent, left)
}

// dispatchersNot names the dispatchers of the membership whose last report doesn't match.
func (d *Driver) dispatchersNot(match func(report) bool) (names []string) {
	for _, x := range d.cluster.Dispatchers() {
		r, heard := d.reports[x.Name]
		if !heard {
			r.at = d.began
		}
		if !match(r) {
			names = append(names, x.Name)
		}
	}
	return names
}

// registrarsNot returns those of the lineup's addresses whose registrars don't match.
func (d *Driver) registrarsNot(addrs []string, match func(*contact) bool) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return match(d.contact(addr)) })
}

// shortOfMajority lists the registrars that don't match, or returns "" if a majority does.
func (d *Driver) shortOfMajority(addrs []string, match func(*contact) bool) string {
	if late := d.registrarsNot(addrs, match); 2*len(late) >= len(addrs) {
		return strings.Join(late, ", ")
	}
	return ""
}
