package long

import (
	"runtime/debug"
	"slices"
	"testing"
)

// Unraced skips a test under the race detector, which makes it ten times as slow. It is for a long test that has one goroutine,
// or that runs the same goroutines as a shorter one. CI runs every such test without the detector.
func Unraced(t *testing.T) {
	t.Helper()
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector has nothing more to find in it")
	}
}
