package judge

import (
	"slices"
	"time"
)

// couldNotTell reports whether a local outcome and another client's response fall under "A client that can ask no one"
// in docs/promises.md: the other copy came before the client had a way to the registrars again.
func (e *Evidence) couldNotTell(local, other *Copy) bool {
	return local.Local && local.Outcome == DeadlineExceeded && e.askedNoOne(local) && e.stillNoWay(local, other.Sent)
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
