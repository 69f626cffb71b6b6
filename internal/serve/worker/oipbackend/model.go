// Package oipbackend puts a worker in front of a model server that speaks the Open Inference Protocol.
package oipbackend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"reflect"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/oip/codec"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/modelclient"
)

// Names says which of the model's tensors is which, as codec.Names does.
type Names struct {
	Shopper, Products, Features, Scores, Order string
	// Version is the model's version, for a server that names none, and Basis says who has given it. Unless somebody has, no query of such
	// a server is split. If it is empty, the cluster lists the server as listedVersion says.
	Version string
	Basis   Basis
	// Described is the model version that the worker's catalog describes.
	Described catalog.ModelID
	// As, unless it is zero, is what the cluster calls a model that has another name on its server. See For.
	As catalog.ModelID
	// Type, if it is set, is the machine's, with {model} and {version} still in the start command that the worker runs.
	Type *catalog.Type

	startHash string      // the wire.StartHash of that command
	earlier   *[]listener // from before the command that printed the server's URL, if one did
}

// Model is one model on one server. It is safe for concurrent use.
type Model struct {
	*codec.Codec
	client   *modelclient.Client
	names    Names
	metadata oip.Metadata
	config   oip.Config
	setup    modelclient.Setup // see checkConfig
	reloads  *modelclient.Reloads
	maxRows  int // in a call, or 0 for any number
	// offersConfig and ungreeted are the Offered and Ungreeted of a modelclient.Config.
	offersConfig, ungreeted bool
	// weights is nil unless the server names no version, its rows are declared, and its answers show its weights.
	weights  *codec.Weights
	unnamed  bool // nothing but its namesake ties the version's name to the server's weights
	namesake *namesake
	// namedByServer says that the server or its URL named the version in the probe.
	namedByServer bool
	// mayBeContested says that its server names no version, and is taken for the one that a command was given.
	mayBeContested bool
	// wholeForDispute says that its queries would be split but for a dispute.
	wholeForDispute bool
	// restart, if StartServer returned the model, ends the server's process and starts another.
	restart func() (*Model, error)
}

// Connect reads the metadata of the model at a URL such as http://127.0.0.1:8000/v2/models/ranker.
func Connect(ctx context.Context, modelURL string, names Names) (*Model, error) {
	client, err := modelclient.Open(modelURL)
	if err != nil {
		return nil, err
	}
	if names.Type != nil {
		names.startHash = wire.StartHash(names.Type.Start, modelURL)
	}
	return describe(ctx, client, names, new(namesake))
}

// reconnect returns the model as its server describes it now, by new connections. The old ones may have gone silent.
func (m *Model) reconnect(ctx context.Context) (*Model, error) {
	client, err := m.client.Reopen()
	if err != nil {
		return nil, err
	}
	return describe(ctx, client, m.names, m.namesake)
}

// describe closes the client if it fails.
func describe(ctx context.Context, client *modelclient.Client, names Names, first *namesake) (_ *Model, err error) {
	defer func() {
		if err != nil {
			client.Close()
		}
	}()
	m := &Model{client: client, names: names, namesake: first}
	m.metadata, err = m.client.Describe(ctx)
	if err != nil {
		return nil, err
	}
	n := m.names
	options := codec.Options{
		Names:    codec.Names{Shopper: n.Shopper, Products: n.Products, Features: n.Features, Scores: n.Scores, Order: m.rankingInputs()},
		PerQuery: m.client.PerQuery, PerRow: m.client.PerRow, Repeat: m.client.Repeat, KeepParameters: m.client.KeepParameters,
	}
	config, err := m.client.Negotiate(ctx)
	if err != nil {
		return nil, err
	}
	if config.Shown {
		m.setup, err = m.client.Setup(ctx)
		if err != nil {
			return nil, err
		}
	}
	m.offersConfig, m.ungreeted, m.reloads = config.Offered, config.Ungreeted, config.Reloads
	m.config, options.Habits = config.Stated, tensor.HabitsOf(config.Server)
	m.maxRows, options.MaxRows, options.Optional = config.MaxBatch, config.MaxBatch, config.Optional
	options.Sample, err = readSample(m.client.SampleFile)
	if err != nil {
		return nil, fmt.Errorf("sample_file: %w", err)
	}
	m.Codec, err = codec.New(m.metadata, options)
	if err != nil {
		return nil, err
	}
	return m, nil
}

// rankingInputs returns the list in the model's URL, or else that of --ranking-inputs. On a machine that runs whichever version is ordered,
// that flag is only for the versions that declare no inputs.
func (m *Model) rankingInputs() string {
	if runsAnyVersion := m.names.Basis != OperatorsWord; runsAnyVersion && len(m.metadata.Inputs) > 0 {
		return m.client.RankingInputs
	}
	return cmp.Or(m.client.RankingInputs, m.names.Order)
}

// readSample reads a file that holds the JSON body of a request, unless the path is empty.
func readSample(path string) (*oip.Request, error) {
	if path == "" {
		return nil, nil
	}
	body, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return oip.ReadRequest(nil, body)
}

// Close closes the connections to the server.
func (m *Model) Close() { m.client.Close() }

// Ready returns nil if the server says that the model can be called.
func (m *Model) Ready(ctx context.Context) error { return m.client.Ready(ctx) }

// Probe returns the model with what codec.Codec.Probe has found out. Its server must be ready.
func (m *Model) Probe(ctx context.Context, largest int, trial *Trial) (*Model, error) {
	return m.probe(ctx, largest, trial, false)
}

// probe is Probe for a model whose answers may be known to drift. See lineage.
func (m *Model) probe(ctx context.Context, largest int, trial *Trial, drifts bool) (_ *Model, err error) {
	probed, named := *m, m.client.Version != "" || len(m.metadata.Versions) > 0
	infer := func(request *oip.Request) (*oip.Response, error) {
		response, err := m.persist(ctx, request)
		named = named || (err == nil && response.Version != "")
		return response, err
	}
	probed.Codec, err = m.Codec.Probe(largest, trial.ranking(1, m), infer)
	if err == nil && !named { // the probe may have made no call, and most servers name their version only in an answer
		_, failure := probed.Run(trial.rows(1, &probed), infer)
		if foreign := m.mayBeForeign(); !named && foreign != nil {
			return nil, cmp.Or(failure, foreign)
		}
	}
	if err == nil && !named {
		probed.meetNamesake(ctx, infer)
		probed.unnamed = probed.unnamed && !named // those may have been the first answers
		probed.mayBeContested = !named && m.names.Basis == LoadedByName
	}
	probed.namedByServer = named
	if err == nil && m.isDisputed() && probed.Divides() {
		probed.wholeForDispute = true
		probed.Codec, err = probed.KeepTo(nil, errDisputed, largest, infer)
		return &probed, cmp.Or(ctx.Err(), err)
	}
	if err != nil || named || !probed.Divides() {
		return &probed, cmp.Or(ctx.Err(), err)
	}
	var weights *codec.Weights
	vouched := m.names.vouched() && !m.namesake.silenced.Load()
	if vouched {
		weights = probed.Weigh(largest, infer)
	}
	switch {
	case named:
		weights = nil
	case !vouched:
		probed.Codec, err = probed.KeepTo(nil, errUnnamed, largest, infer)
	case drifts:
		probed.Codec, err = probed.KeepTo(nil, errDrifts, largest, infer)
	default:
		probed.Codec, err = probed.KeepTo(weights, errUnweighed, largest, infer)
	}
	probed.weights = weights
	return &probed, cmp.Or(ctx.Err(), err)
}

// Score runs one batch of parts that have passed Check, and returns each row's outputs as the server gave them. It also
// returns which version of the model that was, which is zero if no part had anything to score.
func (m *Model) Score(ctx context.Context, parts []wire.Rows) (scores []byte, by wire.Model, err error) {
	return m.ScoreInSlot(ctx, parts, nil)
}

// ScoreInSlot is Score for a batch that holds a slot. It calls vacate if it has done with the model, and still has a call to make.
func (m *Model) ScoreInSlot(ctx context.Context, parts []wire.Rows, vacate func()) (scores []byte, by wire.Model, err error) {
	return m.score(ctx, parts, wire.Trace{}, true, vacate)
}

// score is ScoreInSlot, with a trace to pass on to the server. shared says that other batches may hold other rows of its queries.
// vacate may be nil.
func (m *Model) score(ctx context.Context, parts []wire.Rows, trace wire.Trace, shared bool, vacate func()) (scores []byte, by wire.Model, err error) {
	const tries = 2 // most reloads change nothing
	for range tries {
		mark := m.reloads.Mark()
		scores, by, err = m.scoreOnce(ctx, parts, trace, shared, vacate)
		if err != nil {
			return nil, by, err
		}
		reloaded, err := m.client.Reloaded(ctx, m.reloads, m.setup, mark)
		if err != nil {
			return nil, by, aside(err)
		} else if !reloaded {
			return scores, by, nil
		}
		vacate = nil
	}
	return nil, by, errReloading
}

var errReloading = fmt.Errorf("%w, or may have: it keeps loading it again", errChanged)

func (m *Model) scoreOnce(ctx context.Context, parts []wire.Rows, trace wire.Trace, shared bool, vacate func()) (scores []byte, by wire.Model, err error) {
	var last *oip.Response
	run := m.RunUnsplit
	if shared {
		run = m.Run
	}
	scores, err = run(parts, func(request *oip.Request) (*oip.Response, error) {
		response, err := m.infer(ctx, request, trace)
		if err == nil && last != nil && last.Version != response.Version {
			return nil, errChanged
		}
		last, shared = response, shared || last != nil
		return response, err
	})
	if _, rejected := errors.AsType[codec.InputError](err); rejected {
		err = fmt.Errorf("%w: %w", worker.ErrRejected, err)
	} else if _, unusable := errors.AsType[codec.AnswerError](err); unusable {
		m.client.Forget()
		err = &modelclient.AnswerError{Status: http.StatusOK, Text: err.Error()}
	}
	if err != nil || last == nil {
		return scores, by, m.advise(err, parts)
	}
	by = wire.Model{Name: m.client.Name, Real: true, Features: m.Precision(), Scores: m.Scores(), Signature: m.Signature()}
	if m.Divides() && shared {
		if err := m.reweigh(ctx); err != nil {
			return nil, by, aside(err)
		}
	}
	by.Version, err = m.versionOf(ctx, last)
	if err != nil {
		return nil, by, aside(err)
	}
	if m.offersConfig && vacate != nil { // such a server answers that call while it scores
		vacate()
	}
	if err := m.checkConfig(ctx); err != nil {
		return nil, by, aside(err)
	}
	return scores, by, nil
}

// advise adds to a server's error what the operator can do, if the worker chose the form of the request.
func (m *Model) advise(err error, parts []wire.Rows) error {
	answer, answered := errors.AsType[*modelclient.AnswerError](err)
	if how, _ := classify(err); !answered || how == busy || how == declined {
		return err
	}
	if advice := m.Advice(parts); advice != "" {
		return &modelclient.AnswerError{Status: answer.Status, Text: answer.Text + " (" + advice + ")"}
	}
	return err
}

// aside returns the error of a call that holds nothing of a batch's, so that no query is blamed for it.
func aside(err error) error {
	if err == nil || errors.Is(err, errChanged) {
		return err
	}
	return errors.New(err.Error())
}

func (m *Model) infer(ctx context.Context, request *oip.Request, trace wire.Trace) (*oip.Response, error) {
	response, err := m.client.Infer(ctx, request, trace)
	if errors.Is(err, modelclient.ErrOtherModel) {
		return nil, fmt.Errorf("%w: %w", errChanged, err)
	}
	return response, err
}

// persist makes a call that holds no caller's query. A server that fails now and then mustn't lose its batching for that.
func (m *Model) persist(ctx context.Context, request *oip.Request) (response *oip.Response, err error) {
	const tries = 3
	for range tries {
		response, err = m.infer(ctx, request, wire.Trace{})
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return response, err
}

// reweigh returns nil if the model's weights are as the probe found them, as far as that is known.
func (m *Model) reweigh(ctx context.Context) error {
	if m.weights == nil {
		return nil
	}
	same, err := m.weights.Hold(func(r *oip.Request) (*oip.Response, error) { return m.persist(ctx, r) })
	if err == nil && !same {
		return errReweighed
	}
	return err
}

// glance is reweigh for a slot that the dispatcher takes to be free. It asks for one row, and for all only if that seems changed.
func (m *Model) glance(ctx context.Context, i int) error {
	if row := m.weights.Row(i); row != nil {
		if same, _ := row.Hold(func(r *oip.Request) (*oip.Response, error) { return m.infer(ctx, r, wire.Trace{}) }); same {
			return nil
		}
	}
	return m.reweigh(ctx)
}

// versionOf returns the version that gave a response. Most servers name it there.
func (m *Model) versionOf(ctx context.Context, r *oip.Response) (string, error) {
	inURL := m.client.Version
	switch listed := m.metadata.Versions; {
	case m.namedByServer && r.Version == "" && inURL == "" && len(listed) == 0:
		m.namesake.silenced.Store(true)
		return "", errSilenced
	case r.Version != "" || inURL != "" || len(listed) == 0:
		return cmp.Or(r.Version, inURL, m.names.Version, m.listedVersion()), nil
	case len(listed) > 1:
		return "", fmt.Errorf("the server has the versions %q, and its answers name none: end the model's URL with /versions/VERSION", listed)
	default:
		// The version was the same before the batch and after it, so it is the one that answered.
		return listed[0], m.unchanged(ctx)
	}
}

// unchanged returns nil if the server describes the model as it did before.
func (m *Model) unchanged(ctx context.Context) error {
	now, err := m.client.Describe(ctx)
	if err != nil {
		return err
	}
	before := m.metadata
	if m.client.Version != "" {
		now.Versions = before.Versions // others may come and go beside the one that the URL names
	}
	if !reflect.DeepEqual(now, before) {
		return errChanged
	}
	return nil
}

var errChanged = errors.New("the server now runs another version of the model")
