package oipbackend_test

import (
	"context"
	"regexp"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/lab/calm"
)

// patience is the deadline wherever that isn't a test's subject.
const patience = 20 * time.Second

// excused is the time that the pool has to follow a fault.
const excused = 10 * time.Second

var refusal = regexp.MustCompile(`overloaded|deadline.exceeded|unavailable: `)

// pastStalls sends a refused query again, for a few seconds, if the host has stalled in the cluster's life. Its dispatchers may have
// lost their machines then, or take them for slow ones. Any other outcome stands.
func pastStalls[T any](life calm.Span, ask func() (T, error)) (T, error) {
	const recovery = 4 * time.Second
	for asking := calm.Begin(); ; time.Sleep(100 * time.Millisecond) {
		isLast := asking.Ran() > recovery
		answer, err := ask()
		if err == nil || !refusal.MatchString(err.Error()) || !life.Disturbed() || isLast {
			return answer, err
		}
	}
}

// patientClient is a client whose Score goes by pastStalls.
type patientClient struct {
	*client.Client
	life calm.Span
}

func dial(t testing.TB, addr string, deadline time.Duration) patientClient {
	life := calm.Begin()
	c, err := client.Dial(t.Context(), client.Config{Addrs: []string{addr}, Deadline: deadline})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return patientClient{c, life}
}

func (c patientClient) Score(ctx context.Context, q client.Query) (client.Result, error) {
	return pastStalls(c.life, func() (client.Result, error) { return c.Client.Score(ctx, q) })
}
