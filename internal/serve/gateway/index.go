package gateway

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"

	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
)

// index lists every version of every model, for the index call of Triton's model repository extension.
func (s *State) index(onlyReady bool) (entries []*pb.RepositoryIndexResponse_ModelIndex) {
	for i := range s.Routes.Models {
		m := &s.Routes.Models[i]
		served := s.of(m.Name).versions()
		for _, version := range served {
			entries = append(entries, &pb.RepositoryIndexResponse_ModelIndex{Name: m.Name, Version: version, State: "READY"})
		}
		for _, v := range m.Versions {
			if !onlyReady && !m.Open() && !slices.Contains(served, v.Version) {
				entries = append(entries, &pb.RepositoryIndexResponse_ModelIndex{Name: m.Name, Version: v.Version, State: "UNAVAILABLE", Reason: "no machine runs it"})
			}
		}
	}
	for i := range s.Routes.Pipelines {
		if name := s.Routes.Pipelines[i].Name; s.of(name).runs("") {
			entries = append(entries, &pb.RepositoryIndexResponse_ModelIndex{Name: name, Version: pipelineVersion, State: "READY"})
		}
	}
	return entries
}

func (g *Gateway) restIndex(w *restCall, _ *http.Request) *failure {
	w.readShortBody(func(body []byte) {
		var asked struct{ Ready bool }
		if len(bytes.TrimSpace(body)) > 0 && json.Unmarshal(body, &asked) != nil {
			w.fail(invalid.because(`the body must be empty, or an object such as {"ready": true}`))
			return
		}
		w.inquireJSON(func() (any, *failure) {
			entries := []any{}
			for _, entry := range g.state.Load().index(asked.Ready) {
				entries = append(entries, oip.PlainJSON(entry))
			}
			return entries, nil
		})
	})
	return nil
}

func refuseLoading(*restCall, *http.Request) *failure {
	return invalid.because("callers can't load or unload models; an operator does that with `larkspur rollout` and `larkspur retire`")
}
