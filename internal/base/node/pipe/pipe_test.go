package pipe_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/pipe"
	"larkspur/internal/base/payload"
	"larkspur/lab/virtual"
)

type recorder struct {
	conn   node.Conn
	events []string
}

func (r *recorder) Opened(c node.Conn)      { r.conn, r.events = c, append(r.events, "opened") }
func (r *recorder) Closed(node.Conn, error) { r.events = append(r.events, "closed") }
func (r *recorder) Frame(_ node.Conn, kind byte, body []byte) {
	r.events = append(r.events, fmt.Sprint(kind, string(body)))
}

func TestFramesArriveInOrderAndBeforeTheEnd(t *testing.T) {
	w := virtual.NewWorld(1)
	n, server, client := w.Start(node.Peer{Role: node.Dispatcher, Name: "d"}), new(recorder), new(recorder)
	c := pipe.New(n, "self", func(node.Conn) node.Handler { return server }).Dial("self", node.Dispatcher, client)
	copy(c.Reserve(1, 1, time.Hour), "a")
	copy(c.Reserve(2, 2, 0), "bc")
	if len(server.events)+len(client.events) > 0 {
		t.Error("a callback ran inside a call")
	}
	w.RunFor(time.Millisecond)
	n.Post(func() {
		copy(server.conn.Reserve(3, 1, 0), "d")
		server.conn.Close()
	})
	w.RunFor(time.Millisecond)
	if !slices.Equal(server.events, []string{"opened", "1a", "2bc"}) || !slices.Equal(client.events, []string{"opened", "3d", "closed"}) {
		t.Errorf("the server got %q, and the client %q", server.events, client.events)
	}
}

// holder keeps the last bytes of each frame.
type holder struct {
	recorder
	held []payload.Ref
}

func (h *holder) Frame(c node.Conn, _ byte, body []byte) {
	h.held = append(h.held, node.Hold(c, body[len(body)-node.MinShared:]))
}

type pieceHolder struct{ *holder }

func (h pieceHolder) Pieces(c node.Conn, kind byte, pieces [][]byte) {
	h.Frame(c, kind, pieces[len(pieces)-1])
}

func TestSharedBytesCrossUncopiedOnlyToAHandlerOfPieces(t *testing.T) {
	watcher := payload.Watch()
	defer watcher.Stop()
	for _, takesPieces := range []bool{true, false} {
		w, server := virtual.NewWorld(1), new(holder)
		var h node.Handler = server
		if takesPieces {
			h = pieceHolder{server}
		}
		env := pipe.New(w.Start(node.Peer{Role: node.Dispatcher, Name: "d"}), "self", func(node.Conn) node.Handler { return h })
		want := bytes.Repeat([]byte("rows"), node.MinShared/4)
		rows := payload.Copy(want)
		sent := &rows.Bytes()[0]
		d := node.Begin(env.Dial("self", node.Dispatcher, new(recorder)), 1, 4+len(want), 0)
		copy(d.Append(4), "head")
		d.AppendRef(rows, rows.Bytes())
		rows.Release()
		w.RunFor(time.Millisecond)
		if got := server.held[0].Bytes(); !bytes.Equal(got, want) || (&got[0] == sent) != takesPieces {
			t.Errorf("with pieces %v, the bytes are the sender's own: %v, and begin %q", takesPieces, &got[0] == sent, got[:8])
		}
		server.held[0].Release()
	}
	if held := watcher.Held(); len(held) > 0 {
		t.Errorf("leaked %q", held)
	}
}
