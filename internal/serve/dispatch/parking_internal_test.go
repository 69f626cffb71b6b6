package dispatch

import "larkspur/internal/serve/limit"

// Congest has the concurrency limit fall to a half, as under hosts that are short of CPU, and returns the names of the machines that it parks.
func (d *Dispatcher) Congest() (parked []string) {
	for range 100 {
		d.congestion.Review(limit.Sample{Delay: 10, Missed: 0.5, Goodput: 1 - d.congestion.Share()/2}, 0.5)
		if d.congestion.Share() <= 0.5 {
			break
		}
	}
	d.applyConcurrencyLimit()
	for _, w := range d.workers {
		if w.parked {
			parked = append(parked, w.config.Name)
		}
	}
	return parked
}
