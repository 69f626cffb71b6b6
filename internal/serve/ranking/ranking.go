// Package ranking reads a stock request's tensors as a ranking query.
package ranking

import (
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/route"
)

// The inputs of a ranking query.
const (
	Shopper  = "shopper"
	Products = "products"
	Features = "features"
	// RequestBytes is what the query carries once, beside its rows.
	RequestBytes = "request_bytes"
)

// Read reads a request's tensors as a ranking query, for a model that needs width features for each product.
// The query points at the tensors, and at ids if that is large enough for the products.
func Read(ids []byte, r *oip.Request, width int, deadline time.Duration) (q route.Query, err error) {
	for _, name := range r.Outputs {
		if name != tensor.Scores {
			return q, fmt.Errorf("there is no output %.64q; the only one is %q", name, tensor.Scores)
		}
	}
	shopper := make([]uint64, 0, 1)
	var rows wire.Rows
	var features oip.Tensor
	var extras tensor.Extras
	parameters := &extras.Parameters
	parameters[tensor.OnRequest], parameters[tensor.OnScores] = r.Parameters, r.OutputParameters[tensor.Scores]
	for i := range r.Inputs {
		t := &r.Inputs[i]
		switch {
		case tensor.Find(r.Inputs[:i], t.Name) != nil:
			err = fmt.Errorf("input %q is given twice", t.Name)
		case t.Name == Shopper:
			parameters[tensor.OnShopper] = t.Parameters
			shopper, err = t.AppendUint64s(shopper)
		case t.Name == Products:
			parameters[tensor.OnProducts] = t.Parameters
			rows.Count = t.Len()
			rows.IDs, rows.Format.IDBytes, err = oip.PackIDs(ids, t)
		case t.Name == Features:
			features, parameters[tensor.OnFeatures] = *t, t.Parameters
			rows.Format.Precision, err = t.Precision()
		case t.Name == RequestBytes:
			parameters[tensor.OnRequestBytes] = t.Parameters
			extras.RequestBytes, err = BytesOf(t)
		default:
			err = fmt.Errorf("there is no input %.64q; the inputs are %q, %q, %q and %q", t.Name, Shopper, Products, Features, RequestBytes)
		}
		if err != nil {
			return q, err
		}
	}
	switch n := rows.Count; {
	case tensor.Find(r.Inputs, Shopper) == nil || tensor.Find(r.Inputs, Products) == nil:
		return q, fmt.Errorf("inputs %q and %q are both needed", Shopper, Products)
	case len(shopper) != 1:
		return q, fmt.Errorf("input %q must hold one ID, and holds %d", Shopper, len(shopper))
	case features.Name != "" && (len(features.Shape) != 2 || features.Shape[0] != int64(n)):
		return q, fmt.Errorf("input %q must have a row for each of the %d products, and has shape %v", Features, n, features.Shape)
	case width > 0 && len(features.Raw) != width*n*rows.Format.Precision.Bytes():
		return q, fmt.Errorf("the model needs input %q with shape [%d %d]", Features, n, width)
	case len(features.Raw) > 0 && features.Shape[1] > wire.MaxFeatures:
		return q, fmt.Errorf("a product may have %d features, and these have %d", wire.MaxFeatures, features.Shape[1])
	case len(features.Raw) > 0:
		rows.Features, rows.Format.Features = features.Raw, uint16(features.Shape[1])
	}
	if extras.OrNil() != nil {
		if err := parameters.Check(); err != nil {
			return q, err
		}
		extras.AppendTo(&rows)
	}
	rows.Shopper = shopper[0]
	return route.NewQuery(r.ID, &rows, deadline)
}

// BytesOf returns the content of that input, which it points into.
func BytesOf(t *oip.Tensor) ([]byte, error) {
	isOneRow := len(t.Shape) == 1 || (len(t.Shape) == 2 && t.Shape[0] == 1)
	switch {
	case t.Datatype == tensor.Uint8 && isOneRow:
		return t.Raw, nil
	case t.Datatype == tensor.Bytes && t.Len() == 1:
		return t.Raw[4:], nil // after its length
	}
	return nil, fmt.Errorf("input %q must be UINT8 of shape [-1], or one BYTES element, and is %s %v", RequestBytes, t.Datatype, slices.Clone(t.Shape))
}
