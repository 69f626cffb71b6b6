package main

import "testing"

func TestAWorkerNeedsNoSeat(t *testing.T) {
	seatOf := func(name string) int {
		c := workerCmd{Seat: seatIn(name)}
		c.Name = name
		return c.seat()
	}
	if got := seatOf("ranker-12"); got != 12 {
		t.Errorf("a StatefulSet's pod 12 got seat %d", got)
	}
	var cells [3]int
	for first := 'a'; first <= 'z'; first++ {
		for second := 'a'; second <= 'z'; second++ {
			cells[seatOf("ranker-7d9f-"+string(first)+string(second))%len(cells)]++
		}
	}
	if min(cells[0], cells[1], cells[2]) < 26*26/4 {
		t.Errorf("a Deployment's pods fall into three cells as %v", cells)
	}
}
