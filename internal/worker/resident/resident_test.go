package resident_test

import (
	"fmt"
	"os"
	"runtime"
	"testing"

	"larkspur/internal/worker/resident"
)

// written lives in a mapping of the binary that Shed must leave alone.
var written = [8192]byte{1}

func filePages(t *testing.T) (pages int) {
	t.Helper()
	statm, err := os.ReadFile("/proc/self/statm")
	if err == nil {
		_, err = fmt.Sscan(string(statm), new(int), new(int), &pages)
	}
	if err != nil {
		t.Fatal(err)
	}
	return pages
}

func TestShedLetsGoOfCodeAndKeepsData(t *testing.T) {
	written[4096] = 7
	runtime.GC() // touches code that Shed doesn't need
	before := filePages(t)
	if err := resident.Shed(); err != nil {
		t.Fatal(err)
	}
	if after := filePages(t); after >= before || written[4096] != 7 {
		t.Errorf("the binary's resident pages went from %d to %d, and a variable from 7 to %d", before, after, written[4096])
	}
}
