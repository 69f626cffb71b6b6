// Package resident keeps a worker small, and its memory's upkeep out of its calls' way.
package resident

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// piece is the most of a divided mapping that one touch brings back.
	piece = 128 << 10
	// usualReturn is more than Shed itself brings back, when the kernel maps the usual 64 kB for each touch.
	usualReturn = 3 << 20
)

// Shed unmaps the pages of code and constants that the process has touched. Those that it uses again come back from
// the page cache. Every role's packages initialise in every process, which leaves a worker holding megabytes that it
// never reads again.
func Shed() error {
	spans, _, err := readOnly()
	if err != nil {
		return err
	}
	if err := drop(spans); err != nil {
		return err
	}
	// The page cache may hold a copied binary in blocks of up to 2 MB, and one touch maps all of its block. A worker then
	// had the whole binary back at once, and was charged 26 MB instead of 14. Dividing costs 2 ms on a crowded host.
	_, resident, err := readOnly()
	if err != nil || resident < usualReturn {
		return err
	}
	return errors.Join(divide(spans), drop(spans))
}

type span struct{ from, to uintptr }

// readOnly returns the mappings of files that have never been written, and how many of their bytes are resident.
func readOnly() (spans []span, resident int, err error) {
	smaps, err := os.ReadFile("/proc/self/smaps")
	var s span
	kB, readOnlyFile := 0, false
	for line := range strings.Lines(string(smaps)) {
		switch f := strings.Fields(line); {
		case len(f) < 2:
		case !strings.HasSuffix(f[0], ":"): // a mapping: addresses, permissions, offset, device, inode, path
			_, scanErr := fmt.Sscanf(f[0], "%x-%x", &s.from, &s.to)
			readOnlyFile = scanErr == nil && len(f) > 5 && f[5][0] == '/' && !strings.Contains(f[1], "w")
		case f[0] == "Rss:":
			kB, _ = strconv.Atoi(f[1]) // 0 will do
		case readOnlyFile && f[0] == "Anonymous:" && f[1] == "0":
			// A mapping with pages of its own was written before it was protected, as relocations are, and would lose that.
			spans, resident = append(spans, s), resident+kB<<10
		}
	}
	return spans, resident, err
}

func drop(spans []span) (err error) {
	for _, s := range spans {
		err = errors.Join(err, s.advise(unix.MADV_DONTNEED))
	}
	return err
}

// divide cuts the mappings into pieces, since a touch maps nothing beyond its own. It marks every other piece with a
// flag that changes nothing: core dumps leave out code and constants anyway.
func divide(spans []span) error {
	for _, s := range spans {
		for at := s.from + piece; at < s.to; at += 2 * piece {
			if err := (span{at, min(at+piece, s.to)}).advise(unix.MADV_DONTDUMP); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s span) advise(advice uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, s.from, s.to-s.from, advice); errno != 0 {
		return errno
	}
	return nil
}
