package registrar

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// leaseFor is how far ahead a registrar extends its lease. It costs a write that often, and adds up to that much to
// the wait after a restart.
const leaseFor = 100 * time.Millisecond

// A Lease outlives a registrar's process, and says until when it may have granted keys. The registrar extends it
// before it grants any. After a restart it need then abstain only until its last grant would have expired.
type Lease interface {
	// Lapsed is how long ago the lease ended, or 0 if it hasn't, or if that isn't known.
	Lapsed() time.Duration
	// Extend makes the lease last for d from now.
	Extend(d time.Duration) error
}

// FileLease is a Lease in a file. It is believed only in the same file, and until the host boots again, since a copy
// may be old, and only the time since boot can't be set back. So it is never synced.
type FileLease struct {
	file     *os.File
	identity []byte // of the boot and the file; the lease's end follows it
	end      time.Duration
}

// OpenLease opens and locks the file, or creates it.
func OpenLease(path string) (*FileLease, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lease: %w", err)
	}
	l := &FileLease{file: file}
	if err := l.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("lease %s: %w", path, err), file.Close())
	}
	return l, nil
}

const leaseMagic = "larkspur registrar lease\n"

func (l *FileLease) load() error {
	fd := int(l.file.Fd())
	if err := unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("another registrar may be using it: %w", err)
	}
	var stat unix.Statx_t
	statErr := unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &stat)
	boot, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	content, readErr := io.ReadAll(io.LimitReader(l.file, 1<<10))
	if err := errors.Join(statErr, bootErr, readErr); err != nil {
		return err
	}
	if len(content) > 0 && !bytes.HasPrefix(content, []byte(leaseMagic)) {
		return errors.New("the file holds something else")
	}
	l.identity = fmt.Appendf(nil, "%s%s%d %d.%d\n", leaseMagic, boot, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
	// The end is written twice, so that damage shows. A copy that was put back in place shows as a later change.
	end, ok := bytes.CutPrefix(content, l.identity)
	if ok && len(end) == 16 && le.Uint64(end) == ^le.Uint64(end[8:]) {
		l.end = max(time.Duration(le.Uint64(end)), sinceBoot()-time.Since(time.Unix(stat.Ctime.Sec, int64(stat.Ctime.Nsec))))
		return nil
	}
	return errors.Join(l.file.Truncate(0), l.Extend(0))
}

// Lapsed implements Lease.
func (l *FileLease) Lapsed() time.Duration { return max(0, sinceBoot()-l.end) }

// Extend implements Lease.
func (l *FileLease) Extend(d time.Duration) error {
	l.end = sinceBoot() + d
	_, err := l.file.WriteAt(le.AppendUint64(le.AppendUint64(l.identity, uint64(l.end)), ^uint64(l.end)), 0)
	return err
}

// Close unlocks the file.
func (l *FileLease) Close() error { return l.file.Close() }

func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every supported kernel has this clock
	return time.Duration(now.Nano())
}
