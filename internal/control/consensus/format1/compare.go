package format1

import (
	"bytes"
	"slices"
)

// Copy is one member's log, of any format. That of an empty disk is the zero Copy.
type Copy struct {
	// Verified says that it has checksums, or has been compared with the others' already.
	Verified bool
	// Start is the index of its snapshot, and End that of its last entry.
	Start, End uint64
	// TermAt and StateAt give the term and the replayed state at an index from Start to End.
	TermAt  func(index uint64) uint64
	StateAt func(index uint64) ([]byte, error)
}

// Finding is what the other members' copies say of a log of format 1.
type Finding int

// The findings.
const (
	// Confirmed says that no copy contradicts it, and that some have the same states from Verdict.From on.
	Confirmed Finding = iota
	// Alone says that no copy has an entry in common with it.
	Alone
	// Outvoted says that it contradicts Verdict.Opponent's copy, which is verified or has more on its side.
	Outvoted
	// Disputed says that it contradicts Verdict.Opponent's copy, and that either may be the damaged one.
	Disputed
)

// Verdict is a Finding with its details.
type Verdict struct {
	Finding  Finding
	From     uint64
	Opponent int
}

// Compare judges one member's log by the copies of all the members, its own among them.
func Compare(copies []Copy, self int) Verdict {
	against := opponents(copies, self)
	for _, i := range against {
		theirs := opponents(copies, i)
		seconded := slices.ContainsFunc(against, func(j int) bool { return j != i && !slices.Contains(theirs, j) })
		if copies[i].Verified || seconded && len(theirs) < len(against) {
			return Verdict{Finding: Outvoted, Opponent: i}
		}
	}
	if len(against) > 0 {
		return Verdict{Finding: Disputed, Opponent: against[0]}
	}
	var firsts []uint64
	for i, other := range copies {
		if first, _, ok := shared(copies[self], other); ok && i != self {
			firsts = append(firsts, first)
		}
	}
	if len(firsts) == 0 {
		return Verdict{Finding: Alone}
	}
	return Verdict{Finding: Confirmed, From: slices.Min(firsts)}
}

// opponents returns the members whose copies contradict one member's.
func opponents(copies []Copy, member int) (found []int) {
	for i, other := range copies {
		if i != member && contradict(copies[member], other) {
			found = append(found, i)
		}
	}
	return found
}

// shared returns the first and the last index at which two logs have the same entry, if there is one. Raft makes them
// equal up to there.
func shared(a, b Copy) (first, last uint64, ok bool) {
	if a.End == 0 || b.End == 0 {
		return 0, 0, false
	}
	first = max(a.Start, b.Start)
	for last = min(a.End, b.End); last >= first; last-- {
		if a.TermAt(last) == b.TermAt(last) {
			return first, last, true
		}
	}
	return 0, 0, false
}

// contradict reports whether two logs lead to different states where they should be equal. The last shared entry isn't
// enough to look at, since an entry can overwrite what is wrong in a snapshot.
func contradict(a, b Copy) bool {
	differ := func(index uint64) bool {
		x, errX := a.StateAt(index)
		y, errY := b.StateAt(index)
		return errX != nil || errY != nil || !bytes.Equal(x, y)
	}
	first, last, ok := shared(a, b)
	return ok && (differ(first) || differ(last))
}
