// Package kubernetes tests the Helm chart and the image of a release, by the steps of docs/kubernetes.md. Start it by ./run.
package kubernetes

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"larkspur/test/kubernetes/standin"
)

// The names of the images. The release's image has two, so that an upgrade has another to move to.
const (
	image      = "registry.invalid/larkspur:1"
	newImage   = "registry.invalid/larkspur:2"
	modelImage = "registry.invalid/model" // its tag is the model's version
)

var (
	cluster *standin.Cluster
	// release is the folder from the release's archive, with the binary, the manual and the chart.
	release string
)

func TestMain(m *testing.M) {
	standin.BecomeContainer()
	if os.Args[0] == modelServerPath {
		serveModel()
		return
	}
	archives := os.Getenv("RELEASE")
	if archives == "" {
		fmt.Println("skipped: start these tests by test/kubernetes/run")
		return
	}
	dir := must(os.MkdirTemp(archives, "cluster-"))
	name := "larkspur-v0.0.0-test-linux-" + runtime.GOARCH
	check(exec.Command("tar", "-xf", filepath.Join(archives, name+".tar.gz"), "-C", dir).Run())
	release = filepath.Join(dir, name)
	larkspur := standin.Unpack(filepath.Join(archives, "larkspur-v0.0.0-test.oci.tar"), filepath.Join(dir, "image"))
	model := standin.Image{Root: filepath.Join(dir, "model"), Entrypoint: []string{modelServerPath}}
	check(exec.Command("install", "-D", must(os.Executable()), filepath.Join(model.Root, modelServerPath)).Run())
	cluster = standin.Start(dir)
	images := map[string]standin.Image{image: larkspur, newImage: larkspur}
	for _, version := range []string{"7", "8"} {
		model.Env = []string{"VERSION=" + version}
		images[modelImage+":"+version] = model
	}
	cluster.RunPods(images)
	m.Run()
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
