package oipbackend_test

import (
	"math/rand/v2"
	"regexp"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

var refusal = regexp.MustCompile(`overloaded|deadline.exceeded|unavailable: `)

// A virtual world runs its nodes in turn, which hides some races from the detector. Here each has a thread and Linux's sockets.
// It judges only what the answers hold. TestParametersPassBothWaysAsInADirectCall shows that none of these queries is refused.
func TestOnRealSocketsEachCallerGetsItsOwnAnswer(t *testing.T) {
	for _, server := range []string{"REST", "gRPC"} {
		t.Run(server, func(t *testing.T) {
			// By this profile, no stall of the host makes a server seem to hang.
			ways := everyWayOf(t, newHasher().serve(t, server == "gRPC")+declared, hasherQuery(rand.New(rand.NewPCG(1, 1)), 1, false, false),
				wire.MaxDeadline, catalog.Point{Products: 1, Time: time.Second / 4}, catalog.Point{Products: 200, Time: time.Second / 2})
			for name, ask := range ways {
				ways[name] = untilNotRefused(ask)
			}
			askAtOnce(t, ways, true, func(random *rand.Rand, _ string, rows int) *oip.Request {
				return hasherQuery(random, rows, random.IntN(2) == 0, false)
			})
		})
	}
}

func untilNotRefused(ask way) way {
	return func(r *oip.Request) (tensor.Answer, error) {
		for began := time.Now(); ; time.Sleep(time.Second) {
			if answer, err := ask(r); err == nil || !refusal.MatchString(err.Error()) || time.Since(began) > 5*time.Minute {
				return answer, err
			}
		}
	}
}
