// Command image packs larkspur's binaries into an OCI image archive, with no daemon and no base image.
//
// The same inputs always give the same bytes. It is a module of its own, so that its libraries stay out of larkspur's.
package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

const (
	binaryPath = "usr/local/bin/larkspur"
	// user is the one that images without a password file use by custom. It is a number, so that a kubelet can tell that it isn't root.
	user = "65532:65532"
)

// release describes what is being packed.
type release struct {
	version string
	created time.Time
}

func main() {
	log.SetFlags(0)
	version := flag.String("version", "", "the image's tag")
	created := flag.Int64("created", 0, "the date of the image and of its files, in seconds since 1970")
	out := flag.String("out", "", "the archive to write")
	flag.Parse()
	if *version == "" || *out == "" || flag.NArg() == 0 {
		log.Fatal("usage: image -version VERSION -created SECONDS -out FILE ARCH=FOLDER...\nEach folder has larkspur, LICENSE and THIRD-PARTY-LICENSES.")
	}
	r := release{*version, time.Unix(*created, 0).UTC()}
	if err := r.write(*out, flag.Args()); err != nil {
		log.Fatal("image: ", err)
	}
}

func (r release) write(out string, builds []string) error {
	var index v1.ImageIndex = empty.Index
	for _, build := range builds {
		arch, folder, ok := strings.Cut(build, "=")
		if !ok {
			return fmt.Errorf("%q isn't ARCH=FOLDER", build)
		}
		image, err := r.image(arch, folder)
		if err != nil {
			return err
		}
		platform := &v1.Platform{OS: "linux", Architecture: arch}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: platform}})
	}
	archive, err := r.archive(index)
	if err != nil {
		return err
	}
	return os.WriteFile(out, archive, 0o644)
}

// image returns the image for one processor, in one layer.
func (r release) image(arch, folder string) (v1.Image, error) {
	files := map[string][]byte{"etc/ssl/certs/ca-certificates.crt": publicAuthorities()}
	for name, place := range map[string]string{
		"larkspur": binaryPath, "LICENSE": "usr/share/doc/larkspur/LICENSE", "THIRD-PARTY-LICENSES": "usr/share/doc/larkspur/THIRD-PARTY-LICENSES",
	} {
		content, err := os.ReadFile(filepath.Join(folder, name))
		if err != nil {
			return nil, err
		}
		files[place] = content
	}
	packed, err := r.pack(files)
	if err != nil {
		return nil, err
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(packed)), nil }
	layer, err := tarball.LayerFromOpener(open, tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
	if err != nil {
		return nil, err
	}
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	base, err = mutate.ConfigFile(base, &v1.ConfigFile{
		OS: "linux", Architecture: arch, Created: v1.Time{Time: r.created}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/" + binaryPath}, User: user, Env: []string{"PATH=/" + path.Dir(binaryPath)},
			Labels: map[string]string{"org.opencontainers.image.title": "larkspur", "org.opencontainers.image.version": r.version},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.Append(base, mutate.Addendum{Layer: layer, History: v1.History{Created: v1.Time{Time: r.created}, CreatedBy: "tools/release"}})
}

// publicAuthorities returns Mozilla's roots as PEM, for calls to EC2, a collector of traces or a model server. A root that is
// trusted only under a constraint is left out, since the file couldn't say so.
func publicAuthorities() (all []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			all = append(all, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return all
}

// archive returns an OCI image layout that holds the index, as one tar file.
func (r release) archive(index v1.ImageIndex) ([]byte, error) {
	dir, err := os.MkdirTemp("", "larkspur-image-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	folder, err := layout.Write(dir, empty.Index)
	if err != nil {
		return nil, err
	}
	if err := folder.AppendIndex(index, layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": r.version})); err != nil {
		return nil, err
	}
	files := map[string][]byte{}
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return r.pack(files)
}

// pack returns a tar file of some files and their folders, in order of name, all owned by root and of one date.
func (r release) pack(files map[string][]byte) ([]byte, error) {
	headers := map[string]*tar.Header{}
	for name, content := range files {
		headers[name] = &tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o644, Size: int64(len(content))}
		if name == binaryPath {
			headers[name].Mode = 0o755
		}
		for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
			headers[dir] = &tar.Header{Typeflag: tar.TypeDir, Name: dir + "/", Mode: 0o755}
		}
	}
	var packed bytes.Buffer
	w := tar.NewWriter(&packed)
	for _, name := range slices.Sorted(maps.Keys(headers)) {
		headers[name].ModTime = r.created
		headerErr := w.WriteHeader(headers[name])
		_, contentErr := w.Write(files[name])
		if err := errors.Join(headerErr, contentErr); err != nil {
			return nil, err
		}
	}
	err := w.Close()
	return packed.Bytes(), err
}
