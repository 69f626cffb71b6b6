package gateway

import (
	"cmp"
	"net/http"

	"larkspur/internal/serve/modelconfig"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/route"
)

// configured is a Backend that can reach the models' servers.
type configured interface {
	// Config is as route.Router.Config.
	Config(key uint64, done func(stated string, ok bool))
}

func (p *pool) Config(key uint64, done func(string, bool)) { p.router.Config(key, done) }

// statedConfig returns the configuration that the model's server states, or nothing if it states none or the model is described
// as taking ranking queries. Only an inquiry may call it.
func (g *Gateway) statedConfig(s *State, name, version string) (config oip.Config, f *failure) {
	backend, reaches := g.forwarder.backend.(configured)
	if !reaches || s.isPipeline() || s.ownSignature(name, version) == nil {
		return "", s.checkDescribed(version)
	}
	if !s.runs(version) {
		return "", unavailable.because(route.ErrNotServing.Error())
	}
	key, answered, answer := s.described(version).Key(), g.process.NewSignal(), ""
	g.env.Post(func() {
		backend.Config(key, func(stated string, ok bool) {
			if ok {
				answer = stated
				answered.Raise()
			}
		})
	})
	g.inquiries.idle(func() {
		if answered.Wait(g.now().Add(modelconfig.Patience)) {
			config = oip.Config(answer)
		} else {
			f = unavailable.because("no machine has given the model's configuration")
		}
	})
	return config, f
}

// modelConfig is for gRPC. Only an inquiry may call it.
func (g *Gateway) modelConfig(name, version string) (*pb.ModelConfig, *failure) {
	s, f := g.state.Load().resolve(name, version)
	if f != nil {
		return nil, f
	}
	stated, f := g.statedConfig(s, name, version)
	if config, err := stated.Proto(name); err == nil {
		return config, nil
	}
	return s.impliedConfig(name, version), f
}

func (g *Gateway) restConfig(w *restCall, r *http.Request) *failure {
	name, version := r.PathValue("model"), r.PathValue("version")
	s := g.state.Load().of(name)
	w.inquireJSON(func() (any, *failure) {
		stated, f := g.statedConfig(s, name, version)
		if config, err := stated.JSON(name); err == nil {
			return config, nil
		}
		return oip.PlainJSON(s.impliedConfig(name, version)), f
	})
	return nil
}

// impliedConfig is what the metadata says, for a model whose server states no configuration. Its max_batch_size is 0, which in
// Triton's terms means that the dimensions are given in full.
func (s *State) impliedConfig(name, version string) *pb.ModelConfig {
	signature := cmp.Or(s.ownSignature(name, version), s.rankingSignature())
	config := &pb.ModelConfig{Name: name, Platform: signature.Platform}
	for _, t := range signature.Inputs {
		config.Input = append(config.Input, &pb.ModelInput{Name: t.Name, DataType: pb.DataType(t.Datatype.Code()), Dims: t.Shape, Optional: t.Optional})
	}
	for _, t := range signature.Outputs {
		config.Output = append(config.Output, &pb.ModelOutput{Name: t.Name, DataType: pb.DataType(t.Datatype.Code()), Dims: t.Shape})
	}
	return config
}
