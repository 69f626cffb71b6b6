package judge

import (
	"slices"
	"time"
)

// couldNotTell reports whether a local outcome and another client's response fall under "A client that can ask no one"
// in docs/promises.md. That page allows any copy until the client has a way to the registrars again. This allows only
// those sent by the time of the local outcome, or just as the way opens.
func (e *Evidence) couldNotTell(local, other *Copy) bool {
	if !local.Local || !e.askedNoOne(local) {
		return false
	}
	return other.Sent < local.Ended+e.Slack || e.markHeldUp(local, other.Sent)
}

// askedNoOne reports whether the client was stalled, or lacked a way at some time in the half deadline that it has for asking.
func (e *Evidence) askedNoOne(local *Copy) bool {
	from := local.Ended - local.Deadline/2
	return e.stalled(from, local.Ended) >= local.Deadline/4 || !e.hasWay(local.Via, local.Dispatcher, from, local.Ended)
}

// stillNoWay reports whether the client has lacked a way ever since a local outcome, up to the slack.
func (e *Evidence) stillNoWay(local *Copy, at time.Duration) bool {
	for t := local.Ended; t <= at-e.Slack; t += time.Millisecond {
		if e.hasWay(local.Via, "", t, t) {
			return false
		}
	}
	return true
}

// markHeldUp reports whether the client's first way since a local outcome had only just opened. A dispatcher that was
// restarted takes a while after the fault's end to get its version.
func (e *Evidence) markHeldUp(local *Copy, at time.Duration) bool {
	return e.stillNoWay(local, at) && e.anyFault(func(f *Fault) bool {
		inTheWay := f.Role == "dispatcher" && (f.cutsClient(local.Via) || f.cuts("registrar")) || f.Role == "registrar" && f.cuts("dispatcher")
		return inTheWay && local.Ended <= f.Until && f.Until <= at && at-f.Until < 600*time.Millisecond
	})
}

// hasWay reports whether, all through a stretch of time, a client could reach two of the three registrars through
// one dispatcher other than the lost one.
func (e *Evidence) hasWay(client, lost string, from, to time.Duration) bool {
	closed, away := map[string]bool{lost: true}, map[string]bool{}
	for i := range e.Faults {
		f := &e.Faults[i]
		for _, node := range f.Nodes {
			switch gone := f.Kind == "restart"; {
			case f.At > to || e.back(f, node) < from:
			case f.Role == "dispatcher" && (gone || f.cutsClient(client) || f.cuts("registrar")):
				closed[node] = true
			case f.Role == "registrar" && (gone || f.cuts("dispatcher")):
				away[node] = true
			}
		}
	}
	return len(away) < 2 && slices.ContainsFunc(e.Used, func(s Sighting) bool { return s.At <= from && !closed[s.Node] })
}

// back is when a node was of use again. After a start a dispatcher needs a version, and a registrar must vote.
func (e *Evidence) back(f *Fault, node string) time.Duration {
	if f.Until == Never || f.Kind != "kill" && f.Kind != "restart" {
		return f.Until
	}
	signs := e.Used
	if f.Role == "registrar" {
		if signs = e.Voting; signs == nil {
			return f.Until + 6*time.Second // a record doesn't say, so this is from docs/operating.md
		}
	}
	back := Never
	for _, s := range signs {
		if s.Node == node && s.At >= f.Until {
			back = min(back, s.At)
		}
	}
	return back
}
