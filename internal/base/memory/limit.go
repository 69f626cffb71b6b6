package memory

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
)

// NoLimit is the limit of a process that has none.
const NoLimit = math.MaxInt64

// The Go runtime gets heapFifths fifths of a limit. The rest is for what it doesn't count, such as sockets' buffers and the program.
const heapFifths = 4

// limit is how much memory a process may use in all, and what says so.
type limit struct {
	bytes  int64
	source string
}

// processLimit is read once, before KeepTo changes the runtime's own figure.
var processLimit = sync.OnceValue(func() limit {
	return lesserLimit(containerMemory(os.DirFS("/")), debug.SetMemoryLimit(-1))
})

// Limit returns how many bytes this process may use in all, or NoLimit.
func Limit() int64 { return processLimit().bytes }

// lesserLimit chooses between a container's limit and the one that GOMEMLIMIT stands for. Either may be NoLimit.
func lesserLimit(container, heap int64) limit {
	if heap < container/5*heapFifths {
		return limit{heap / heapFifths * 5, "GOMEMLIMIT and a quarter more"}
	}
	return limit{container, "the container's"}
}

// containerMemory returns the least memory limit, in bytes, of this process's cgroups and their ancestors, or NoLimit.
// Root is the file system, from "/".
func containerMemory(root fs.FS) int64 {
	least := int64(NoLimit)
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
