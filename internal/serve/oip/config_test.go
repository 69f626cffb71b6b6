package oip

import (
	"encoding/json"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "larkspur/internal/serve/oip/inference"
)

const statedConfig = `{"name":"m","max_batch_size":8,"input":[{"name":"x","data_type":"TYPE_FP32","format":"FORMAT_NHWC","dims":[-1,3]}],
	"parameters":{"k":{"string_value":"v"}},"of_a_later_release":9007199254740993}`

func TestAConfigurationStatedInJSONReachesBothKindsOfCaller(t *testing.T) {
	c := ConfigFromJSON([]byte(statedConfig))
	want := &pb.ModelConfig{
		Name: "alias", MaxBatchSize: 8, Parameters: map[string]*pb.ModelParameter{"k": {StringValue: "v"}},
		Input: []*pb.ModelInput{{Name: "x", DataType: pb.DataType_TYPE_FP32, Format: pb.ModelInput_FORMAT_NHWC, Dims: []int64{-1, 3}}},
	}
	if got, err := c.Proto("alias"); err != nil || !proto.Equal(got, want) {
		t.Errorf("by gRPC: %v, %v", got, err)
	}
	value, err := c.JSON("alias")
	text, _ := json.Marshal(value)
	if err != nil || !strings.Contains(string(text), `"name":"alias","of_a_later_release":9007199254740993`) {
		t.Errorf("by REST: %s, %v", text, err)
	}
}

func FuzzConfig(f *testing.F) {
	for _, seed := range []string{"", inJSON + "null", inJSON + statedConfig, inProtobuf + "\x20\x08\x2a\x02\x18\x63"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, stated string) {
		_, _ = Config(stated).Proto("m")
		if value, err := Config(stated).JSON("m"); err == nil {
			if _, err := json.Marshal(value); err != nil {
				t.Error(err)
			}
		}
	})
}
