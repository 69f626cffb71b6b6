package standin

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/partial"
	"github.com/google/go-containerregistry/pkg/v1/validate"
)

// Image is a container image that has been unpacked.
type Image struct {
	Root            string
	Entrypoint, Env []string
}

// Unpack checks an OCI image archive, and unpacks this processor's image under dir.
func Unpack(archive, dir string) Image {
	blobs, root := filepath.Join(dir, "layout"), filepath.Join(dir, "root")
	check(os.MkdirAll(blobs, 0o755))
	check(os.MkdirAll(root, 0o755))
	check(exec.Command("tar", "-xf", archive, "-C", blobs).Run())
	top := must(layout.ImageIndexFromPath(blobs))
	index := must(top.ImageIndex(must(top.IndexManifest()).Manifests[0].Digest))
	check(validate.Index(index))
	image := must(partial.FindImages(index, func(d v1.Descriptor) bool { return d.Platform.Architecture == runtime.GOARCH }))[0]
	files := mutate.Extract(image)
	defer files.Close()
	untar := exec.Command("tar", "-x", "-C", root)
	untar.Stdin = files
	check(untar.Run())
	config := must(image.ConfigFile()).Config
	return Image{Root: root, Entrypoint: config.Entrypoint, Env: config.Env}
}
