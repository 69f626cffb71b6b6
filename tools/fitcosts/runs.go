package main

import "larkspur/internal/base/catalog"

// run is a steady load to measure.
type run struct {
	name     string
	protocol catalog.Protocol
	args     string
	pinned   int // the one dispatcher's own cores, or 0 if it shares the host's
	pack     int
	tls      bool
}

const oneZone = "scenarios/extra/market-one-zone.yaml"

// runs vary each item of work apart from the others: the load on a loop (wake-ups), the clients (reads and writes), the features
// (bytes), the pool (batches), and the share of the queries that are refused (parts).
var runs = []run{
	{name: "peak-idle", args: "peak --scale 0.1 --qps 20"},
	{name: "peak-trickle", args: "peak --scale 0.002 --dispatchers 4"},
	{name: "peak-1core-trickle", args: "peak --scale 0.005 --dispatchers 1", pinned: 1},
	{name: "peak-light", args: "peak --scale 0.01"},
	{name: "peak-0.05", args: "peak --scale 0.05"},
	{name: "peak-0.15", args: "peak --scale 0.15"},
	{name: "peak-0.3", args: "peak --scale 0.3"},
	{name: "peak-flood", args: "peak --scale 0.05 --rated 3"},
	{name: "peak-1core", args: "peak --scale 0.2 --dispatchers 1 --qps 50000", pinned: 1},
	{name: "peak-1core-big-pool", args: "peak --scale 0.6 --dispatchers 1 --qps 25000", pinned: 1, pack: 400},
	{name: "peak-1core-flood", args: "peak --scale 0.3 --dispatchers 1 --qps 130000", pinned: 1, pack: 400},
	{name: "peak-1core-idle-pool", args: "peak --scale 0.6 --dispatchers 1 --qps 1000", pinned: 1, pack: 400},
	{name: "models-1core", args: "many-models --scale 0.1 --dispatchers 1 --qps 15000", pinned: 1},
	{name: "models-0.05", args: "many-models --scale 0.05"},
	{name: "models-0.2", args: "many-models --scale 0.2"},
	{name: "mixed", args: "mixed --scale 0.1"},
	{name: "fast", args: "fast --qps 10000"},
	{name: "wide-native", args: "wide-rows --scale 0.1"},
	{name: "market-native", args: "market --scale 0.04"},
	{name: "market-native-1core", args: oneZone + " --scale 0.1 --dispatchers 1 --qps 9000", pinned: 1, pack: 150},

	{name: "grpc-idle", protocol: catalog.GRPC, args: "peak --scale 0.01 --qps 20"},
	{name: "grpc-trickle", protocol: catalog.GRPC, args: "peak --scale 0.002"},
	{name: "grpc-light", protocol: catalog.GRPC, args: "peak --scale 0.01"},
	{name: "grpc-0.05", protocol: catalog.GRPC, args: "peak --scale 0.05"},
	{name: "grpc-0.15", protocol: catalog.GRPC, args: "peak --scale 0.15"},
	{name: "grpc-flood", protocol: catalog.GRPC, args: "peak --scale 0.03 --rated 3"},
	{name: "grpc-1core", protocol: catalog.GRPC, args: "peak --scale 0.3 --dispatchers 1 --qps 16000", pinned: 1, pack: 400},
	{name: "grpc-1core-flood", protocol: catalog.GRPC, args: "peak --scale 0.3 --dispatchers 1 --qps 50000", pinned: 1, pack: 400},
	{name: "market-light", protocol: catalog.GRPC, args: "market --scale 0.02"},
	{name: "market-0.04", protocol: catalog.GRPC, args: "market --scale 0.04"},
	{name: "market-0.07", protocol: catalog.GRPC, args: "market --scale 0.07"},
	{name: "market-0.12", protocol: catalog.GRPC, args: "market --scale 0.12"},
	{name: "market-1core-light", protocol: catalog.GRPC, args: oneZone + " --scale 0.05 --dispatchers 1 --qps 2500", pinned: 1},
	{name: "market-1core", protocol: catalog.GRPC, args: oneZone + " --scale 0.1 --dispatchers 1 --qps 5500", pinned: 1, pack: 150},
	{name: "market-1core-flood", protocol: catalog.GRPC, args: oneZone + " --scale 0.1 --dispatchers 1 --qps 17000", pinned: 1, pack: 150},
	{name: "market-4cores", protocol: catalog.GRPC, args: oneZone + " --scale 0.1 --dispatchers 1 --qps 14000", pinned: 4, pack: 150},
	{name: "wide-grpc", protocol: catalog.GRPC, args: "wide-rows --scale 0.1"},

	{name: "peak-0.6", args: "peak --scale 0.6"},
	{name: "peak-1", args: "peak"},
	{name: "grpc-0.3", protocol: catalog.GRPC, args: "peak --scale 0.3"},
	{name: "grpc-0.45", protocol: catalog.GRPC, args: "peak --scale 0.45"},
	{name: "market-0.09", protocol: catalog.GRPC, args: "market --scale 0.09"},
	{name: "wide-grpc-0.25", protocol: catalog.GRPC, args: "wide-rows --scale 0.25"},

	{name: "peak-tls", args: "peak --scale 0.1", tls: true},
	{name: "models-tls", args: "many-models --scale 0.1", tls: true},
	{name: "wide-native-tls", args: "wide-rows --scale 0.1", tls: true},
	{name: "grpc-tls", protocol: catalog.GRPC, args: "peak --scale 0.05", tls: true},
	{name: "market-tls", protocol: catalog.GRPC, args: "market --scale 0.04", tls: true},
	{name: "wide-grpc-tls", protocol: catalog.GRPC, args: "wide-rows --scale 0.05", tls: true},

	{name: "stream", protocol: catalog.GRPCStream, args: "peak --scale 0.1"},
	{name: "stream-wide", protocol: catalog.GRPCStream, args: "wide-rows --scale 0.05"},
	{name: "rest", protocol: catalog.REST, args: "peak --scale 0.03"},
	{name: "rest-features", protocol: catalog.REST, args: oneZone + " --scale 0.02 --qps 1000"},
	{name: "binary", protocol: catalog.RESTBinary, args: "peak --scale 0.05"},
	{name: "binary-wide", protocol: catalog.RESTBinary, args: "wide-rows --scale 0.05"},
}
