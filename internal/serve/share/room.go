package share

// spareWeight stands for weight 0. It is so far under any real weight that it gets only what those leave.
const spareWeight = 1e-12

// lentPart is how much of a limit on memory or connections goes to whoever asks first. What has been lent can't be taken
// back at once, so the rest is kept for accounts that hold less than their share.
const lentPart = 0.75

// Fits reports whether an account may take more of something that is held for a while, such as memory. It holds held,
// all accounts together hold total, and share is its part by weight.
func Fits(held, total, limit int64, share float64) bool {
	lent := lentPart * float64(limit)
	withinShare := share == 1 || float64(held) < share*(float64(limit)-lent)
	return total < limit && (float64(total) < lent || withinShare)
}

// Level divides a supply among demands by weight, and returns the most that one unit of weight gets: an account gets
// the lesser of its demand and Allowance(weight, level). What one doesn't need goes to the others.
func Level(supply float64, demands, weights []float64) (level float64) {
	for {
		left, unmet := supply, 0.0
		for i, demand := range demands {
			if demand <= Allowance(weights[i], level) {
				left -= demand
			} else {
				unmet += max(weights[i], spareWeight)
			}
		}
		if unmet == 0 || left/unmet <= level {
			return level
		}
		level = left / unmet
	}
}

// Allowance is the most that an account of that weight gets at a Level.
func Allowance(weight, level float64) float64 { return max(weight, spareWeight) * level }
