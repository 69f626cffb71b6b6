package payload

import (
	"math/bits"
	"sync"

	"larkspur/internal/base/memory"
)

// Sizes come in classes, four to each doubling, so that at most a fifth of a buffer is wasted.
const (
	smallestBits = 8
	stepBits     = 2
	// Buffers of up to 1<<smallBits bytes wait in a sync.Pool, which takes no lock, and which the collector empties.
	smallBits = 14
	// A buffer of over 1<<largestBits bytes is never kept.
	largestBits = 25

	smallClasses = (smallBits-smallestBits)<<stepBits + 1
	// From this class on, which is a megabyte, a buffer of up to twice the size will do. The pool holds too few to have every size.
	hugeClass = (20-smallestBits)<<stepBits + 1
	classes   = (largestBits-smallestBits)<<stepBits + 1
)

// MaxIdleBytes bounds the large buffers that wait in the pool, so that memory returns after a burst.
const MaxIdleBytes = 64 << 20

// While buffers are in use, swingFactor times their bytes may be idle too, up to swingBytes for both together. At 2.5 GB a second
// one stall of 30 ms takes more than MaxIdleBytes, and dropping those buffers each time took 170 MB more as garbage.
const swingFactor, swingBytes = 8, 192 << 20

var (
	small [smallClasses]sync.Pool
	large shelves
)

// classOf returns the smallest class that holds size bytes, and the size of its buffers.
func classOf(size int) (class, rounded int) {
	if size <= 1<<smallestBits {
		return 0, 1 << smallestBits
	}
	doubling := bits.Len(uint(size-1)) - 1
	shift := doubling - stepBits
	steps := (size-1)>>shift + 1
	return (doubling-smallestBits-1)<<stepBits + steps, steps << shift
}

func take(size int) (b *buffer) {
	class, rounded := classOf(size)
	switch {
	case class < smallClasses:
		b, _ = small[class].Get().(*buffer)
	case class < classes:
		b = large.take(class, rounded)
	default:
		rounded = size
	}
	if b == nil {
		b = &buffer{memory: make([]byte, rounded), class: class}
	}
	return b
}

func give(b *buffer) {
	if b.class < smallClasses {
		small[b.class].Put(b)
	} else if b.class < classes {
		large.give(b)
	}
}

// shelves holds the idle large buffers. Each class is a stack, whose top is the likeliest to be in a cache.
type shelves struct {
	mu      sync.Mutex
	stacks  [classes][]*buffer
	takenAt [classes]uint64 // the value of takes when each class was last asked for
	takes   uint64
	bytes   int
	inUse   int // the bytes of the buffers that have been taken, and not given back
}

func (s *shelves) take(class, size int) *buffer {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.takes++
	s.takenAt[class] = s.takes
	b := s.pop(class)
	if class >= hugeClass {
		for larger := class + 1; b == nil && larger <= min(class+1<<stepBits, classes-1); larger++ {
			b = s.pop(larger)
		}
	}
	if b != nil {
		size = len(b.memory)
	}
	s.inUse += size
	return b
}

func (s *shelves) pop(class int) (b *buffer) {
	if last := len(s.stacks[class]) - 1; last >= 0 {
		b, s.stacks[class][last] = s.stacks[class][last], nil
		s.stacks[class] = s.stacks[class][:last]
		s.bytes -= len(b.memory)
	}
	return b
}

// give makes room by dropping the sizes that have been out of use the longest. Otherwise one burst of an odd size would
// fill the pool for good.
func (s *shelves) give(b *buffer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stacks[b.class] = append(s.stacks[b.class], b)
	s.bytes += len(b.memory)
	s.inUse -= len(b.memory)
	swing := min(swingFactor*s.inUse, memory.Bound(swingBytes-MaxIdleBytes)-s.inUse)
	for s.bytes > memory.Bound(MaxIdleBytes)+max(swing, 0) {
		s.pop(s.stalest())
	}
}

func (s *shelves) stalest() int {
	stalest := -1
	for class, stack := range &s.stacks {
		if len(stack) > 0 && (stalest < 0 || s.takenAt[class] < s.takenAt[stalest]) {
			stalest = class
		}
	}
	return stalest
}
