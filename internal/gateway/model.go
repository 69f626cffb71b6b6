package gateway

import (
	"cmp"
	"fmt"
	"time"

	"larkspur/internal/oip"
	pb "larkspur/internal/oip/inference"
	"larkspur/internal/route"
)

// The one model, and its tensors.
const (
	Model        = "ranker"
	ModelVersion = "1"
	platform     = "larkspur"

	Shopper  = "shopper"
	Products = "products"
	Features = "features"
	Scores   = "scores"
)

func checkModel(name, version string) *failure {
	if name != Model || (version != "" && version != ModelVersion) {
		return notFound.because(fmt.Sprintf("the only model is %q, version %s", Model, ModelVersion))
	}
	return nil
}

func (g *Gateway) serverMetadata() *pb.ServerMetadataResponse {
	return &pb.ServerMetadataResponse{Name: platform, Version: g.opts.Version, Extensions: []string{"binary_tensor_data", "model_configuration"}}
}

func (g *Gateway) modelConfig() *pb.ModelConfig {
	width := int64(g.state.Load().features)
	return &pb.ModelConfig{
		Name: Model, Platform: platform,
		Input: []*pb.ModelInput{
			{Name: Shopper, DataType: pb.DataType_TYPE_UINT64, Dims: []int64{1}},
			{Name: Products, DataType: pb.DataType_TYPE_UINT64, Dims: []int64{-1}},
			{Name: Features, DataType: pb.DataType_TYPE_FP32, Dims: []int64{-1, cmp.Or(width, -1)}, Optional: width == 0},
		},
		Output: []*pb.ModelOutput{{Name: Scores, DataType: pb.DataType_TYPE_FP32, Dims: []int64{-1}}},
	}
}

// modelMetadata has no way to mark an input as optional, so it lists only those that are needed.
func (g *Gateway) modelMetadata() *pb.ModelMetadataResponse {
	m := &pb.ModelMetadataResponse{Name: Model, Versions: []string{ModelVersion}, Platform: platform}
	describe := func(name string, t pb.DataType, dims []int64) *pb.ModelMetadataResponse_TensorMetadata {
		return &pb.ModelMetadataResponse_TensorMetadata{Name: name, Datatype: t.String()[len("TYPE_"):], Shape: dims}
	}
	config := g.modelConfig()
	for _, in := range config.GetInput() {
		if !in.GetOptional() {
			m.Inputs = append(m.Inputs, describe(in.GetName(), in.GetDataType(), in.GetDims()))
		}
	}
	for _, out := range config.GetOutput() {
		m.Outputs = append(m.Outputs, describe(out.GetName(), out.GetDataType(), out.GetDims()))
	}
	return m
}

// toQuery reads a request's tensors as a ranking query, for a model that needs width features for each product.
func toQuery(r *oip.Request, width int, deadline time.Duration) (q route.Query, err error) {
	for _, name := range r.Outputs {
		if name != Scores {
			return q, fmt.Errorf("there is no output %.64q; the only one is %q", name, Scores)
		}
	}
	var shopper, products []uint64
	var features []float32
	var featureShape []int64
	seen := map[string]bool{}
	for _, t := range r.Inputs {
		switch {
		case seen[t.Name]:
			err = fmt.Errorf("input %q is given twice", t.Name)
		case t.Name == Shopper:
			shopper, err = t.Uint64s()
		case t.Name == Products:
			products, err = t.Uint64s()
		case t.Name == Features:
			features, err = t.Float32s()
			featureShape = t.Shape
		default:
			err = fmt.Errorf("there is no input %.64q; the inputs are %q, %q and %q", t.Name, Shopper, Products, Features)
		}
		if seen[t.Name] = true; err != nil {
			return q, err
		}
	}
	switch n := len(products); {
	case !seen[Shopper] || !seen[Products]:
		return q, fmt.Errorf("inputs %q and %q are both needed", Shopper, Products)
	case len(shopper) != 1:
		return q, fmt.Errorf("input %q must hold one ID, and holds %d", Shopper, len(shopper))
	case seen[Features] && (len(featureShape) != 2 || featureShape[0] != int64(n)):
		return q, fmt.Errorf("input %q must have a row for each of the %d products, and has shape %v", Features, n, featureShape)
	case width > 0 && len(features) != width*n:
		return q, fmt.Errorf("the model needs input %q with shape [%d %d]", Features, n, width)
	}
	return route.Pack(r.ID, shopper[0], products, features, deadline)
}
