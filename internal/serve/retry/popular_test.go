package retry_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/retry"
)

func TestOneFaultThatTakesManyCopiesOfAContentCountsOnce(t *testing.T) {
	t.Parallel()
	content := retry.Content{Rows: &wire.Rows{IDs: []byte("popular")}}
	for scored, refusedFor := range map[bool]time.Duration{true: 9 * time.Second, false: 61 * time.Second} {
		var crashes retry.Crashes
		if scored {
			crashes.Sample(time.Second, content)
		}
		lose := func(at, arrived time.Duration) {
			crashes.Note(at, retry.Crash{Content: content, Arrived: arrived, On: retry.Machine{Name: fmt.Sprint(at)}, How: retry.Crashed})
		}
		standing := func(at time.Duration) retry.Standing {
			crashes.Sweep(at)
			got, _ := crashes.Recall(at, content, serves)
			return got
		}
		for i := range time.Duration(8) {
			at := time.Second + i*time.Millisecond
			crashes.Note(at, retry.Crash{Content: content, On: retry.Machine{Name: fmt.Sprint(i)}, First: retry.Elsewhere, How: retry.Crashed})
		}
		if scored { // more copies come while the servers go
			lose(1100*time.Millisecond, 1050*time.Millisecond)
		}
		again := time.Second + refusedFor
		if got := standing(again); got != retry.Suspect {
			t.Errorf("scored lately: %v. After %v its standing is %v", scored, refusedFor, got)
		}
		lose(again+time.Millisecond, again)
		if got := standing(again + time.Minute); got != retry.Condemned {
			t.Errorf("scored lately: %v. A minute after it has crashed another server, its standing is %v", scored, got)
		}
	}
}
