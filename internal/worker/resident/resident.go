// Package resident lets a worker give up the parts of the shared binary that only its start needed.
package resident

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// Shed unmaps the pages of code and constants that the process has touched. Those that it uses again come back from
// the page cache. Every role's packages initialise in every process, which leaves a worker holding megabytes that it
// never reads again.
func Shed() error {
	file, err := os.Open("/proc/self/smaps")
	if err != nil {
		return err
	}
	defer file.Close()
	var from, to uintptr
	readOnlyFile := false
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		switch f := strings.Fields(lines.Text()); {
		case len(f) < 2:
		case !strings.HasSuffix(f[0], ":"): // a mapping: addresses, permissions, offset, device, inode, path
			_, scanErr := fmt.Sscanf(f[0], "%x-%x", &from, &to)
			readOnlyFile = scanErr == nil && len(f) > 5 && f[5][0] == '/' && !strings.Contains(f[1], "w")
		case readOnlyFile && f[0] == "Anonymous:" && f[1] == "0":
			// A mapping with pages of its own was written before it was protected, as relocations are, and would lose that.
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_DONTNEED); errno != 0 {
				err = errno
			}
		}
	}
	return errors.Join(err, lines.Err())
}
