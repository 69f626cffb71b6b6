package registrar

import (
	"slices"
	"strings"

	"larkspur/internal/base/sets"
)

// Where too few peers can speak for a replacement, the old processes may still be a majority behind a partition. But they answer no
// ID without a dispatcher. So each registrar tells its peers of its users, which are the dispatchers that are connected to it, and the
// peers tell the next run at that address. That one waits until each has come over to it, or for the operator's word.
//
// Users aren't kept on disk, since dispatchers may have other names after a restart of every node.

// nameList is names, each followed by a zero byte.
type nameList string

// userList returns the registrar's users. One that has been told to stop has none to pass on.
func (s *Server) userList() nameList {
	if s.tenure.held.ID == 0 || s.stop != nil {
		return ""
	}
	var names []string
	for _, n := range s.sessions {
		if h := n.word; h != nil && h.Dispatcher != "" && h.Lineup.Founded == s.briefing.lineup.Founded {
			names = append(names, h.Dispatcher+"\x00")
		}
	}
	slices.Sort(names)
	return nameList(strings.Join(slices.Compact(names), ""))
}

func (l nameList) appendTo(b []byte) []byte { return append(le.AppendUint32(b, uint32(len(l))), l...) }

func cutNameList(b []byte) (l nameList, rest []byte, ok bool) {
	if len(b) < 4 || int(le.Uint32(b)) > len(b)-4 {
		return "", nil, false
	}
	end := 4 + le.Uint32(b)
	return nameList(b[4:end]), b[end:], true
}

// earlierUsers says of each dispatcher that a run without tenure has heard of, whether it has come to that run.
type earlierUsers map[string]bool

func (u earlierUsers) expect(l nameList) {
	for name := range strings.SplitSeq(string(l), "\x00") {
		if name != "" && !u[name] {
			u[name] = false
		}
	}
}

// absentUsers returns the dispatchers that may still use an earlier process at this address.
func (s *Server) absentUsers() []string {
	if slices.Contains(s.briefing.lineup.Vouched, s.run) {
		return nil
	}
	return slices.DeleteFunc(sets.Sorted(s.tenure.users), func(name string) bool { return s.tenure.users[name] })
}

// AdviceOn says what is needed of dispatchers that may serve on with other registrars.
func AdviceOn(absent []string) string {
	return strings.Join(absent, ", ") + " to connect. If they can never run on with the old registrars, as they could behind a partition, " +
		"say so with 'larkspur members forget'"
}
