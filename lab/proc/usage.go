package proc

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"time"
)

// tick is the unit of the CPU times in /proc, which Linux fixes at 100 a second for user space.
const tick = 10 * time.Millisecond

// Usage is what the operating system has charged to a process.
type Usage struct {
	CPU time.Duration // user and system, over its life
	// Resident is in bytes. Own leaves out the pages of files, such as the binary, which all its processes share.
	Resident, Own int64
}

// Usage reads the child's usage. It fails unless the child is running.
func (c *Child) Usage() (Usage, error) {
	c.mu.Lock()
	pid := c.pid
	c.mu.Unlock()
	// The places are those in proc_pid_stat(5), after the command's name, and in proc_pid_statm(5).
	ticks, err := readFields(pid, "stat", 11, 12)
	if err != nil {
		return Usage{}, err
	}
	pages, err := readFields(pid, "statm", 1, 2)
	page := int64(os.Getpagesize())
	return Usage{time.Duration(ticks[0]+ticks[1]) * tick, pages[0] * page, (pages[0] - pages[1]) * page}, err
}

// readFields reads two numbers from one of a process's files. It counts from after the command's name, if there is
// one, which is in brackets and may hold anything.
func readFields(pid int, file string, first, second int) (values [2]int64, err error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	if err != nil {
		return values, err
	}
	fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:])
	if len(fields) <= second {
		return values, fmt.Errorf("process %d: %s is too short", pid, file)
	}
	values[0], err = strconv.ParseInt(string(fields[first]), 10, 64)
	if err == nil {
		values[1], err = strconv.ParseInt(string(fields[second]), 10, 64)
	}
	return values, err
}

// HostTime returns how long this host's cores have been busy, and how long a hypervisor has kept them from running,
// summed over them. Both are 0 if unknown.
func HostTime() (busy, stolen time.Duration) {
	text, _ := os.ReadFile("/proc/stat")
	var user, nice, system, idle, waiting, interrupts, soft, steal time.Duration
	_, _ = fmt.Sscanf(string(text), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &waiting, &interrupts, &soft, &steal)
	return (user + nice + system + interrupts + soft) * tick, steal * tick
}
