package codec

import (
	"slices"
	"strings"

	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
)

// A model that declares no inputs gets every tensor of a ranking query, whatever its name and settings. No probe could show that it
// has no use for the IDs, since it may know only real ones. The one exception is a server that refuses any input but the features.

// arrange finds an order of the tensors that such a model takes, and whether its answer keeps its own form. whole is a trial's request.
func (c *Codec) arrange(whole tensor.Part, infer Infer) {
	r, ranking := new(*c.ranker), &c.signature.Ranking
	c.ranker = r
	ask := func(inputs ...[]oip.Tensor) ([]oip.Tensor, error) {
		p := whole
		p.Inputs = slices.Concat(inputs...)
		response, err := infer(request(p))
		if err == nil {
			_, err = r.takeScores(response, whole.Rows)
		}
		if err != nil {
			c.unsure = true
			return nil, err
		}
		return response.Outputs, nil
	}
	outputs := func(inputs ...[]oip.Tensor) []oip.Tensor {
		got, _ := ask(inputs...)
		return got
	}
	ids, plain, telling := whole.Inputs[:features], whole.Inputs[features:], c.withoutZeros(whole).Inputs[features:]
	idsFirst, idsLast, without := outputs(ids, plain), outputs(plain, ids), outputs(plain)
	signed := slices.Clone(ids)
	signed[shopper].Datatype, signed[products].Datatype = oip.Int64, oip.Int64
	refused := idsFirst == nil && idsLast == nil
	reads := refused && readsIDs(ids, plain, ask)
	if refused && !reads { // many libraries have no UINT64
		ids, r.inputs = signed, slices.Clone(r.inputs)
		r.inputs[shopper].Datatype, r.inputs[products].Datatype = oip.Int64, oip.Int64
		idsFirst, idsLast = outputs(ids, plain), outputs(plain, ids)
		refused = idsFirst == nil && idsLast == nil
	}
	scores := tensor.Find(slices.Concat(idsFirst, idsLast, without), tensor.Scores)
	ranking.Renames = len(c.signature.Outputs) == 0 && scores == nil
	if refused {
		ranking.AsSent = without != nil && (reads || readsIDs(ids, plain, ask))
		if !ranking.AsSent {
			r.inputs, r.oneShopper, ranking.Roles[shopper], ranking.Roles[products] = r.inputs[features:], false, "", ""
		} else if c.options.Sample == nil { // only trials go without IDs
			c.options.Sample = &oip.Request{Inputs: whole.Slice(0, 1).Inputs[features:]}
		}
		return
	}
	differ := func(a, b []oip.Tensor) bool { return !alike(a, b) && alike(without, outputs(plain)) } // a random model differs from itself too
	goesByOrder := differ(idsFirst, idsLast) || differ(outputs(ids, telling), outputs(telling, ids))
	// One that goes by order keeps the callers' own, unless it reads whichever input is first.
	featuresLead := idsFirst == nil || (without != nil && idsLast != nil && (!goesByOrder || alike(outputs(telling), outputs(telling, ids))))
	if featuresLead {
		r.inputs = slices.Concat(r.inputs[features:], r.inputs[:features])
	}
	if idsFirst != nil && (!featuresLead || !goesByOrder) {
		sameForm := scores != nil && len(scores.Shape) == 1
		ranking.AsSent = sameForm || len(idsFirst) > 1 || without == nil || differ(without, idsFirst)
	}
}

// readsIDs reports whether a model that has refused the trial's IDs did so for their values. It then takes the same tensors under
// unknown names, or refuses those in other words.
func readsIDs(ids, others []oip.Tensor, ask func(...[]oip.Tensor) ([]oip.Tensor, error)) bool {
	unused := slices.Clone(ids)
	unused[shopper].Name, unused[products].Name = "unused1", "unread_2" // as long as the usual names, and in their order
	names := strings.NewReplacer(ids[shopper].Name, "", ids[products].Name, "", unused[shopper].Name, "", unused[products].Name, "")
	refusal := func(inputs []oip.Tensor) string {
		_, err := ask(inputs, others)
		if err == nil {
			return ""
		}
		letters := []byte(names.Replace(err.Error()))
		slices.Sort(letters) // since a list of names may come in any order
		return string(letters)
	}
	ofUnused := refusal(unused)
	return refusal(ids) != ofUnused && refusal(unused) == ofUnused // or else each text has an ID of its own
}
