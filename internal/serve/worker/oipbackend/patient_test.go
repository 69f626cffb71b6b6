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

var refusal = regexp.MustCompile(`overloaded|deadline.exceeded|unavailable: `)

// pastStalls sends a query again if it is refused during a stall of the host, or just after one. Any other outcome stands.
func pastStalls[T any](ask func() (T, error)) (answer T, err error) {
	answer = calm.Try(func() (_ T, refused bool) {
		answer, err = ask()
		return answer, err != nil && refusal.MatchString(err.Error())
	})
	return answer, err
}

// patientClient is a client whose Score goes by pastStalls.
type patientClient struct{ *client.Client }

func dial(t testing.TB, addr string, deadline time.Duration) patientClient {
	c, err := client.Dial(t.Context(), client.Config{Addrs: []string{addr}, Deadline: deadline})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return patientClient{c}
}

func (c patientClient) Score(ctx context.Context, q client.Query) (client.Result, error) {
	return pastStalls(func() (client.Result, error) { return c.Client.Score(ctx, q) })
}
