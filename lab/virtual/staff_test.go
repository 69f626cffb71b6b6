package virtual

import (
	"testing"
	"time"
)

func TestThreadsFollowTheCoresThatAreFree(t *testing.T) {
	var s staffing
	for _, free := range []int{8, 3, 1, 8} {
		right := 0
		for range 500 {
			threads := s.count(8)
			s.note(reviewEvery, reviewEvery*time.Duration(min(threads, free)))
			if threads == free {
				right++
			}
		}
		if right < 400 {
			t.Errorf("with %d cores free, it had as many threads in %d reviews of 500", free, right)
		}
	}
}
