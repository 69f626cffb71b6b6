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
	CPU    time.Duration // user and system, over its life
	Kernel time.Duration // the system's part of that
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
	return Usage{time.Duration(ticks[0]+ticks[1]) * tick, time.Duration(ticks[1]) * tick, pages[0] * page, (pages[0] - pages[1]) * page}, err
}

// Detail says more of where some processes' time went.
type Detail struct {
	Kernel    time.Duration `json:"kernel"` // as in Usage
	Ready     time.Duration `json:"ready"`  // as Waits returns them
	DiskBytes int64         `json:"disk_bytes"`
}

// Add adds factor × other.
func (d *Detail) Add(other Detail, factor float64) {
	d.Kernel += time.Duration(factor * float64(other.Kernel))
	d.Ready += time.Duration(factor * float64(other.Ready))
	d.DiskBytes += int64(factor * float64(other.DiskBytes))
}

// Waits returns for how long the child's threads have been ready to run and had no core, and the bytes that it has had
// read from or written to a disk. Either is 0 if the kernel doesn't count it. It reads a file for each thread.
func (c *Child) Waits() (ready time.Duration, diskBytes int64) {
	c.mu.Lock()
	pid := c.pid
	c.mu.Unlock()
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		times, _ := readFields(pid, "task/"+thread.Name()+"/schedstat", 0, 1)
		ready += time.Duration(times[1])
	}
	disk, _ := readFields(pid, "io", 9, 11) // read_bytes and write_bytes
	return ready, disk[0] + disk[1]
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
