package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/rollout"
)

func init() {
	register("rollout", groupOperate, "Move a model's queries to a version, by canary, or add a model.", &rolloutCommand{})
	register("rollback", groupOperate, "Undo a model's latest rollout.", &rollbackCommand{})
	register("retire", groupOperate, "Release and forget a model, or a version that has no weight.", &retireCommand{})
}

func describeRollout(m *telemetry.Model) string {
	r := m.Rollout
	line := fmt.Sprintf("rollout of %s/%s: %s", m.Name, r.Version, r.Phase)
	for _, v := range m.Versions {
		if v.Version == r.Version {
			line += fmt.Sprintf(", with %.4g%% of the shoppers", 100*v.Weight)
		}
	}
	if r.Detail != "" {
		line += "; " + r.Detail
	}
	return line
}

// waitFlags are the flags of a command that starts to move weights.
type waitFlags struct {
	changeFlags
	Wait bool `help:"Follow the weights until they have arrived. Interrupting that doesn't stop them."`
}

// waitEvery is how often --wait asks for the status.
const waitEvery = 250 * time.Millisecond

// sendAndWait saves a change. With --wait it then reports progress until the model's rollout has ended, and fails unless
// that is in the wanted phase.
func (f *waitFlags) sendAndWait(ctx context.Context, change admin.Change, model string, wanted rollout.Phase) error {
	send := f.sendBriefly // the pool that follows is only the first of many
	if change.DemandQPS != nil {
		send = f.send
	}
	if err := send(ctx, change); err != nil || !f.Wait || f.DryRun {
		return err
	}
	said := ""
	return f.watch(ctx, func(s telemetry.Status) (bool, error) {
		i := slices.IndexFunc(s.Models, func(m telemetry.Model) bool {
			return model == "" || m.Name == model || slices.Contains(m.Aliases, model)
		})
		if i < 0 || s.Models[i].Rollout == nil {
			return false, errors.New("the version has been retired meanwhile")
		}
		m := &s.Models[i]
		if line := describeRollout(m); line != said {
			said = line
			fmt.Fprintln(os.Stderr, line)
		}
		switch phase := rollout.Phase(m.Rollout.Phase); {
		case change.Rollout != nil && m.Rollout.Version != change.Rollout.Version:
			return false, errors.New("another rollout has taken its place")
		case phase != wanted && hasEnded(m.Rollout.Phase):
			return false, errors.New(said)
		default:
			return phase == wanted && m.RatedQPS > 0, nil
		}
	})
}

func hasEnded(phase string) bool {
	return rollout.Phase(phase) == rollout.Done || rollout.Phase(phase) == rollout.RolledBack
}

// watch shows the cluster's status to look, again and again, until that is done or fails.
func (f *waitFlags) watch(ctx context.Context, look func(telemetry.Status) (done bool, err error)) error {
	t, err := f.target()
	if err != nil {
		return err
	}
	for client := admin.NewClient(t); ; time.Sleep(waitEvery) {
		s, err := client.Status(ctx)
		if err != nil {
			return fmt.Errorf("the change is saved, but its progress is unknown: %w", err)
		}
		if done, err := look(s); done || err != nil {
			return err
		}
	}
}

type rolloutCommand struct {
	waitFlags
	ID       string        `arg:"" name:"name/version" help:"The model and its version, such as ranker/2."`
	Catalog  string        `placeholder:"FILE" help:"The version's own profiles. Default: those of the version that serves now."`
	Canary   *float64      `placeholder:"PERCENT" help:"Its share of the shoppers while it is compared with the others; 0 skips that. Default: 5, or 0 for going back to a version that had them all."`
	Bake     time.Duration `default:"1m" placeholder:"D" help:"How long to compare it. Default: 1m."`
	To       float64       `default:"100" placeholder:"PERCENT" help:"Its share of the shoppers at the end. Default: 100."`
	Demand   float64       `placeholder:"RATE" help:"The model's demand, in queries a second. A new model needs one."`
	Deadline time.Duration `placeholder:"D" help:"A new model's deadline. Default: the default model's."`
	Products int           `placeholder:"N" help:"The products in each of a new model's queries. Default: the default model's sizes."`
	MemoryGB float64       `name:"memory-gb" placeholder:"GB" help:"Its size, where models share machines. Default: the present version's."`
	MinZones int           `placeholder:"N" help:"The fewest zones that the model serves from, where models share machines. Default: as it is, or 1."`
}

func (c *rolloutCommand) Run(ctx context.Context) error {
	id := catalog.ParseModelID(c.ID)
	r := &admin.Rollout{
		Model: id.Model, Version: id.Version, To: new(c.To / 100), BakeSeconds: new(c.Bake.Seconds()),
		DeadlineMS: float64(c.Deadline) / float64(time.Millisecond), Products: c.Products, MemoryGB: c.MemoryGB, MinZones: c.MinZones,
	}
	if c.Canary != nil {
		r.Canary = new(*c.Canary / 100)
	}
	change, err := admin.Change{Rollout: r}, id.Check()
	if c.Demand != 0 {
		change.DemandQPS = &c.Demand
	}
	if err == nil && c.Catalog != "" {
		r.Catalog, err = catalog.Text(c.Catalog)
	}
	if err != nil {
		return c.print(nil, err, nil)
	}
	return c.sendAndWait(ctx, change, id.Model, rollout.Done)
}

type rollbackCommand struct {
	waitFlags
	Model string `arg:"" optional:"" name:"name" help:"The model. Default: the default one."`
	Now   bool   `help:"Move the queries back at once, even if the old version lacks machines for them."`
}

func (c *rollbackCommand) Run(ctx context.Context) error {
	return c.sendAndWait(ctx, admin.Change{Rollback: &admin.Rollback{Model: c.Model, Now: c.Now}}, c.Model, rollout.RolledBack)
}

type retireCommand struct {
	changeFlags
	ID string `arg:"" name:"name[/version]" help:"A model, or one of its versions."`
}

func (c *retireCommand) Run(ctx context.Context) error {
	return c.send(ctx, admin.Change{Retire: c.ID})
}

// modelFlag is for the commands whose setting each model has for itself.
type modelFlag struct {
	Model string `placeholder:"NAME[/VERSION]" help:"The model, or the version, that it is for. Default: the default model."`
}
