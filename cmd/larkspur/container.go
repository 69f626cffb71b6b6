package main

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"
)

// noLimit is the limit of a process that has none.
const noLimit = math.MaxInt64

// The Go runtime keeps to a container's CPU limit by itself, through GOMAXPROCS. It knows nothing of the memory limit.

// containerMemory returns the least memory limit, in bytes, of this process's cgroups and their ancestors, or noLimit.
// Root is the file system, from "/".
func containerMemory(root fs.FS) int64 {
	least := int64(noLimit)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // without it there is no limit to find
	for line := range strings.Lines(string(groups)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) != 3 {
			continue
		}
		mount, file := "sys/fs/cgroup", "memory.max" // version 2, whose line names no controller
		if strings.Contains(fields[1], "memory") {
			mount, file = "sys/fs/cgroup/memory", "memory.limit_in_bytes"
		} else if fields[1] != "" {
			continue
		}
		// A container often sees its own group as the mount's root, whatever path the line gives.
		for group, last := fields[2], ""; group != last; group, last = path.Dir(group), group {
			text, _ := fs.ReadFile(root, path.Join(mount, group, file))
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				least = min(least, limit)
			}
		}
	}
	return least
}

// keepToContainer has the collector work harder as the process nears its container's memory limit, where the kernel would
// kill it. A fifth is left for what the runtime doesn't count, such as sockets' buffers and the program itself.
func keepToContainer() {
	if limit := containerMemory(os.DirFS("/")); limit != noLimit {
		limitHeap(limit / 5 * 4)
	}
}

// limitHeap has the collector work harder as the process nears that many bytes, unless GOMEMLIMIT names another figure or
// the limit is lower already. Left alone, it lets garbage double whatever a role's own limits allow it to hold.
func limitHeap(bytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(min(bytes, debug.SetMemoryLimit(-1)))
	}
}
