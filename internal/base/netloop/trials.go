package netloop

import (
	"os"
	"strconv"
	"time"
)

// These choose between the designs that journal/transport.md compares.
var (
	trialLinger    = time.Duration(trial("LINGER_US", 0)) * time.Microsecond // a helper spins for more chores
	trialSpin      = trial("SPIN", 0) == 1                                   // the loop spins for a helper's chore
	trialJoin      = trial("JOIN", 0) == 1                                   // a turn waits for its writes
	trialOverlap   = trial("OVERLAP", 0) == 1                                // a turn leaves its writes to helpers
	trialAll       = trial("ALL_SOCKETS", 0) == 1                            // small frames are chores too
	trialAhead     = trial("READ_AHEAD", 0) == 1                             // a turn doesn't wait for its reads
	bytesPerHelper = trial("HELPER_KB", 256) << 10
	spareBytes     = trial("SPARE_KB", 2048) << 10
)

func trial(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv("TRIAL_" + name)); err == nil {
		return n
	}
	return usual
}
