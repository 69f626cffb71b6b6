package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/predlog"
	"larkspur/internal/serve/predlog/logfile"
	"larkspur/lab/logged"
	"larkspur/lab/scenario"
)

// predictionLogFlags are a dispatcher's. Through their variables, they reach those of up and bench too.
type predictionLogFlags struct {
	// PredictionLog gives a team the data to train on. It is off because that is shoppers' data, which needs a place that is meant for
	// it. Turn it on once there is one. See journal/prediction-log.md.
	PredictionLog       string        `env:"LARKSPUR_PREDICTION_LOG" placeholder:"DIR" help:"Write a sample of the queries and their answers to Parquet files in this folder. Default: no log."`
	PredictionLogShare  float64       `env:"LARKSPUR_PREDICTION_LOG_SHARE" default:"0.01" placeholder:"F" help:"The share of the queries to log. Default: 0.01."`
	PredictionLogGB     float64       `name:"prediction-log-gb" env:"LARKSPUR_PREDICTION_LOG_GB" default:"10" placeholder:"GB" help:"Delete the log's oldest files beyond this much. Default: 10."`
	PredictionLogRotate time.Duration `env:"LARKSPUR_PREDICTION_LOG_ROTATE" default:"1m" placeholder:"D" help:"Finish each file after this long at most. Default: 1m."`
}

// startLog returns nil if the log is off. Call stop once the loop has ended.
func (f *predictionLogFlags) startLog(env node.Env) (_ *predlog.Log, stop func(), _ error) {
	const gb, leastGB, mostGB = 1e9, logfile.LeastBytes / 1e9, 1e6
	log, err := predlog.New(f.PredictionLogShare)
	switch {
	case f.PredictionLog == "":
		return nil, func() {}, nil
	case err != nil:
		return nil, nil, fmt.Errorf("--prediction-log-share: %w", err)
	case !(f.PredictionLogGB >= leastGB && f.PredictionLogGB <= mostGB):
		return nil, nil, fmt.Errorf("--prediction-log-gb must be from %v to %.0f, and is %v", leastGB, mostGB, f.PredictionLogGB)
	case f.PredictionLogRotate < time.Second:
		return nil, nil, fmt.Errorf("--prediction-log-rotate must be at least 1s, and is %v", f.PredictionLogRotate)
	}
	w, err := logfile.Start(log, logfile.Options{
		Dir: f.PredictionLog, MaxBytes: int64(f.PredictionLogGB * gb), Rotate: f.PredictionLogRotate, Dispatcher: env.Self().Name, Log: env.Log(),
	})
	if err != nil {
		return nil, nil, fmt.Errorf("--prediction-log: %w", err)
	}
	env.Log().Info("logging predictions", "folder", f.PredictionLog, "share", f.PredictionLogShare)
	return log, w.Close, nil
}

// fromLogFlags have a command take its traffic from a prediction log.
type fromLogFlags struct {
	FromLog  string `placeholder:"PATH" help:"Take the sizes, deadlines and load from this prediction log: a folder, a file or a quoted pattern. The demand becomes its peak."`
	LogModel string `placeholder:"NAME" help:"With --from-log: take only the queries that call this model or pipeline."`
}

// readScenario reads a scenario, with its own traffic or the log's. Unless it needs a load, a cluster's settings will do.
func (f *fromLogFlags) readScenario(path string, scale float64, needLoad bool) (*scenario.Scenario, error) {
	switch {
	case f.FromLog == "" && f.LogModel != "":
		return nil, errors.New("--log-model needs --from-log")
	case f.FromLog == "" && needLoad:
		return scenario.ReadScaled(path, scale)
	case f.FromLog == "":
		return scenario.ReadOrIdle(path, scale)
	}
	log, err := logged.Read(f.FromLog, f.LogModel)
	if err != nil {
		return nil, fmt.Errorf("--from-log: %w", err)
	}
	fmt.Fprintln(os.Stderr, log)
	s, err := log.Read(path, scale, needLoad)
	if err != nil {
		return nil, fmt.Errorf("with the log's traffic in place of its own, %w", err)
	}
	return s, nil
}
