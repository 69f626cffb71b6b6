package keyfolder

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// A mark that is set has an echo in shared memory, which no disk can hold up. So it is there before the votes for an unwritten block leave.
// It needn't outlast the host's boot, since after a loss of power no folder counts as whole. Where the next run doesn't share this one's
// /dev/shm, it has only the mark.

const echoDir = "/dev/shm"

func echoPath(shelf string) string {
	path, _ := filepath.Abs(shelf) // at worst, shelves share an echo, which only adds doubt
	name := sha256.Sum256([]byte(path))
	return filepath.Join(echoDir, fmt.Sprintf("larkspur-%d-%x.failed", os.Getuid(), name[:8]))
}

// echo sets a shelf's echo, or removes it for a mark of 0. Anyone can write beside it, so it follows no link, and waits for no pipe.
func echo(shelf string, mark int64) {
	if mark == 0 {
		_ = os.Remove(echoPath(shelf))
		return
	}
	if f, err := os.OpenFile(echoPath(shelf), os.O_WRONLY|os.O_CREATE|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o600); err == nil {
		_ = binary.Write(f, binary.LittleEndian, mark)
		_ = f.Close()
	}
}

// readEcho returns 0 unless this user has left one.
func readEcho(shelf string) int64 {
	var stat syscall.Stat_t
	if path := echoPath(shelf); syscall.Lstat(path, &stat) == nil && int(stat.Uid) == os.Getuid() {
		return readMarkAt(path)
	}
	return 0
}
