package netloop

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// readSize is the most bytes that one read puts in a workspace.
	readSize = 256 << 10
	// sealSize is the most bytes that are encrypted for one write, so that their records are still in the cache for it.
	sealSize = 256 << 10
	// maxVectors is the most pieces that one write takes.
	maxVectors = 128
)

// workspace is the scratch memory of one goroutine's reads and writes. Connections share it, so an idle one holds none.
type workspace struct {
	raw, plain []byte // what one read brought, and the same decrypted
	records    []byte // encrypted for one write

	message unix.Msghdr
	stamp   stamp
	vectors [maxVectors]unix.Iovec
}

func scratch(b *[]byte) []byte {
	if *b == nil {
		*b = make([]byte, readSize)
	}
	return *b
}

// warm touches the memory that the first frames will use, so that those don't wait for the system to find pages.
func (w *workspace) warm() {
	const usualRead = 20 << 10
	clear(scratch(&w.raw)[:usualRead])
}

func (w *workspace) point(i int, b []byte) {
	w.vectors[i].Base = &b[0]
	w.vectors[i].SetLen(len(b))
}

// transfer reads into the first n vectors, or writes them. Stamped asks when the bytes that are read arrived.
func (w *workspace) transfer(trap uintptr, fd, n int, stamped bool) (int, unix.Errno) {
	w.message = unix.Msghdr{Iov: &w.vectors[0]}
	w.message.SetIovlen(n)
	if stamped {
		w.stamp.Type, w.message.Control = 0, w.stamp.bytes()
		w.message.SetControllen(int(unsafe.Sizeof(w.stamp)))
	}
	moved, _, errno := unix.RawSyscall(trap, uintptr(fd), uintptr(unsafe.Pointer(&w.message)), 0)
	clear(w.vectors[:n])
	if errno != 0 {
		return 0, errno
	}
	return int(moved), 0
}
