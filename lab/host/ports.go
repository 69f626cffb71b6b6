package host

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// PortRange is the ports that an agent gives to roles. It should lie outside the kernel's ephemeral range, or an
// outgoing connection could take a killed role's port before the role is back.
type PortRange struct{ First, Last int }

// UnmarshalText reads a range such as 10000-16383.
func (r *PortRange) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text)+"\n", "%d-%d\n", &r.First, &r.Last)
	valid := 1 <= r.First && r.First <= r.Last && r.Last <= 65535
	if err != nil || !valid {
		return fmt.Errorf("%q is not a range of ports, such as 10000-16383", text)
	}
	return nil
}

// lockPort takes a name in the abstract namespace, which unlike a lock file is freed when its holder dies.
func lockPort(port, holder string) (net.Listener, error) {
	return net.Listen("unix", "@larkspur-port-"+port+"-"+holder)
}

// HoldPort keeps agents on this host off a role's port until ctx ends. An agent's own lock dies with it, and another
// cluster could take the port before the agent is back.
func HoldPort(ctx context.Context, addr string) {
	_, port, _ := net.SplitHostPort(addr)
	// It fails if a role on another host has the same number, and then the port is held already.
	if lock, err := lockPort(port, "bench"); err == nil {
		context.AfterFunc(ctx, func() { _ = lock.Close() })
	}
}

// findPort finds a free port. The lock keeps other agents on this host off it, also while its role is dead.
func findPort(r PortRange, listenHost string) (port int, lock net.Listener, err error) {
	size := r.Last - r.First + 1
	for i, first := 0, rand.IntN(size); i < size; i++ {
		port = r.First + (first+i)%size
		number := strconv.Itoa(port)
		lock, err = lockPort(number, "agent")
		if err != nil {
			continue
		}
		var probe net.Listener
		probe, err = lockPort(number, "bench")
		if err == nil {
			_ = probe.Close()
			probe, err = net.Listen("tcp", net.JoinHostPort(listenHost, number))
		}
		if err == nil {
			return port, lock, probe.Close()
		}
		_ = lock.Close()
	}
	return 0, nil, fmt.Errorf("no free port in %d-%d: %w", r.First, r.Last, err)
}
