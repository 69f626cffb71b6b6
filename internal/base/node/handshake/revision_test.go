package handshake

import (
	"bytes"
	"testing"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/frame"
)

func TestAPeerSpeaksTheRevisionThatItsHelloNames(t *testing.T) {
	var ours bytes.Buffer
	if err := (&handshake{talk: &ours}).write(hello{Peer: node.Peer{Role: node.Worker}}); err != nil {
		t.Fatal(err)
	}
	for text, speaks := range map[string]bool{
		string(ours.Bytes()[frame.Header:]): true,
		`{"role":"worker","name":"w"}`:      false,
		`{"role":"worker","revision":99}`:   true,
	} {
		b, body := frame.Append(nil, 0, len(text))
		copy(body, text)
		theirs, err := (&handshake{talk: bytes.NewBuffer(b)}).read()
		if err != nil || !theirs.Speaks(0) || theirs.Speaks(node.Revision) != speaks || theirs.Speaks(node.Revision+1) {
			t.Errorf("%s: read %+v, %v", text, theirs, err)
		}
	}
	if (node.Peer{}).Speaks(1) {
		t.Error("a peer that has not named itself speaks revision 1")
	}
}
