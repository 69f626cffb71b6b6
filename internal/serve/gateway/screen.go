package gateway

import (
	"encoding/binary"
	"math"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
)

// A path that drops only large packets holds a request up, and lets keep-alives through. But the answer to one is numbered
// after all that the client has sent, so it shows that bytes are missing. The kernel tells no one that. So an idle
// connection gets a socket filter that drops such answers, and the path then looks as silent as in any partition.
//
// Only a keep-alive that has passed the filter shows that no request is waiting to be sent again.

// screenAfter is just before the first keep-alive. A filter takes the kernel some work to set up, so it is no sooner.
const screenAfter = 800 * time.Millisecond

// screening belongs to a connection's front.
type screening struct {
	firstSequence uint32 // the number of the client's first byte
	numbered      bool   // that is known
	screened      bool
	vouchesFrom   time.Time // from then on, a keep-alive has passed it or none has been sent
	received      uint64    // bytes, when the filter was made
}

// firstSequence reads the headers of the SYN, which the kernel keeps unless it has answered with a cookie.
func firstSequence(fd int) (_ uint32, ok bool) {
	const ipv6Header, tcpHeader, protocolOffset = 40, 20, 6
	var syn [512]byte
	size := uint32(len(syn))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_SAVED_SYN, uintptr(unsafe.Pointer(&syn)), uintptr(unsafe.Pointer(&size)), 0)
	start := 4 * uint32(syn[0]&0xf)
	if syn[0]>>4 == 6 {
		start, ok = ipv6Header, syn[protocolOffset] == unix.IPPROTO_TCP
	} else {
		ok = syn[0]>>4 == 4
	}
	return binary.BigEndian.Uint32(syn[start+4:]) + 1, ok && errno == 0 && size >= start+tcpHeader
}

// screen sets up the filter, if the connection has been idle for long enough. It returns how soon to be called again.
func (c *conn) screen(info *unix.TCPInfo) time.Duration {
	if c.screened && info.Bytes_received != c.received { // the start of a TLS record
		c.unscreen()
	}
	idle := time.Duration(info.Last_data_recv) * time.Millisecond
	if c.screened || !c.numbered || info.State != unix.BPF_TCP_ESTABLISHED {
		return screenAfter
	} else if idle < screenAfter {
		return max(screenAfter-idle, reviewEvery)
	}
	c.vouchesFrom = time.Now()
	if idle >= keepAliveAfter {
		c.vouchesFrom = c.vouchesFrom.Add(c.vouched)
	}
	var program []unix.SockFilter
	for _, step := range screenFor(c.firstSequence + uint32(info.Bytes_received)) {
		raw, _ := step.Assemble() // all are valid
		program = append(program, unix.SockFilter{Code: raw.Op, Jt: raw.Jt, Jf: raw.Jf, K: raw.K})
	}
	err := unix.SetsockoptSockFprog(c.served.FD(), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	c.screened, c.numbered, c.received = err == nil, err == nil, info.Bytes_received
	return screenAfter
}

// mostHidden is the longest that bytes which come now can have waited, with no keep-alive lost.
func (c *conn) mostHidden() time.Duration {
	switch {
	case !c.numbered: // and only a partition is noticed
		return maxSilence
	case c.screened && time.Now().After(c.vouchesFrom):
		return c.vouched
	}
	return node.Never
}

func (c *conn) unscreen() {
	if c.screened {
		c.screened = false
		_ = unix.SetsockoptInt(c.served.FD(), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) // it fails only once the socket is closed
	}
}

// screenFor returns a filter of TCP segments that drops bare acknowledgements from past the next byte that is due.
func screenFor(next uint32) []bpf.Instruction {
	const sequenceOffset, lengthOffset, flagsOffset, finSynRst = 4, 12, 13, 7
	// Each jump is to the last instruction, which keeps the segment.
	return []bpf.Instruction{
		bpf.LoadAbsolute{Off: sequenceOffset, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpSub, Val: next + 1},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: 1 << 31, SkipTrue: 9}, // it isn't ahead
		bpf.LoadAbsolute{Off: flagsOffset, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: finSynRst, SkipTrue: 7},
		bpf.LoadAbsolute{Off: lengthOffset, Size: 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftLeft, Val: 2},
		bpf.TAX{},
		bpf.LoadExtension{Num: bpf.ExtLen},
		bpf.JumpIfX{Cond: bpf.JumpGreaterThan, SkipTrue: 1}, // it has data
		bpf.RetConstant{Val: 0},
		bpf.RetConstant{Val: math.MaxUint32},
	}
}
