package main

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// memoryShare returns how many bytes a role may count on: half of the host's, or three quarters of its cgroup's limit if that
// is less. So a registrar on a host of 10 GB has room for a million IDs a second from Go clients.
func memoryShare() uint64 {
	share := uint64(math.MaxUint64)
	var host unix.Sysinfo_t
	if unix.Sysinfo(&host) == nil {
		share = host.Totalram * uint64(host.Unit) / 2
	}
	return min(share, uint64(containerMemory(os.DirFS("/")))/4*3)
}
