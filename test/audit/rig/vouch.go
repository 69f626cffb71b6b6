package rig

import "time"

// VouchWithin plays the operator for that many seconds, after most registrars have been killed and have lost their folders. It gives
// the word whenever the leader's metrics ask for it, as an alert would.
func (c *Cluster) VouchWithin(seconds float64) {
	for end := c.now() + time.Duration(seconds*float64(time.Second)); c.now() < end; c.Sleep(0.1) {
		if c.Metric("members_await_operator") > 0 {
			c.Operate("members", "forget")
		}
	}
}
