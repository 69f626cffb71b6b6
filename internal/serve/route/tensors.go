package route

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// Tensors is a query in a model's own terms.
type Tensors struct {
	ID      string
	Inputs  []tensor.Tensor // each has passed its Check
	Outputs []string        // none means all
	tensor.Options
	// Shopper keeps queries with one version of the model. If it is empty, an input named "shopper" does, or nothing.
	Shopper  string
	Deadline time.Duration
	Buffer   payload.Ref // as in wire.Rows, for the Inputs
	// HasTop says that it asks for its best products, so only a version that declares its rows can take it. See fitTop.
	HasTop bool
}

// ErrNotServing is PackTensors' error while no machine has said what the model takes.
var ErrNotServing = errors.New("no machine is serving the model")

var errSimulated = errors.New("simulated machines take only a shopper, products and features")

// Candidates returns the served versions that may score a query which names that model and version. A nil model or an empty
// version stands for any.
func Candidates(served []wire.Model, model *config.Model, version string) []wire.Model {
	other := func(m wire.Model) bool {
		otherVersion := version != "" && m.Version != version
		return otherVersion || (model != nil && !model.RunBy(m))
	}
	if !slices.ContainsFunc(served, other) {
		return served
	}
	return slices.DeleteFunc(slices.Clone(served), other)
}

// ForCallers is Candidates for the served versions of one model, which may be nil. A version that is apart is one only if it is named, so it has no say in
// how other queries are read or packed.
func ForCallers(served []wire.Model, model *config.Model, version string) []wire.Model {
	if version == "" && model.IsApart("") {
		return slices.DeleteFunc(slices.Clone(served), func(m wire.Model) bool { return model.IsApart(m.Version) })
	}
	return Candidates(served, nil, version)
}

// Choice is what a query may be scored by.
type Choice struct {
	Model, Version string           // that it names, as in wire.Target
	Listed         *config.Model    // that model, if it is known
	Served         []wire.Model     // its Candidates
	Away           []wire.Model     // as Away returns them
	Pipeline       *config.Pipeline // that it names, in place of a model
	AllInputs      bool             // a version must take every input of the query
}

// Pack is PackTensors, and sets the query's ModelVersion too. A listed version that can't take the tensors of one of its
// shoppers' queries leaves it to the heaviest that can. One with no weight only stands in for one with no machine.
//
// Its error wraps ErrTop if the query could be packed without HasTop.
func (c *Choice) Pack(t *Tensors) (Query, error) {
	q, err := c.pack(t)
	if err == nil || !t.HasTop {
		return q, err
	}
	plain := *t
	plain.HasTop = false
	if _, refusal := c.pack(&plain); refusal != nil {
		return q, refusal
	} else if errors.Is(err, ErrNotServing) { // the version that is away may declare its rows
		return q, fmt.Errorf("%w, but for another version: %w", err, errRowsUnknown)
	} else if errors.Is(err, ErrTop) {
		return q, err
	}
	return q, fmt.Errorf("%w: no version that takes the query can rank it: %w", ErrTop, err)
}

func (c *Choice) pack(t *Tensors) (Query, error) {
	if c.Pipeline != nil {
		products, _ := c.Pipeline.Products(t.Inputs) // its dispatcher refuses the query, by the definition that is in force
		q, err := t.pack(func() (tensor.Part, error) { return tensor.AsSent(max(1, products), t.Inputs, t.Outputs, t.Options) })
		q.ModelVersion = wire.Target(c.Model, c.Version)
		return q, err
	}
	q, fitting, err := PackTensors(t, c.Served)
	noChoice := c.Listed == nil || c.Listed.Open() || c.Version != ""
	if noChoice || (err == nil && fitting == "") {
		if err != nil && c.Version != "" {
			q, err = c.packDeclared(t, c.Served)
		}
		if err != nil && c.Listed != nil && c.Listed.Open() && len(c.Served) > 0 {
			err = c.unlessAway(t, err)
		}
		q.ModelVersion = wire.Target(c.Model, c.Version)
		if c.Version == "" && fitting != "" {
			q.Narrow(c.Model, fitting)
		}
		return q, err
	}
	shopper := t.shopper(Identify(t.ID).Key)
	if c.Listed.VersionFor(shopper) == nil {
		return q, cmp.Or(err, ErrNotServing)
	}
	target, err := c.Prefer(shopper, func(served []wire.Model) (err error) {
		q, err = c.packDeclared(t, served)
		return err
	})
	q.ModelVersion = target
	return q, err
}

// packDeclared is PackTensors for the machines of one version, with only the inputs that it declares, if callers may send others.
func (c *Choice) packDeclared(t *Tensors, served []wire.Model) (Query, error) {
	own, mayHaveOthers := *t, c.Listed != nil && c.Listed.TakesOthersInputs() && !c.AllInputs
	var others []tensor.Tensor
	if mayHaveOthers && len(served) > 0 && len(t.Inputs) <= tensor.MaxTensors {
		own.Inputs, others = tensor.SignatureOf(&served[0]).Declared(t.Inputs)
	}
	q, _, err := PackTensors(&own, served)
	if err != nil || others == nil {
		return q, err
	}
	q.Rows.Shopper = t.shopper(q.Key) // which one of the others may give
	var carried tensor.ForShadow
	if c.Version == "" && c.Listed.Shadow().Copies(q.Key) {
		carried = tensor.RequestForShadow(t.Inputs, t.Outputs, t.OutputParameters, own.Inputs)
	}
	tensor.MarkLeftOut(&q.Rows, carried)
	return q, nil
}

var errOtherInputs = errors.New("the version takes other inputs")

// RankingTarget returns the ModelVersion of a ranking query, by the same rule as Pack. If no version takes it, its own says why.
func (c *Choice) RankingTarget(rows *wire.Rows) uint64 {
	refusal := func(served []wire.Model) error {
		for i := range served {
			s := tensor.SignatureOf(&served[i])
			if s != nil && !s.Ranks(int(rows.Format.Features)) {
				return errOtherInputs
			}
		}
		return nil
	}
	hasChoice := len(c.Served) > 1 && c.Listed != nil && !c.Listed.Open()
	if hasChoice && c.Version == "" && refusal(c.Served) != nil {
		if target, err := c.Prefer(rows.Shopper, refusal); err == nil {
			return target
		}
	}
	return wire.Target(c.Model, c.Version)
}

// Prefer returns the wire.Preferred of the first version whose machines try accepts: the shopper's own, and then the heaviest.
// Past one that has no machine, it tries only those that may stand in.
func (c *Choice) Prefer(shopper uint64, try func(served []wire.Model) error) (uint64, error) {
	own, order := c.Listed.VersionFor(shopper), slices.Clone(c.Listed.Versions)
	if own == nil {
		return 0, ErrNotServing
	}
	rank := func(v config.ModelVersion) int {
		if v.Version == own.Version {
			return config.WholeWeight + 1
		}
		return v.Weight
	}
	slices.SortStableFunc(order, func(a, b config.ModelVersion) int { return rank(b) - rank(a) })
	var refusal, unknown error
	ownServes := len(Candidates(c.Served, nil, own.Version)) > 0
	for _, v := range order {
		switch served := Candidates(c.Served, nil, v.Version); {
		case v.Weight == 0 && (ownServes || len(served) == 0):
		case len(served) == 0:
			unknown = ErrNotServing // it may take the tensors
		case unknown != nil && !v.MayStandIn():
		default:
			err := try(served)
			if err == nil {
				return wire.Preferred(c.Listed.Name, v.Version), nil
			}
			refusal = cmp.Or(refusal, err)
		}
	}
	return 0, cmp.Or(unknown, refusal)
}

// PackTensors is Ranking.Pack for a model's own tensors, which the rows point at. served holds the versions that may score the query. If they don't
// all take it, it returns the one that the query must name.
func PackTensors(t *Tensors, served []wire.Model) (q Query, version string, err error) {
	q, err = t.pack(func() (part tensor.Part, err error) {
		part, version, err = t.fit(served)
		return part, err
	})
	return q, version, err
}

// pack returns the query for the tensors, as read divides them.
func (t *Tensors) pack(read func() (tensor.Part, error)) (q Query, err error) {
	if len(t.ID) > wire.MaxIDBytes {
		return q, errLongID(t.ID)
	}
	part, err := read()
	if err != nil {
		return q, err
	}
	q = Identify(t.ID)
	q.Deadline, q.Rows.Count = t.Deadline, part.Rows
	if part.Rows <= wire.MaxProducts {
		q.Rows = part.Pack()
	}
	q.Rows.Shopper, q.Rows.Buffer = t.shopper(q.Key), t.Buffer
	return q, (&wire.Query{Deadline: q.Deadline, Rows: q.Rows}).Check()
}

func errLongID(id string) error {
	return fmt.Errorf("an ID may have %d bytes, and this one has %d", wire.MaxIDBytes, len(id))
}

// fit reads the tensors by the signature of the first version, in order of name, that takes them.
func (t *Tensors) fit(served []wire.Model) (part tensor.Part, version string, err error) {
	if len(served) == 0 {
		return part, "", ErrNotServing
	}
	if !slices.ContainsFunc(served, func(m wire.Model) bool { return m.Signature != served[0].Signature }) {
		part, err = t.read(&served[0])
		return part, "", err
	}
	allTake, marked := true, false
	for _, m := range slices.SortedFunc(slices.Values(served), func(a, b wire.Model) int { return cmp.Compare(a.Version, b.Version) }) {
		switch p, refusal := t.read(&m); {
		case refusal != nil:
			allTake, err = false, cmp.Or(err, fmt.Errorf("version %q: %w", m.Version, refusal))
		case version == "":
			part, version, marked = p, m.Version, tensor.SignatureOf(&m).Divides()
		case t.HasTop && ProductsOf(&p) != ProductsOf(&part):
			allTake = false
		case !tensor.SignatureOf(&m).Divides(): // a dispatcher sends it every query whole, however that is marked
		case !marked:
			part, marked = p, true
		case p.Rows != part.Rows || !slices.Equal(p.ByRow, part.ByRow):
			clear(part.ByRow) // every version can take it whole
		}
	}
	if allTake {
		return part, "", nil
	} else if version != "" {
		err = nil
	}
	return part, version, err
}

func (t *Tensors) read(m *wire.Model) (tensor.Part, error) {
	s := tensor.SignatureOf(m)
	if s == nil {
		return tensor.Part{}, errSimulated
	}
	part, err := s.Query(t.Inputs, t.Outputs)
	if err != nil {
		return part, err
	}
	err = part.SetOptions(t.Options)
	if err == nil && t.HasTop {
		err = fitTop(s, &part)
	}
	return part, err
}

// shopper gives a number the same value whether it comes as a parameter, as an input or in a ranking query.
func (t *Tensors) shopper(otherwise uint64) uint64 {
	name := t.Shopper
	if in := tensor.Find(t.Inputs, "shopper"); name == "" && in != nil && len(in.Raw) > 0 {
		if p, err := in.Precision(); err == nil {
			name = wire.ShopperName(p.Value(in.Raw))
		} else if size := in.Datatype.Size(); in.Datatype.Signed() {
			spare := 64 - 8*size
			return uint64(int64(in.Bits(0, size)<<spare) >> spare)
		} else if size > 0 {
			return in.Bits(0, size)
		} else {
			for s := range in.Strings() {
				name = string(s)
				break
			}
		}
	}
	if name == "" {
		return otherwise
	}
	return wire.Shopper(name)
}
