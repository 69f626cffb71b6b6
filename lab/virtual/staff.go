package virtual

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// reviewEvery is long enough for the kernel's count of CPU time to be exact to a few percent.
	reviewEvery = 100 * time.Millisecond
	maxBackoff  = 32
)

// staffing fits the number of threads to the cores that the host really gives. A thread that loses its core in the
// middle of a lane stalls all the others, so eight threads on a busy host were slower than one.
type staffing struct {
	threads   int
	wall, had time.Duration // since the last review; had is summed over the threads
	// After backoff reviews in a row with no thread held up, it tries more threads. That number grows, up to maxBackoff,
	// each time that they prove too many.
	calm, backoff int
}

// count returns how many threads to hire. It starts with the most.
func (s *staffing) count(most int) int {
	if s.threads == 0 || s.threads > most {
		s.threads = most
	}
	return s.threads
}

// note takes in a stretch of wall time, and how long the threads ran or chose to sleep in it.
func (s *staffing) note(wall, had time.Duration) {
	s.wall, s.had = s.wall+wall, s.had+had
	if s.wall < reviewEvery {
		return
	}
	cores := int(float64(s.had)/float64(s.wall)*1.04 + 0.25)
	s.wall, s.had = 0, 0
	if cores < s.threads {
		s.threads, s.calm, s.backoff = max(1, cores), 0, min(2*s.backoff+2, maxBackoff)
	} else {
		s.calm++
		if s.calm > s.backoff {
			s.threads, s.calm, s.backoff = s.threads+1+s.threads/4, 0, s.backoff*3/4
		}
	}
}

// threadTime is how long the process's threads have run, or chosen to sleep.
func (w *World) threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // Linux always has this clock
	return time.Duration(t.Nano() + w.slept.Load())
}
