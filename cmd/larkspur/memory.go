package main

import (
	"math"
	"os"
	"path"
	"strconv"
	"strings"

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
	groups, _ := os.ReadFile("/proc/self/cgroup") // without it the host's figure stands
	for line := range strings.Lines(string(groups)) {
		group := strings.TrimSpace(line[strings.LastIndex(line, ":")+1:])
		for last := ""; group != last; last, group = group, path.Dir(group) {
			for _, file := range []string{"/sys/fs/cgroup" + group + "/memory.max", "/sys/fs/cgroup/memory" + group + "/memory.limit_in_bytes"} {
				text, _ := os.ReadFile(file)
				if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
					share = min(share, limit/4*3)
				}
			}
		}
	}
	return share
}
