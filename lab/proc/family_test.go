package proc_test

import (
	"slices"
	"testing"
	"time"

	"larkspur/lab/proc"
)

// The benchmark appends its own LARKSPUR_CREDENTIALS to the user's environment.
func TestAChildGetsOnlyTheLastValueOfAVariable(t *testing.T) {
	var lines []string
	exited := make(chan error)
	proc.Start(proc.Spec{
		Path: "/usr/bin/env", Env: []string{"A=first", "B=only", "A=last"},
		Line:   func(line []byte) { lines = append(lines, string(line)) },
		Exited: func(_ time.Duration, err error) { exited <- err },
	})
	if err := <-exited; err != nil || !slices.Equal(lines, []string{"B=only", "A=last"}) {
		t.Errorf("the child has %q, and ended with %v", lines, err)
	}
}
