// Package burst opens TCP sockets that send a burst of bytes as fast as the path takes them.
//
// A batch is megabytes that are due at once, after a pause. BBR, which some hosts have as their congestion control, spreads
// those over time at the rate that it last measured. Every 10 s it also lets only four packets be in flight, for 200 ms, which
// is three deadlines. So where a socket would get BBR it gets Reno, which Linux always has. Any other choice of the host's
// stands. journal/bursts.md has the runs.
package burst

import "net"

// Dialer returns a dialer of such sockets.
func Dialer() *net.Dialer { return &net.Dialer{Control: avoidBBR} }

// ListenConfig returns the settings of a listener that accepts such sockets.
func ListenConfig() *net.ListenConfig {
	config := &net.ListenConfig{Control: avoidBBR}
	config.SetMultipathTCP(false) // no peer asks for it, and not every kernel passes such a listener's options on
	return config
}
