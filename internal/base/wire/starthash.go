package wire

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
)

// A start command can set anything, so its hash covers every argument but those that are known to say only where a server runs. Workers
// on one host differ in those. An argument that this file doesn't know counts, so at worst it needs the operator's word.

// placement describes options, and environment variables, that change no score.
type placement struct {
	// name is matched in lower case, with no leading dashes, and with "-" for "_".
	name, value *regexp.Regexp
}

func placed(name, value string) placement {
	return placement{regexp.MustCompile("^(" + name + ")$"), regexp.MustCompile("^(" + value + ")$")}
}

// The names are exact, since --redis-port may choose a model's features, and --log-scale its formula.
var placements = []placement{
	placed(`(mlserver-)?((http|grpc|rest|metrics)-)?port`, `\d+`),
	placed(`host|listen|bind|(http|grpc|metrics)-address|(rest|grpc)-bind-address`, `(localhost|127\.0\.0\.1|0\.0\.0\.0|::1?)?(:\d+)?`),
	placed(`socket|uds`, `[^-].*`),
	placed(`log-?(file|path|level)|log-(dir|format)`, `[^-].*`),
	placed(`log`, `.*\.log`),
	placed(`log-(verbose|info|warning|error)`, `\d+|true|false`),
	placed(`workers|((num|max|http|intra-op|inter-op|(omp|mkl|openblas)-num)-|n)?(threads|thread-count)`, `\d+`),
	placed(`(cuda|nvidia|hip|rocr)-visible-devices`, `.+`),
	placed(`gpus?|device|(gpu|device)-id`, `(cuda:|device=)?\d+(,\d+)*`),
	placed(`cpu-list|cpunodebind|membind|physcpubind`, `[\d,-]+`),
}

// launchers run the rest of a command in a certain place.
var launchers = []string{"env", "taskset", "numactl"}

func isPlacement(name, value string) bool {
	name = strings.ToLower(strings.ReplaceAll(strings.TrimLeft(name, "-"), "_", "-"))
	return slices.ContainsFunc(placements, func(p placement) bool { return p.name.MatchString(name) && p.value.MatchString(value) })
}

// withoutPlacement returns the words of a command that may change scores.
func withoutPlacement(command []string) (kept []string) {
	for i := 0; i < len(command); i++ {
		word := command[i]
		name, value, joined := strings.Cut(word, "=")
		hasNext, previous := i+1 < len(command), path.Base(command[max(0, i-1)])
		switch {
		case len(kept) == 0 && slices.Contains(launchers, path.Base(word)):
		case previous == "taskset" && word == "-c":
			i++
		case previous == "-c": // a shell's script
			kept = append(kept, strings.Join(withoutPlacement(strings.Split(word, " ")), " "))
		case joined && isPlacement(name, value):
		case !joined && hasNext && strings.HasPrefix(word, "-") && isPlacement(word, command[i+1]):
			i++
		default:
			kept = append(kept, word)
		}
	}
	return kept
}

// StartHash identifies a catalog's start command, before {model} and {version} are filled in. It is empty for no command.
// It ignores the placements, and the port of the server's URL wherever the command has that.
func StartHash(command []string, serverURL string) string {
	if len(command) == 0 {
		return ""
	}
	args := withoutPlacement(command)
	if u, err := url.Parse(serverURL); err == nil && u.Port() != "" {
		port := regexp.MustCompile(`\b` + u.Port() + `\b`)
		for i := range args {
			args[i] = port.ReplaceAllLiteralString(args[i], "{port}")
		}
	}
	return fmt.Sprintf("%.4x", sha256.Sum256(fmt.Appendf(nil, "%q", args)))
}

var portLike = regexp.MustCompile(`\b\d{4,5}\b`)

// StartHashes returns each StartHash that a worker may give a catalog's command. If the catalog has no URL for the server, the
// command prints one, and any of its numbers may be the port.
func StartHashes(command []string, modelURL string) []string {
	hashes := []string{StartHash(command, modelURL)}
	if modelURL == "" {
		for _, port := range portLike.FindAllString(strings.Join(withoutPlacement(command), " "), -1) {
			hashes = append(hashes, StartHash(command, "//localhost:"+port))
		}
	}
	return hashes
}
