package netloop_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// frames is a Handler that only takes frames.
type frames func(c node.Conn, kind byte, body []byte)

func (frames) Opened(node.Conn)                            {}
func (frames) Closed(node.Conn, error)                     {}
func (f frames) Frame(c node.Conn, kind byte, body []byte) { f(c, kind, body) }

// noise is where the bytes of test frames come from. A frame is its offset here, and then the bytes from there on.
var noise = func() []byte {
	b := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

func sendNoise(c node.Conn, kind byte, offset, size int) {
	d := node.Begin(c, kind, 4+size, 0)
	binary.LittleEndian.PutUint32(d.Append(4), uint32(offset))
	d.AppendRef(payload.Of(noise), noise[offset:][:size])
}

func readNoise(body []byte) (offset int, intact bool) {
	offset = int(binary.LittleEndian.Uint32(body))
	return offset, offset < len(noise) && bytes.HasPrefix(noise[offset:], body[4:])
}

// forward sends a frame on, in two pieces, and by reference if they are large.
func forward(from, to node.Conn, kind byte, body []byte) {
	held := node.Hold(from, body)
	d := node.Begin(to, kind, len(body), 0)
	d.AppendRef(held, held.Bytes()[:len(body)/3])
	d.AppendRef(held, held.Bytes()[len(body)/3:])
	held.Release()
}

// inClearAndUnderTLS runs a test on four cores, and fails it if it leaks a buffer.
func inClearAndUnderTLS(t *testing.T, test func(t *testing.T, server, client netloop.Options)) {
	creds := authority(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	watcher := payload.Watch()
	defer watcher.Stop()
	t.Run("clear", func(t *testing.T) { test(t, netloop.Options{}, netloop.Options{}) })
	t.Run("encrypted", func(t *testing.T) {
		test(t, netloop.Options{Credentials: creds(node.Dispatcher), AlwaysTLS: true}, netloop.Options{Credentials: creds(node.Worker)})
	})
	if held := watcher.Held(); len(held) > 0 {
		t.Errorf("%d buffers leaked, such as one of %s", len(held), held[0])
	}
}

// The relay asks about connections, and closes some, while helpers may be reading or writing them.
func TestWideFramesCrossARelayWholeAndInOrder(t *testing.T) {
	const steady, doomed, each = 6, 4, 150
	inClearAndUnderTLS(t, func(t *testing.T, server, client netloop.Options) {
		relay, peers := start(t, node.Dispatcher, server), start(t, node.Worker, client)
		random, conns := rand.New(rand.NewPCG(1, 1)), map[byte]node.Conn{}
		addr := relay.listen(t, frames(func(c node.Conn, kind byte, body []byte) {
			conns[kind-1] = c
			forward(c, c, kind, body)
			which := byte(random.IntN(steady + doomed))
			switch other := conns[which]; {
			case other == nil:
			case which >= steady && random.IntN(20) == 0:
				other.Close()
			case random.IntN(3) == 0:
				node.Flush(other)
			case random.IntN(4) == 0:
				node.TakenSince(other, time.Duration(other.Pending()))
				other.(interface{ MidFrame() bool }).MidFrame()
			}
		}))
		finished, heard := make(chan struct{}, steady+doomed), map[byte]int{}
		peers.do(func() {
			sizes := rand.New(rand.NewPCG(2, 2))
			for kind := range byte(steady + doomed) {
				c := peers.Dial(addr, node.Dispatcher, frames(func(_ node.Conn, kind byte, body []byte) {
					if offset, intact := readNoise(body); !intact || offset != heard[kind] {
						t.Errorf("frame %d of connection %d came as frame %d, and intact is %v", heard[kind], kind, offset, intact)
					}
					heard[kind]++
					if heard[kind] == each && kind <= steady {
						finished <- struct{}{}
					}
				}))
				for i := range each {
					sendNoise(c, kind+1, i, sizes.IntN(400<<10)>>(5*sizes.IntN(3)))
				}
			}
		})
		for range steady {
			next(t, finished)
		}
		relay.do(func() {
			if relay.Stats().Helped == 0 {
				t.Error("no helper did any of the work")
			}
		})
	})
}

func TestWideFramesComeBeforeTimers(t *testing.T) {
	const conns, rounds, size = 12, 20, 30 << 10 // a new socket's buffer holds one
	inClearAndUnderTLS(t, func(t *testing.T, server, client netloop.Options) {
		reader, writer := start(t, node.Dispatcher, server), start(t, node.Worker, client)
		heard, fired := 0, make(chan int)
		addr := reader.listen(t, frames(func(node.Conn, byte, []byte) { heard++ }))
		var dialled []node.Conn
		for range conns {
			c, p := writer.dial(addr)
			dialled = append(dialled, c)
			next(t, p.opened)
		}
		for accepted := 0; accepted < conns; {
			reader.do(func() {
				accepted = 0
				for range reader.Sockets {
					accepted++
				}
			})
		}
		for round := 1; round <= rounds; round++ {
			reader.do(func() {
				// A timer blocks the reader while the frames arrive, and the next turn's timer counts them.
				reader.NewTimer(func() {
					writer.do(func() {
						for _, c := range dialled {
							sendNoise(c, 1, 0, size)
						}
					})
					awaitDelivery(writer, dialled)
					reader.NewTimer(func() { fired <- heard }).Set(reader.Now())
				}).Set(reader.Now())
			})
			if got := next(t, fired); got != round*conns {
				t.Fatalf("a timer fired after %d of the %d frames that had arrived", got, round*conns)
			}
		}
	})
}

func awaitDelivery(l testLoop, conns []node.Conn) {
	for left := 1; left > 0; time.Sleep(time.Millisecond) {
		l.do(func() {
			left = 0
			for _, c := range conns {
				left += c.(interface{ Undelivered() int }).Undelivered()
			}
		})
	}
}

// The relay's turns are kept long, as a full dispatcher's are. Its helpers then write even the smallest frames.
func TestAStrainedLoopsSmallFramesLeaveWholeAndInOrder(t *testing.T) {
	const conns, helpedEnough = 24, 200
	inClearAndUnderTLS(t, func(t *testing.T, server, client netloop.Options) {
		relay, peers := start(t, node.Dispatcher, server), start(t, node.Worker, client)
		var enough atomic.Bool
		addr := relay.listen(t, frames(func(c node.Conn, kind byte, body []byte) {
			forward(c, c, kind, body)
			node.Flush(c)
			enough.Store(relay.Stats().Helped >= helpedEnough)
		}))
		relay.do(func() {
			var again node.Timer
			again = relay.NewTimer(func() {
				time.Sleep(2 * time.Millisecond)
				again.Set(0)
			})
			again.Set(0)
		})
		finished, heard := make(chan struct{}, conns), map[byte]int{}
		peers.do(func() {
			for kind := range byte(conns) {
				const underWay = 3
				sent := underWay
				c := peers.Dial(addr, node.Dispatcher, frames(func(c node.Conn, kind byte, body []byte) {
					if offset, intact := readNoise(body); !intact || offset != heard[kind] {
						t.Errorf("frame %d of connection %d came as frame %d, and intact is %v", heard[kind], kind, offset, intact)
					}
					heard[kind]++
					if !enough.Load() {
						sendNoise(c, kind, sent, sent%900)
						sent++
					} else if heard[kind] == sent {
						finished <- struct{}{}
					}
				}))
				for i := range underWay {
					sendNoise(c, kind+1, i, i)
				}
			}
		})
		for range conns {
			next(t, finished)
		}
	})
}
