// Package long marks the tests that `go test -short` leaves out, so that the rest take a few minutes on two cores.
package long

import "testing"

// Test skips a test under -short. A test starts with it if it takes over about 2 s of CPU, or 5 s in all. CI runs every such test.
func Test(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("a long test")
	}
}
