package main

import "runtime/debug"

// release is set by the linker in a release build.
var release string

func version() string {
	if release != "" {
		return "larkspur " + release
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return "larkspur " + info.Main.Version
	}
	return "larkspur (devel)"
}
