package main

import (
	"strings"
	"testing"
)

func TestAMoveWithAnEmptyAddressIsRefused(t *testing.T) {
	for _, move := range []membersMove{{From: "old:7000"}, {To: "new:7000"}} {
		move.Credentials = t.TempDir() // which has none, so nothing can be sent
		if err := move.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "one is empty") {
			t.Errorf("a move from %q to %q gave %v", move.From, move.To, err)
		}
	}
}
