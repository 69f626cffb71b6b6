apiVersion: v2
name: larkspur
description: A prediction serving cluster that answers in time, on the cheapest mix of machines.
type: application
# tools/release sets both versions to the release's.
version: 0.0.0
appVersion: devel
# Sidecar containers and a Service's trafficDistribution are on by default from this version.
kubeVersion: ">=1.31.0-0"
