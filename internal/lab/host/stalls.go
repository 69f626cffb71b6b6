package host

import (
	"time"

	"larkspur/internal/node"
)

const (
	lookEvery = 10 * time.Millisecond
	// leastStall is the least lateness of a timer that is noted, and mostStalls how many are between two measurements.
	leastStall, mostStalls = 25 * time.Millisecond, 16
)

// Stall is a time in which the agent didn't run.
type Stall struct {
	Ago time.Duration `json:"ago"` // when it began
	For time.Duration `json:"for"`
}

// stalls watches for them, from the first measurement on.
type stalls struct {
	timer  node.Timer
	looked time.Duration
	noted  []Stall // with Ago on the Env's clock
}

// take returns those since the last call.
func (s *stalls) take(env node.Env) []Stall {
	if s.timer == nil {
		s.looked = env.Now()
		s.timer = node.Every(env, lookEvery, func() {
			due, now := s.looked+lookEvery, env.Now()
			if s.looked = now; now-due >= leastStall && len(s.noted) < mostStalls {
				s.noted = append(s.noted, Stall{due, now - due})
			}
		})
	}
	taken := s.noted
	for i := range taken {
		taken[i].Ago = env.Now() - taken[i].Ago
	}
	s.noted = nil
	return taken
}
