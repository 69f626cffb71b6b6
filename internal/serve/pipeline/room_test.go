package pipeline

import (
	"testing"

	"larkspur/internal/serve/share"
)

func TestAnswersThatWaitAreBoundedAndLeaveRoomForOtherParties(t *testing.T) {
	r, body := &Runner{keptBy: map[*share.Party]int64{}}, make([]byte, 8<<20)
	var runs []*run
	answer := func(party *share.Party) bool {
		q := &run{runner: r, body: body, progress: progress{from: Origin{Party: party, Share: 0.5}}}
		runs = append(runs, q)
		return q.keepAnswer()
	}
	greedy := new(share.Party)
	for range 500 {
		answer(greedy)
	}
	if !answer(new(share.Party)) || r.keptBytes > 3*maxKeptBytes/2 {
		t.Errorf("%d bytes wait, or another party's answer found no room", r.keptBytes)
	}
	for _, q := range runs {
		q.Release()
	}
	if r.keptBytes != 0 || len(r.keptBy) > 0 {
		t.Errorf("%d bytes of %d parties are left", r.keptBytes, len(r.keptBy))
	}
}
