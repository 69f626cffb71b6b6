package machine

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// Spec is what a machine needs to boot.
type Spec struct {
	Name       string            `json:"name"`
	Type       catalog.Type      `json:"type"`
	Seat       int               `json:"seat"`
	Membership config.Membership `json:"roster"`
	Features   int               `json:"features,omitempty"` // the catalog's
	// Runs is the model version that it runs. Zero means the one that simulated machines start with.
	Runs catalog.ModelID `json:"runs,omitzero"`
	// Described is the version that the cloud's catalog describes, which a model server runs if Runs is zero.
	Described catalog.ModelID `json:"described,omitzero"`
	// Loading is what each load costs a machine that Runs catalog.SharedModels. The first order costs nothing if the machine is
	// Preloaded, as those of a cluster's first pool are.
	Loading   Loading `json:"loading,omitzero"`
	Preloaded bool    `json:"preloaded,omitempty"`
	// Seed may be the same for every machine, because the name is mixed in.
	Seed uint64 `json:"seed"`
	// Counters, if the process that boots it sets them, count its batches.
	Counters *Counters `json:"-"`
}

// Order is something that the world does to a machine. It is one JSON line on a worker process's control pipe.
type Order struct {
	Warn       *time.Duration     `json:"warn,omitempty"` // the time left until it is reclaimed
	Slow       float64            `json:"slow,omitempty"` // multiplies its work from now on; 1 ends that
	Membership *config.Membership `json:"roster,omitempty"`

	// BootsIn tells a host that Boot is to come.
	BootsIn time.Duration `json:"boots_in,omitempty"`
	Boot    *Spec         `json:"boot,omitempty"`

	// The rest is for `larkspur worker --pack`, which runs many machines.
	Machine string `json:"machine,omitempty"` // which one the order is for
	Kill    bool   `json:"kill,omitempty"`
}

// ReadOrder reads a line of a control pipe, and checks the spec that it boots, if any.
func ReadOrder(line []byte) (Order, error) {
	var o Order
	if err := json.Unmarshal(line, &o); err != nil {
		return Order{}, fmt.Errorf("cannot read an order: %w", err)
	}
	if o.Boot != nil {
		if err := o.Boot.check(); err != nil {
			return Order{}, fmt.Errorf("cannot boot machine %q of type %q: %w", o.Boot.Name, o.Boot.Type.Name, err)
		}
	}
	return o, nil
}

func (s *Spec) check() error {
	switch {
	case s.Name == "" || s.Type.Name == "":
		return errors.New("it and its type need names")
	case s.Type.Slots < 1:
		return errors.New("the type needs 1 slot or more")
	case len(s.Type.Curve) == 0:
		return errors.New("the type needs a curve")
	case s.Type.QueryTime < 0:
		return errors.New("the type's time for each query can't be negative")
	}
	last := 0
	for i, p := range s.Type.Curve {
		if p.Products <= last || p.Time <= 0 {
			return fmt.Errorf("point %d of the type's curve needs over %d products and a time over 0", i+1, last)
		}
		last = p.Products
	}
	return nil
}
