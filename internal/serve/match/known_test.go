package match_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/lab/known"
)

func TestKnownIssueANoisyMachineLearnsAKneeThatItsProfileLacks(t *testing.T) {
	known.Issue(t, "only a steady machine is tested for an unlisted knee")
	profile, random := box(1, 0), rand.New(rand.NewPCG(1, 1))
	profile.NoiseCV = 0.1
	d, throttled := newDriver(profile, box(0.7, 200*time.Millisecond), 1), 0
	const learning, judged = 1000, 2000
	for batch := range learning + judged {
		d.speed = 1 + profile.NoiseCV*random.NormFloat64()
		if d.run(time.Millisecond, 400); batch >= learning {
			throttled += d.throttled
		}
	}
	if throttled > judged/20 {
		t.Errorf("%d of %d batches were throttled", throttled, judged)
	}
}
