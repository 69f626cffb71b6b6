package oipbackend_test

import (
	"testing"
	"time"

	"larkspur/lab/known"
	"larkspur/lab/mockmodel"
)

func TestKnownIssueOneSendersFatalQueriesSpareTheLastServer(t *testing.T) {
	known.Issue(t, "fatal queries are told apart by their content, and their sender is never barred")
	inVirtualTime(t, func(t *testing.T) {
		const servers = 4
		p := fatalPool(t, 1, servers, habits{OnFatal: mockmodel.HangUp})
		for i := range 2 * servers {
			if r, err := p.ask(mockmodel.Fatal, float64(i)); err == nil {
				t.Errorf("a fatal query got %v", r)
			}
			time.Sleep(time.Second)
		}
		if p.crashes() == servers {
			t.Errorf("all %d servers crashed", servers)
		}
	})
}
