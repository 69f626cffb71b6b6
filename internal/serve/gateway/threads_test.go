package gateway

import (
	"testing"
	"time"
)

func TestFrontsGetThreadsQuicklyAndGiveThemUpSlowly(t *testing.T) {
	threads, now := &threads{most: maxFronts}, usage{}
	for _, step := range []struct {
		name               string
		backend, eachFront float64
		lasts              time.Duration
		want               int
	}{
		{"a light load", 0.1, 0.02, time.Second, 0},
		{"the start of a flood", 0.1, 0.8, reviewEvery, 1},
		{"a flood", 0.1, 0.8, (maxFronts + 1) * reviewEvery, maxFronts},
		{"a gap in it", 0, 0, calmSpan / 2, maxFronts},
		{"the flood again", 1, 0.8, time.Second, maxFronts},
		{"a usual load", 0.4, 0.06, 2 * calmSpan, 1},
		{"the burst after a stall", 0.9, 0.12, 3 * reviewEvery, 1},
		{"the usual load again", 0.4, 0.06, reviewEvery, 1},
		{"a rise", 0.4, 0.19, 5 * reviewEvery, 3},
		{"a full backend with idle fronts", 1, 0.001, 2 * calmSpan, 1},
		{"calm", 0.01, 0.001, 2 * calmSpan, 0},
	} {
		for range step.lasts / reviewEvery {
			now.at += reviewEvery
			now.inTurns[0] += time.Duration(step.backend * float64(reviewEvery))
			for front := range maxFronts {
				now.inTurns[1+front] += time.Duration(step.eachFront * float64(reviewEvery))
			}
			threads.count = threads.needed(&now)
		}
		if threads.count != step.want {
			t.Errorf("after %s there are %d threads, and not %d", step.name, threads.count, step.want)
		}
	}
}
