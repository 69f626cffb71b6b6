package turns

import "time"

// A dispatcher's first loop spends a quarter to a half of its time in writes, which need none of its state. Another thread does them
// for a few percent more CPU in all, so the loop gives them away only while it is short of time (journal/a-dispatchers-cores.md).
const (
	// A loop is strained from when it has been at work for strainedShare of about strainMemory, until that is under easedShare.
	// Giving its writes away doesn't take it from the one to the other. On a crowded host a helper's wake-ups take the core from
	// the loop itself, so neither a burst nor a load that the loop carries alone may begin it (journal/floods.md).
	strainedShare, easedShare = 0.88, 0.35
	strainMemory              = 500 * time.Millisecond
	longestTurn               = 10 * time.Millisecond
	// strainCores is the fewest cores of which the gateway's fronts always leave one for a helper.
	strainCores = 3
)

// Strain says whether a loop should leave all of its writes to helpers.
type Strain struct {
	at, inTurns time.Duration // at the last review
	share       float64
	on          bool
}

// Review follows each turn. It takes the sum of the loop's turns, and the cores of its process.
func (s *Strain) Review(now, inTurns time.Duration, cores int) {
	// A pause within one turn says nothing of the load, so no turn counts for more than longestTurn.
	worked := inTurns - s.inTurns
	idle := max(now-s.at-worked, 0)
	worked = min(worked, longestTurn)
	s.share = (s.share*float64(strainMemory) + float64(worked)) / float64(strainMemory+worked+idle)
	s.at, s.inTurns = now, inTurns
	s.on = cores >= strainCores && (s.share > strainedShare || (s.on && s.share > easedShare))
}

// On reports whether the loop is strained.
func (s *Strain) On() bool { return s.on }
