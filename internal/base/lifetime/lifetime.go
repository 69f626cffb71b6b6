// Package lifetime lets a process prove to a third party that an earlier process has ended.
//
// A closed or silent connection proves nothing, since a paused process behind a firewall looks the same. So each process claims a Slot,
// which the kernel gives to one process at a time, and shows it to its peers. A peer that later sees another process in that slot, or on
// a later boot of that host, knows that the first one is gone.
package lifetime

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"larkspur/internal/base/container"
)

// Slot is a process's place on its host. A field that couldn't be found out is 0, and proves nothing.
type Slot struct {
	// Lock identifies a lock that the process holds until it ends: an abstract Unix socket, in one network namespace of one boot.
	Lock uint64 `json:"lock,omitempty"`
	// Host identifies the host across reboots, and Boot its present boot.
	Host uint64 `json:"host,omitempty"`
	Boot uint64 `json:"boot,omitempty"`
	// Claimed is the wall clock at which the process got the lock, in nanoseconds since 1970.
	Claimed uint64 `json:"claimed,omitempty"`
}

// SlotBytes is the size of an encoded Slot.
const SlotBytes = 32

// Follows reports whether the process in this slot proves that the one in the earlier slot has ended.
func (s Slot) Follows(earlier Slot) bool {
	sameLock := s.Lock != 0 && s.Lock == earlier.Lock
	rebooted := s.Host != 0 && s.Host == earlier.Host && s.Boot != earlier.Boot
	return s.Claimed > earlier.Claimed && (sameLock || rebooted)
}

// Append encodes the slot.
func (s Slot) Append(b []byte) []byte {
	for _, field := range [...]uint64{s.Lock, s.Host, s.Boot, s.Claimed} {
		b = binary.LittleEndian.AppendUint64(b, field)
	}
	return b
}

// ReadSlot decodes the first SlotBytes of b.
func ReadSlot(b []byte) Slot {
	le := binary.LittleEndian
	return Slot{le.Uint64(b), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:])}
}

var own atomic.Pointer[Slot]

// Own returns this process's slot, or the zero Slot if it hasn't claimed one.
func Own() Slot {
	if s := own.Load(); s != nil {
		return *s
	}
	return Slot{}
}

// Claim gives this process a slot for the rest of its life. The name should be one that its restart will use too, such as its role and
// the address in its flags. Several processes may use one name, and each gets the first lock that is free.
func Claim(name string) {
	s, _ := claim(name) // the socket stays open until the process ends
	own.Store(&s)
}

// claim returns the slot, and the socket that holds its lock, or -1.
func claim(name string) (s Slot, socket int) {
	s = Slot{Boot: Boot(), Claimed: uint64(time.Now().UnixNano())}
	if s.Boot == 0 {
		return s, -1
	}
	s.Host = KnownHost()
	network, err := os.Readlink("/proc/self/ns/net")
	if err != nil {
		return s, -1
	}
	lock, socket := takeLock(name)
	if socket >= 0 {
		s.Lock = hash(fmt.Sprint(s.Boot, network, lock))
	}
	return s, socket
}

// Host tells this host from others, and outlasts its reboots. A Pod keeps its own name on any node, so the chart gives it the node's.
func Host() string {
	name, _ := os.Hostname() // any part may be missing
	return strings.Join([]string{name, read("/etc/machine-id"), os.Getenv("NODE_NAME")}, "/")
}

// KnownHost is a hash of Host, or 0 if another host could have the same. A container's name and machine ID go with it to any node, so they
// identify a host only together with the node's name.
func KnownHost() uint64 {
	if os.Getenv("NODE_NAME") == "" && (read("/etc/machine-id") == "" || container.Sign() != "") {
		return 0
	}
	return hash(Host())
}

// Boot tells the kernel's present boot from every other. It is 0 if that can't be found out.
func Boot() uint64 {
	if id := read("/proc/sys/kernel/random/boot_id"); id != "" {
		return hash(id)
	}
	return 0
}

func read(path string) string {
	b, _ := os.ReadFile(path) // a missing file reads as empty
	return strings.TrimSpace(string(b))
}

func hash(text string) uint64 {
	h := fnv.New64a()
	_, _ = h.Write([]byte(text)) // it never fails
	return h.Sum64()
}
