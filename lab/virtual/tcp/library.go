package tcp

import (
	"bytes"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Library makes calls as grpc-go does. It keeps calls back while it knows of no free stream, answers pings ahead of them, and brings
// them on a new connection if its own breaks. Its frames go to buffers, so no write fails.
type Library struct {
	Socket *Socket
	// Answers has each call's body, by the call's name.
	Answers map[string]string

	connect func(receive func([]byte)) *Socket
	in, out bytes.Buffer
	framer  *http2.Framer
	queued  []call
	open    map[uint32]string
	streams int
	lastID  uint32
}

type call struct {
	name  string
	bytes int
}

// NewLibrary connects at once.
func NewLibrary(connect func(receive func([]byte)) *Socket) *Library {
	l := &Library{connect: connect, Answers: map[string]string{}}
	l.Reconnect()
	return l
}

// Reconnect does nothing while the connection stands.
func (l *Library) Reconnect() {
	if l.Socket != nil && !l.Socket.Broken {
		return
	}
	l.in.Reset()
	l.Socket, l.framer, l.open, l.streams, l.lastID = l.connect(l.receive), http2.NewFramer(&l.out, &l.in), map[uint32]string{}, 1, 0
	l.out.WriteString(http2.ClientPreface)
	_ = l.framer.WriteSettings()
	_ = l.framer.WriteWindowUpdate(0, 1<<30)
	l.send()
}

// Call posts a body of that size to the path "/" + name.
func (l *Library) Call(name string, bytes int) {
	l.queued = append(l.queued, call{name, bytes})
	l.send()
}

func (l *Library) send() {
	for ; len(l.queued) > 0 && len(l.open) < l.streams; l.queued = l.queued[1:] {
		c := l.queued[0]
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		for _, f := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", "/" + c.name}} {
			_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
		}
		l.lastID = (l.lastID + 1) | 1
		l.open[l.lastID] = c.name
		_ = l.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: l.lastID, BlockFragment: block.Bytes(), EndHeaders: true})
		_ = l.framer.WriteData(l.lastID, true, make([]byte, c.bytes))
	}
	if l.out.Len() > 0 {
		l.Socket.Send(l.out.Bytes())
		l.out.Reset()
	}
}

func (l *Library) receive(b []byte) {
	l.in.Write(b)
	for l.hasFrame() {
		frame, err := l.framer.ReadFrame()
		if err != nil {
			panic(err)
		}
		switch f := frame.(type) {
		case *http2.SettingsFrame:
			if n, ok := f.Value(http2.SettingMaxConcurrentStreams); ok {
				l.streams = int(n)
			}
		case *http2.PingFrame:
			_ = l.framer.WritePing(true, f.Data)
		case *http2.DataFrame:
			l.Answers[l.open[f.StreamID]] += string(f.Data())
			if f.StreamEnded() {
				delete(l.open, f.StreamID)
			}
		}
	}
	l.send()
}

func (l *Library) hasFrame() bool {
	const headerBytes = 9
	header, err := http2.ReadFrameHeader(bytes.NewReader(l.in.Bytes()))
	return err == nil && l.in.Len() >= headerBytes+int(header.Length)
}
