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
	CPU      time.Duration `json:"cpu"`      // user and system, over its life
	Resident int64         `json:"resident"` // bytes, the shared pages of its binary included
}

// Usage reads the child's usage. It fails unless the child is running.
func (c *Child) Usage() (Usage, error) {
	c.mu.Lock()
	pid := c.pid
	c.mu.Unlock()
	stat, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	if err != nil {
		return Usage{}, err
	}
	// The second field is the command's name in brackets, which may hold anything. proc_pid_stat(5) numbers the rest.
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	var values [3]int64
	for i, number := range [3]int{14, 15, 24} {
		if len(fields) <= number-3 {
			return Usage{}, fmt.Errorf("process %d: its stat file has no field %d", pid, number)
		}
		if values[i], err = strconv.ParseInt(string(fields[number-3]), 10, 64); err != nil {
			return Usage{}, err
		}
	}
	return Usage{CPU: time.Duration(values[0]+values[1]) * tick, Resident: values[2] * int64(os.Getpagesize())}, nil
}
