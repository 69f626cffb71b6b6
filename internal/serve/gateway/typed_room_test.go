package gateway_test

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/route"
)

// negatives is a backend that answers a model's own tensors with a million INT8 values, which take ten bytes each as typed contents.
type negatives struct{ padder }

var negativesModel = wire.Model{Name: "m", Version: "1", Real: true, Signature: (&tensor.Signature{Habits: tensor.Habits{TypedAnswers: true}}).Encode()}

func (*negatives) Start(j *gateway.Job) {
	const values = 1 << 20
	out := tensor.Tensor{Name: "y", Datatype: tensor.Int8, Shape: []int64{values}, Raw: bytes.Repeat([]byte{0xff}, values)}
	piece := wire.Piece{Count: j.Query.Rows.Count, Table: wire.NewTable(nil).Add(out.Column(false))}
	body := make([]byte, piece.Size())
	piece.Put(body)
	j.Sent()
	j.End(&route.Result{Reply: wire.Reply{Outcome: wire.Predicted, Model: negativesModel, Body: body}, Dispatcher: "d"})
}

func (n *negatives) State() gateway.State {
	s := n.padder.State()
	s.Models["d"] = []wire.Model{negativesModel}
	return s
}

func TestATypedAnswerNeedsRoomForItsTypedSize(t *testing.T) {
	for room, fits := range map[int64]bool{32 << 20: false, gateway.MaxHeldBytes: true} { // one answer may have only a share of the room
		d := before(t, func(node.Env) gateway.Backend { return new(negatives) })
		defer d.Gateway.FillBut(room)()
		request := &pb.ModelInferRequest{ModelName: "m", Inputs: message("").GetInputs()[1:]}
		_, err := dialGRPC(t, d, insecure.NewCredentials()).ModelInfer(t.Context(), request, grpc.MaxCallRecvMsgSize(64<<20))
		if (err == nil) != fits || (err != nil && !strings.Contains(err.Error(), "no room for the answer")) {
			t.Errorf("with room for %d bytes: %v", room, err)
		}
	}
}
