package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"larkspur/client"
	"larkspur/internal/base/input"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/oip"
)

// readRequest gives a query the tensors, the outputs and the model's parameters of the JSON body in a file.
func readRequest(path string, q *client.Query) error {
	file, err := input.File{}.Find(path, "")
	if err != nil {
		return err
	}
	body, err := file.AtMost(node.MaxFrame >> 20).Text()
	if err != nil {
		return err
	}
	r, err := oip.ReadRequest(nil, []byte(body))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if len(r.Inputs) == 0 {
		return fmt.Errorf("%s has no inputs", path)
	}
	q.Inputs, q.Outputs, q.Parameters, q.OutputParameters = r.Inputs, r.Outputs, r.Parameters, r.OutputParameters
	q.TopK = cmp.Or(q.TopK, r.Top)
	return nil
}

// outputJSON is an output as the REST API writes it.
type outputJSON struct {
	Name       string          `json:"name"`
	Datatype   string          `json:"datatype"`
	Shape      []int64         `json:"shape"`
	Parameters json.RawMessage `json:"parameters,omitempty"`
	Data       json.RawMessage `json:"data"`
}

// outputsAsJSON writes each element exactly. Strings that aren't UTF-8 are in Base64.
func outputsAsJSON(outputs []client.Tensor) ([]outputJSON, error) {
	if len(outputs) == 0 {
		return nil, nil
	}
	var response struct{ Outputs []outputJSON }
	err := json.NewDecoder(bytes.NewReader((&oip.Response{Outputs: outputs}).Write(http.Header{}, false))).Decode(&response)
	for i := 0; i < len(response.Outputs) && err == nil; i++ {
		if o := &response.Outputs[i]; o.Data == nil { // its strings aren't text, so it has gone raw
			o.Data, err = json.Marshal(slices.Collect(outputs[i].Strings()))
		}
	}
	return response.Outputs, err
}
