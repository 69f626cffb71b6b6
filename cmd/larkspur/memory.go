package main

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// memoryShare returns how many bytes a role may count on: a quarter of the host's, which three registrars may share, or three
// quarters of its cgroup's limit if that is less.
func memoryShare() uint64 {
	share := uint64(math.MaxUint64)
	var host unix.Sysinfo_t
	if unix.Sysinfo(&host) == nil {
		share = host.Totalram * uint64(host.Unit) / 4
	}
	return min(share, uint64(containerMemory(os.DirFS("/")))/4*3)
}
